"""A stream stays on a relay whose path to the clients is slow, although its standby's path is not.

Options: [--fault=delay|loss] [--delay_ms=80] [--loss_percent=5] The fault affects only packets between the
primary and the clients. The script fails if the p99 delay from publisher to subscriber exceeds 150 ms from 10
to 25 s after its start. --control: no fault. With --cli the publisher is `publish`, and the script fails
unless the stream leaves the slow relay within 20 s.
"""

import sys
import time

from harness.case import run_main
from harness.client_processes import start_publisher
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, get_option
from harness.processes import run_tool
from harness.relay_proxies import start_proxies
from harness.streams import RecordedPublisher, RecordedSubscriber
from harness.variant import Variant

VARIANTS = [Variant(seconds=40, core_count=2), Variant("--cli", seconds=20)]


FAULT, DELAY = get_option("fault", "delay"), get_option("delay_ms", 80) / 1000


def keeps_slow_relay(cluster, relays, delays):
    start_publisher(cluster, 1)
    time.sleep(3)
    primary, start_time = cluster.find_relays(1)[0], get_time()
    delays[relays.index(primary)] = 0 if IS_CONTROL else DELAY
    while (placement := cluster.find_relays(1))[0] == primary and get_time() - start_time < 20:
        time.sleep(0.2)
    print(f"primary {primary}, after {get_time() - start_time:.1f} s {placement}")
    return placement[0] == primary and not IS_CONTROL


def main():
    with LocalCluster(3, 6, is_routed=True) as cluster:
        relays, delays = cluster.list_nodes("relay"), start_proxies(cluster) if FAULT == "delay" else None
        time.sleep(3)
        if "--cli" in sys.argv:
            return keeps_slow_relay(cluster, relays, delays)
        publisher = RecordedPublisher(cluster, 1).wait_until_open()
        subscriber = RecordedSubscriber(cluster, 1).wait_until_open()
        time.sleep(3)
        primary, start_time = cluster.find_relays(1)[0], get_time()
        if FAULT == "delay" and not IS_CONTROL:
            delays[relays.index(primary)] = DELAY
        elif not IS_CONTROL:
            chains = "".join(
                f"chain {hook} {{ type filter hook {hook} priority 0; "
                f"ip {field} {cluster.hosts[primary]} tcp {port} {cluster.ports[primary]} "
                f"numgen random mod 100 < {get_option('loss_percent', 5)} drop; }}\n"
                for hook, field, port in (("input", "saddr", "sport"), ("output", "daddr", "dport"))
            )
            run_tool("nft", "-f", "-", input_text=f"table ip loss {{\n{chains}}}\n")
        time.sleep(25)
        frame_delays = sorted(
            t - publisher.publish_times[sequence]
            for t, sequence, _ in list(subscriber.outputs)
            if t > start_time + 10
        )
        p99_delay = frame_delays[len(frame_delays) * 99 // 100]
        print(
            f"primary {primary}, now {cluster.find_relays(1)[0]}; "
            f"{dict(subscriber.count_outcomes(start_time + 10))}; "
            f"{sum(delay > 0.15 for delay in frame_delays)} of {len(frame_delays)} frames over 150 ms, "
            f"p99 {p99_delay * 1000:.0f} ms; "
            f"ejections {cluster.get_metrics(cluster.find_leader()).get('relay_ejections_total')}; "
            f"{cluster.run_command('status').stdout.splitlines()[0]}"
        )
        return p99_delay > 0.15


if __name__ == "__main__":
    run_main(main)
