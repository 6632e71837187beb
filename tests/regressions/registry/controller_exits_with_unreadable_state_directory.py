"""A controller whose state directory cannot be listed exits at its start. backup.md says that it starts
with a failed disk.

Requires root and setpriv, which removes the capabilities that override file permissions.

--control: the directory is readable but not writable.
"""

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.namespaces import skip_without_namespaces
from harness.variant import Variant

VARIANTS = [Variant(seconds=10)]


def main():
    skip_without_namespaces()
    with LocalCluster(2, 2) as cluster:
        name = "controller-1"
        cluster.terminate_nodes([name])
        cluster.get_state_path(name).chmod(0o500 if IS_CONTROL else 0)
        cluster.commands[name] = [
            "setpriv",
            "--bounding-set=-dac_override,-dac_read_search",
            *cluster.commands[name],
        ]
        cluster.start_node(name)
        wait_until(
            lambda: cluster.is_ready(name) or not cluster.is_running(name), 20, f"readiness or exit of {name}"
        )
        print(f"exit code {cluster.processes[name].poll()}: {cluster.read_log(name, 1)}")
        return not cluster.is_running(name)


if __name__ == "__main__":
    run_main(main)
