"""`up` does not report readiness after `admin drain-relay`, and later ends the working cluster.

Options: [--timeout=60]. --timeout=200 also shows the exit. --control: no drain.
"""

import select
import subprocess
import tempfile

from harness.case import run_main
from harness.clock import get_time
from harness.environment import BINARY, IS_CONTROL, get_option
from harness.outcome import require_condition
from harness.processes import set_parent_death_signal
from harness.variant import Variant

VARIANTS = [Variant(seconds=15)]


def main():
    with tempfile.TemporaryDirectory() as directory:
        config_flags = ["--config", f"{directory}/privacy-relay.toml"]
        for start_index in range(2):
            process = subprocess.Popen(
                [BINARY, "up", "--directory", directory, "--relays", "3", "--workers", "3"], text=True,
                stdout=subprocess.PIPE, stderr=subprocess.PIPE, preexec_fn=set_parent_death_signal,
            )
            try:
                start_time = get_time()
                line = (
                    select.select([process.stdout], [], [], get_option("timeout", 60))[0]
                    and process.stdout.readline()
                )
                print(
                    f"start {start_index}: {'ready' if line else 'not ready'} after "
                    f"{get_time() - start_time:.0f} s"
                )
                if start_index == 0:
                    require_condition(line, "the first start")
                    if not IS_CONTROL:
                        subprocess.run(
                            [BINARY, "admin", "drain-relay", "relay-0", *config_flags], check=True, timeout=30
                        )
            finally:
                process.terminate()
                print(
                    f"standard error: {process.communicate(timeout=60)[1].strip()[-400:]!r}, "
                    f"exit code {process.returncode}"
                )
        return not line


if __name__ == "__main__":
    run_main(main)
