"""A rolling restart that waits for /readyz blanks frames if each relay's host is silent while it reboots.

A viewer's attempt to connect to the silent host is in TCP's SYN backoff when that relay becomes ready. The
next relay's drain moves the publisher there, and the viewer arrives after the retention. The script fails if
a viewer gets a `not_retained` frame. With --control the host refuses connections instead of being silent.
"""

import time

from harness.case import run_main
from harness.client_processes import Viewer, start_stream
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.namespaces import set_packet_filter
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=60, core_count=2, xfail="intermittent")]
REBOOT_SECONDS = get_option("reboot_seconds", 12.0)


def reboot_relay(cluster, name):
    cluster.terminate_nodes([name])
    rules = [] if IS_CONTROL else [f"ip saddr {cluster.hosts[name]} drop"]
    set_packet_filter("reboot", "input", rules)
    time.sleep(REBOOT_SECONDS)
    set_packet_filter("reboot", "input", [])
    cluster.start_node(name)
    wait_until(lambda: cluster.is_ready(name), 20, f"the readiness of {name}")


def main():
    with LocalCluster(2, 6, is_routed=True) as cluster:
        time.sleep(3)
        publishers, viewers = [], []
        for creator, client_name in enumerate(("cli", "python", "cli", "python"), 1):
            publishers.append(start_stream(cluster, client_name, creator, 9000, 2, 2))
            viewers += [Viewer(cluster, name, creator) for name in ("cli", "python")]
        time.sleep(3)
        first_indexes = [len(viewer.frames) for viewer in viewers]
        for name in ("relay-0", "relay-1"):
            reboot_relay(cluster, name)
        cluster.terminate_nodes(["relay-0"])
        require_condition(all(process.poll() is None for process in publishers), "a publisher exited")
        black_counts = [
            sum(outcome == "not_retained" for _, _, outcome in viewer.frames[first_index:])
            for viewer, first_index in zip(viewers, first_indexes)
        ]
    print(f"not_retained frames of each viewer: {black_counts}, expected none")
    return any(black_counts)


if __name__ == "__main__":
    run_main(main)
