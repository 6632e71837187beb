"""Metric series and memory of the nodes while workers are replaced, or while streams open and close.

Options: [--case=workers|streams] [--seconds=600]
workers: 120 workers with new names start and stop with SIGTERM, 6 at a time. The script fails if a node has
over 60 more series 60 s later. --control: the workers reuse 6 names and addresses.
streams: 3,000 creators start and end streams. The script fails if a follower grows by over 20 bytes for each
stream after the 220,000th, when its table of stream ends is full, or if the leader, which also keeps up to
100,000 placements of the last 60 s, needs over 80 MiB more. --control: no streams.
"""

import asyncio
import collections
import ctypes
import time
from pathlib import Path

from harness.case import run_main
from harness.clock import get_time
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, client, get_option, messages, stand_in
from harness.outcome import require_condition
from harness.processes import FORK, start_process
from harness.variant import Variant

VARIANTS = [Variant(seconds=120)]


CASE = get_option("case", "workers")


def get_anonymous_kib(cluster, name):
    return int(
        Path(f"/proc/{cluster.processes[name].pid}/status").read_text().split("RssAnon:")[1].split()[0]
    )


def check_worker_churn(cluster, names):
    def get_figures():
        return {name: (len(cluster.get_metrics(name)), get_anonymous_kib(cluster, name)) for name in names}

    for round_index in range(20):
        if round_index == 0 or not IS_CONTROL:
            workers = [cluster.define_node("worker", 100 + 6 * round_index + index) for index in range(6)]
        for name in workers:
            cluster.start_node(name)
        time.sleep(2)
        cluster.terminate_nodes(workers)
        if round_index == 0:
            before = get_figures()
    time.sleep(get_option("settle_seconds", 60))
    after = get_figures()
    print(
        "(series, KiB) before:", before, "\nafter:", after, "\nlargest families:",
        collections.Counter(key.split("{")[0] for key in cluster.get_metrics("relay-0")).most_common(3),
        "\nstatus:", [line[:160] for line in cluster.run_command("status").stdout.splitlines()[:2]],
    )
    require_condition(all(before[name][0] and after[name][0] for name in names), "a node has no metrics")
    return any(after[name][0] > before[name][0] + 60 for name in names)


async def run_streams(cluster, creators, stream_count):
    """All admissions share one connection. One stream in 20 is opened; the others report their end to the
    controller.
    """
    context, waiters = client.Cluster.from_config(cluster.config_path).tls_context, {}

    def connect():
        return client.connection.Connection(
            context, cluster.get_address("controller-0"), "controller",
            lambda message: waiters.pop(message.request_id, asyncio.Queue()).put_nowait(message),
        )

    controller, request_ids = [connect()], iter(range(creators[0] << 32, 1 << 62))
    pending = collections.deque(
        (creator, cluster.create_token("publish", creator, 7200)) for creator in creators
    )

    async def run_stream(creator, token):
        request_id, queue = next(request_ids), asyncio.Queue()
        waiters[request_id], controller[0] = queue, connect() if controller[0].error else controller[0]
        controller[0].send_message(messages.AdmitRequest(request_id, token, creator, 1, 1000))
        response = await queue.get()
        if response.error:
            return await asyncio.sleep(0.1)
        if request_id % get_option("open_interval", 20):
            waiters[request_id] = queue
            controller[0].send_message(
                messages.ResumeRequest(request_id, token, response.ticket, response.placement.generation, 0)
            )
            error = (await queue.get()).error
            stream_count.value += not error or error.end_sequence is not None
            return
        relay = client.connection.Connection(
            context, response.placement.primary.address, "relay", queue.put_nowait
        )
        try:
            relay.send_message(messages.PublishOpen(token, creator, response.placement.stream_id, 1, 0))
            relay.send_message(messages.InputFrame(0, 0, 1, 1, stand_in.encode_frame(1, [bytes(256)])))
            relay.send_message(messages.PublishEnd(1))
            while not getattr(await queue.get(), "is_ended", False):
                pass
            stream_count.value += 1
        finally:
            relay.close()

    async def run_sequence():
        for _ in range(100_000):
            pending.rotate()
            try:
                await asyncio.wait_for(run_stream(*pending[0]), 5)
            except TimeoutError:
                pass

    await asyncio.gather(*(run_sequence() for _ in range(100)))


def check_stream_churn(cluster, names):
    stream_count, samples, start_time = FORK.Value("q", 0, lock=False), [], get_time()
    if not IS_CONTROL:
        start_process(lambda: asyncio.run(run_streams(cluster, range(1, 3001), stream_count)))
    while get_time() - start_time < get_option("seconds", 600) and stream_count.value < 330_000:
        time.sleep(20)
        samples.append((stream_count.value, [get_anonymous_kib(cluster, name) for name in names]))
        print(
            f"{get_time() - start_time:.0f} s, {samples[-1][0]} streams: KiB {samples[-1][1]}, series "
            f"{[len(cluster.get_metrics(name)) for name in names]}, leader {cluster.find_leader()}"
        )
    if IS_CONTROL:
        return False
    late_samples = [sample for sample in samples if sample[0] > 220_000]
    require_condition(
        late_samples and late_samples[-1][0] - late_samples[0][0] > 50_000, "too few streams; raise --seconds"
    )
    (first_count, first_sizes), (last_count, last_sizes) = late_samples[0], late_samples[-1]
    follower_growth = (min(last_sizes[:3]) - min(first_sizes[:3])) * 1024
    return (
        follower_growth > 20 * (last_count - first_count)
        or max(last_sizes[:3]) - min(last_sizes[:3]) > 80 * 1024
    )


def main():
    # PR_SET_THP_DISABLE: with huge pages, RssAnon changes in steps of 2 MiB.
    ctypes.CDLL(None).prctl(41, 1, 0, 0, 0)
    with LocalCluster(2, 3, settings="worker.slot_count = 256") as cluster:
        names = cluster.list_nodes("controller") + cluster.list_nodes("relay")
        return (check_worker_churn if CASE == "workers" else check_stream_churn)(cluster, names)


if __name__ == "__main__":
    run_main(main)
