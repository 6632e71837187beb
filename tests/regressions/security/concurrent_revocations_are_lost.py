"""Concurrent `keys revoke` commands all report success while some of the revocations are lost.

Eight nodes are revoked at the same time, as a configuration management tool does for the hosts of a rack.
After SIGHUP, every node whose command exited with 0 must be refused.
--control runs the commands one after another.
"""

import concurrent.futures

from harness.case import run_main
from harness.certificates import export_relay_keys, is_relay_certificate_accepted, reload_certificates
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=10, core_count=2)]


def main():
    with LocalCluster(relay_count=1, worker_count=1) as cluster:
        directories = {
            name: export_relay_keys(cluster, name, name) for name in (f"node-{index}" for index in range(8))
        }
        if not all(is_relay_certificate_accepted(cluster, directory) for directory in directories.values()):
            raise RuntimeError("a certificate was refused before its revocation")
        with concurrent.futures.ThreadPoolExecutor(1 if IS_CONTROL else len(directories)) as executor:
            results = list(
                executor.map(lambda name: cluster.run_command("keys", "revoke", "--node", name), directories)
            )
        revoked_names = [name for name, result in zip(directories, results) if result.returncode == 0]
        reload_certificates(cluster)
        accepted_names = [
            name for name in revoked_names if is_relay_certificate_accepted(cluster, directories[name])
        ]
        print(
            f"{len(revoked_names)} commands exited with 0; "
            f"{len(accepted_names)} of those nodes are still accepted: {accepted_names}"
        )
        require_condition(revoked_names, "every `keys revoke` failed")
        require_condition(
            is_relay_certificate_accepted(cluster, cluster.directory / "keys"),
            "a certificate that is not revoked is refused",
        )
        return bool(accepted_names)


if __name__ == "__main__":
    run_main(main, uses_disk=True)
