"""Shows commands that exit with 0 after doing something other than what was asked.

- `publish --frames 010` publishes 8 frames, and `subscribe --from 010` starts at frame 8: the numbers are
  read as octal.
- `publish --input ""` (an unset shell variable) replaces the creator's live stream with the synthetic test
  scene.
- `face` and `token` exit with 0 when standard output is a full disk, so their result is lost.
--control uses plain numbers, a missing input file and a writable output.
"""

import json

from harness.case import run_main
from harness.client_processes import start_command, start_publisher
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL
from harness.operations import run_checked, wait_for_admission
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=15)]


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        run_checked(cluster, "token", "--action", "publish", "--creator", 1)
        faults, number = [], "10" if IS_CONTROL else "010"
        publisher = start_publisher(cluster, 1, "--frames", 120)
        result = cluster.run_command("publish", "--creator", 2, "--synthetic", "--frames", number)
        if result.returncode == 0 and "published 10 frames" not in result.stderr:
            faults.append(f"--frames {number}: {result.stderr.splitlines()[-1]}")
        result = cluster.run_command(
            "subscribe", "--creator", 1, "--format", "json", "--frames", 1, "--from", number
        )
        if result.returncode == 0 and (sequence := json.loads(result.stdout)["sequence"]) != 10:
            faults.append(f"--from {number}: first sequence number {sequence}")
        result = cluster.run_command(
            "publish", "--creator", 1, "--input", "missing-file" if IS_CONTROL else "", "--frames", 5
        )
        messages = wait_for_exit(publisher, 30)[1]
        if result.returncode == 0:
            faults.append(
                f"--input '': {result.stderr.splitlines()[-1]}; the live publisher: "
                f"{messages.splitlines()[-1]}"
            )
        for arguments in (("face", "delete"), ("token", "--action", "publish")):
            with open(cluster.directory / "output" if IS_CONTROL else "/dev/full", "wb") as output:
                exit_code = wait_for_exit(
                    start_command(cluster, *arguments, "--creator", 1, stdout=output), 40
                )[0]
            if (exit_code == 0) != IS_CONTROL:
                faults.append(f"{arguments[0]} with the output {output.name}: exit code {exit_code}")
        print(*faults, sep="\n")
        return bool(faults)


if __name__ == "__main__":
    run_main(main)
