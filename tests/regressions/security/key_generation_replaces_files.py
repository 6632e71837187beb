"""`keys generate` replaces every role's key and certificate if ca.crt is missing.

--control removes relay.crt and relay.key instead.
"""

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.variant import Variant

VARIANTS = [Variant(seconds=5)]


def main():
    cluster = LocalCluster(relay_count=1, worker_count=1)  # Generates the keys. No node is started.
    try:
        key_directory = cluster.directory / "keys"
        for file_name in ("relay.crt", "relay.key") if IS_CONTROL else ("ca.crt",):
            (key_directory / file_name).unlink()
        contents = {path: path.read_bytes() for path in key_directory.iterdir()}
        exit_code = cluster.run_command("keys", "generate").returncode
        replaced_names = sorted(
            path.name for path, content in contents.items() if path.read_bytes() != content
        )
        print(
            f"keys generate exited with {exit_code} and replaced {len(replaced_names)} files: "
            f"{replaced_names}"
        )
        return bool(replaced_names)
    finally:
        cluster.__exit__()


if __name__ == "__main__":
    run_main(main)
