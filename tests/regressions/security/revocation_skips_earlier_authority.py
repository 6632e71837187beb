"""`keys revoke --node` reports success during a change of CA while the node's earlier certificate stays
valid.

The first two documented steps of a change are complete: ca.crt has both CAs, and the node has a certificate
from each. If `keys revoke --node` exits with 0, both must be refused after SIGHUP.
--control issues the node's second certificate from the same CA.
"""

import shutil
import subprocess

from harness.case import run_main
from harness.certificates import export_relay_keys, is_relay_certificate_accepted, reload_certificates
from harness.cluster import LocalCluster
from harness.environment import BINARY, IS_CONTROL
from harness.operations import accept_refusal
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=10)]


def add_node_authority(cluster):
    key_directory, new_config_path = cluster.directory / "keys", cluster.directory / "new/privacy-relay.toml"
    new_config_path.parent.mkdir()
    shutil.copy(cluster.config_path, new_config_path)
    subprocess.run([BINARY, "keys", "generate", "--config", new_config_path], check=True, capture_output=True)
    for file_name in ("node-ca.crt", "node-ca.key"):
        shutil.copy(new_config_path.parent / "keys" / file_name, key_directory)
    with open(key_directory / "ca.crt", "a") as bundle:
        bundle.write((key_directory / "node-ca.crt").read_text())
    reload_certificates(cluster)


def main():
    with LocalCluster(relay_count=1, worker_count=1) as cluster:
        directories = [export_relay_keys(cluster, "node-0", "first-export")]
        if not IS_CONTROL:
            add_node_authority(cluster)
        cluster.run_command("keys", "renew").check_returncode()
        directories.append(export_relay_keys(cluster, "node-0", "second-export"))
        reload_certificates(cluster)
        if not all(is_relay_certificate_accepted(cluster, directory) for directory in directories):
            raise RuntimeError("a certificate was refused before its revocation")
        exit_code, _, output = result = cluster.time_command("keys", "revoke", "--node", "node-0")
        reload_certificates(cluster)
        are_accepted = [is_relay_certificate_accepted(cluster, directory) for directory in directories]
        print(
            f"keys revoke exited with {exit_code}: {output}\nfirst and second certificate accepted: "
            f"{are_accepted}"
        )
        require_condition(
            is_relay_certificate_accepted(cluster, cluster.directory / "keys"),
            "a certificate that is not revoked is refused",
        )
        if exit_code != 0:
            return accept_refusal(result)
        return any(are_accepted)


if __name__ == "__main__":
    run_main(main)
