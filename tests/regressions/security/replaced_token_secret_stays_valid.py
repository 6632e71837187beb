"""After the documented revocation of an admin host, that host can still remove a force-black.

security.md: `keys revoke`, replace the four token secrets, and send SIGHUP. Relays and controllers must
then refuse the tokens of the previous secrets, and accept those of the new ones.
--control restarts the relays and controllers too.
"""

import os

from harness.case import run_main
from harness.certificates import reload_certificates
from harness.client_processes import start_publisher
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.operations import run_checked, start_nodes, wait_for_admission
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=10)]


def main():
    with LocalCluster(1, 2) as cluster:
        run_checked(
            cluster, "keys", "export", "--role", "admin", "--node", "laptop",
            "--output-directory", cluster.directory / "laptop-keys",
        )
        config_path = cluster.directory / "laptop.toml"
        config_path.write_text(cluster.config_path.read_text().replace('"keys"', '"laptop-keys"'))
        run_checked(cluster, "admin", "force-black", 7, "--config", config_path)
        run_checked(cluster, "keys", "revoke", "--node", "laptop")
        for path in cluster.directory.glob("keys/token-*.secret"):
            path.write_text(os.urandom(32).hex() + "\n")
        reload_certificates(cluster)
        if IS_CONTROL:
            names = cluster.list_nodes("controller") + cluster.list_nodes("relay")
            cluster.terminate_nodes(names)
            start_nodes(cluster, names)
        exit_code, _, output = cluster.time_command(
            "admin", "force-black", 7, "--undo", "--config", config_path
        )
        print(f"--undo of the revoked host exited with {exit_code}: {output}")
        if exit_code == 0:
            return True
        require_condition("not signed with this cluster's key" in output, "--undo failed for another cause")
        wait_for_admission(cluster)
        start_publisher(cluster, 1)
        run_checked(cluster, "subscribe", "--creator", 1, "--format", "json", "--frames", 3)
        run_checked(cluster, "admin", "force-black", 7, "--undo")
    return False


if __name__ == "__main__":
    run_main(main)
