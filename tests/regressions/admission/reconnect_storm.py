"""Thousands of clients, each with its own TLS connections, request admission while the controllers share one
core.

Options: [--clients=6000] [--ramp_seconds=3] [--frame_rate=30] [--kill_leader=0] The clients retry like the
Python client, open each grant and publish frames of one tile. With --frame_rate=1 all fit. Admission speed is
not judged. The script fails if running streams lose frames, `force-black` or a deletion fails or is followed
by a visible face, more is admitted than fits, a client gets a false final refusal, or the cluster does not
recover. --control: 50 clients. Requires about 12 cores.
--shared_loop=1 publishes from the busy event loops of the waiting clients, so that frames arrive in bursts.
--timing_checks=0 keeps only the checks that a stall of the host cannot fail: no visible face after a
successful command, no admission beyond the limit of the configured pool, and recovery.
"""

import asyncio
import collections
import contextlib
import gc
import http.client
import json
import os
import random
import threading
import time
from pathlib import Path

from harness.case import run_main
from harness.clock import get_time, wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, client, get_option, messages, stand_in
from harness.faces import register_face
from harness.load import Load
from harness.operations import sum_metric, wait_for_lease_groups
from harness.outcome import require_condition
from harness.processes import FORK, start_process
from harness.streams import RecordedPublisher, RecordedSubscriber, sample_stream
from harness.summaries import count_blanks, format_intervals, format_summary, list_errors
from harness.variant import Variant

VARIANTS = [
    Variant("--timing_checks=0", seconds=60, core_count=12, min_core_count=12),
    Variant("--seconds=45", seconds=100, core_count=12, min_core_count=12, xfail="intermittent"),
]


CLIENT_COUNT = 50 if IS_CONTROL else get_option("clients", 6000)
RAMP_SECONDS, FRAME_RATE, STORM_SECONDS = (
    get_option("ramp_seconds", 3.0),
    get_option("frame_rate", 30.0),
    get_option("seconds", 35),
)
# 96 slots of 10.15 ms, the admission limit of 87%, and an error of 4.3%.
MAX_ADMITTED_RATE = 96 / 0.01015 * 0.87 * 1.043
CORES = sorted(os.sched_getaffinity(0))


def select_cores(*indexes):
    return {CORES[index % len(CORES)] for index in indexes}


STORM_CORES = CORES[8:] or CORES[-1:]
grant_queue = FORK.Queue()
RETRIED_CODES = (client.ErrorCode.UNAVAILABLE, client.ErrorCode.NOT_LEADER)
FRAME = stand_in.encode_frame(1, [bytes(256)])
attempt_counts = collections.Counter()  # Of one storm process.


async def request_admission(transport, request, deadline):
    """Return the first final response, or None at `deadline`. This does not poll."""
    connections, queue, backoff, first_index = (
        {}, asyncio.Queue(), client.timing.Backoff(0.05, 1), random.randrange(3),
    )
    try:
        for attempt in range(1000):
            index = (first_index + attempt) % 3
            if get_time() > deadline:
                return None
            if connection := connections.get(index):
                attempt_counts[
                    str(connection.error).split(": ", 2)[-1][:50]
                    if connection.error
                    else "established"
                    if connection.is_established()
                    else "in handshake"
                ] += 1
            if not connection or connection.error:
                connections[index] = client.connection.Connection(
                    transport.tls_context, transport.controller_addresses[index], "controller",
                    queue.put_nowait,
                )
            connections[index].send_message(request)
            try:
                async with asyncio.timeout(0.5):
                    responses = [await queue.get()]
            except TimeoutError:
                responses = []
            responses += [queue.get_nowait() for _ in range(queue.qsize())]
            for response in responses:
                if not response.error or response.error.code not in RETRIED_CODES:
                    return response
                attempt_counts[response.error.description[:70]] += 1
            await asyncio.sleep((0.1 if responses else 0) + (backoff.draw_delay() if attempt % 3 == 2 else 0))
    finally:
        for connection in connections.values():
            connection.close()


async def run_storm_client(transport, creator, token, start_time):
    """Return (outcome, time of the answer, error text)."""
    await asyncio.sleep(start_time + random.uniform(0, RAMP_SECONDS) - get_time())
    request = messages.AdmitRequest(creator, token, creator, FRAME_RATE, 300 * FRAME_RATE)
    response, answer_time = (
        await request_admission(transport, request, start_time + STORM_SECONDS - 5),
        get_time(),
    )
    if response is None or response.error:
        return (
            (client.ErrorCode(response.error.code).name, answer_time, response.error.description)
            if response
            else ("timeout", answer_time, "")
        )
    grant = creator, token, response.placement.primary.address, response.placement.stream_id, start_time
    if get_option("shared_loop", 0):
        await publish_frames(transport, *grant)
    else:
        grant_queue.put(grant)
    return "admitted", answer_time, ""


async def publish_frames(transport, creator, token, address, stream_id, start_time):
    ended, sequence = asyncio.Event(), 0
    relay = client.connection.Connection(
        transport.tls_context, address, "relay",
        lambda message: getattr(message, "is_ended", False) and ended.set(),
    )
    relay.send_message(messages.PublishOpen(token, creator, stream_id, 1, 0))
    due_time, end_time = (
        get_time() + random.random() / FRAME_RATE,
        start_time + STORM_SECONDS + random.uniform(0, 3),
    )
    while get_time() < end_time and not relay.error:
        if relay.is_established():
            relay.send_message(messages.InputFrame(sequence, 0, 1, 1, FRAME))
            sequence += 1
        due_time = max(due_time + 1 / FRAME_RATE, get_time() - 0.1)
        await asyncio.sleep(due_time - get_time())
    error = relay.error
    relay.send_message(messages.PublishEnd(sequence))
    await asyncio.wait([asyncio.create_task(ended.wait())], timeout=0 if error else 10)
    relay.close()
    if error:
        print(f"creator {creator} was disconnected: {error}")


def run_publisher_process(cluster, cores):
    """Admitted clients publish here, so that the handshakes of waiting clients do not group their frames into
    bursts.
    """
    os.sched_setaffinity(0, cores)
    transport, loop = client.Cluster.from_config(cluster.config_path), asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    futures = [
        asyncio.run_coroutine_threadsafe(publish_frames(transport, *grant_queue.get()), loop)
        for _ in range(CLIENT_COUNT)
    ]
    for future in futures:
        future.result(STORM_SECONDS + 30)


def run_storm_process(cluster, creators, core, pipe):
    os.sched_setaffinity(0, {core})
    random.seed()
    gc.disable()
    asyncio.sslproto.SSLProtocol.max_size = 16384  # The default allocates 256 KiB for each connection.
    transport = client.Cluster.from_config(cluster.config_path)
    tokens = {creator: cluster.create_token("publish", creator) for creator in creators}
    start_time = pipe.recv()

    async def run_clients():
        pipe.send(
            await asyncio.gather(
                *(run_storm_client(transport, *entry, start_time) for entry in tokens.items())
            )
        )

    asyncio.run(run_clients())
    if core == STORM_CORES[0]:
        print(
            f"one storm process: {time.process_time():.0f} s of CPU time; retries: "
            f"{attempt_counts.most_common(7)}"
        )


def assign_cores(cluster):
    indexes = {"controller": (0,), "store": (1,), "relay": (2, 3), "worker": (4,)}
    for name, command in cluster.commands.items():
        command[:0] = ["taskset", "-c", ",".join(map(str, select_cores(*indexes[name.split("-")[0]])))]
    addresses = json.dumps(list(map(cluster.get_address, cluster.list_nodes("relay"))))
    cluster.config_path.write_text(f"relay_addresses = {addresses}\n{cluster.config_path.read_text()}")


def main():
    settings = "worker.slot_count = 16\nworker.service_median_ms = 10\nworker.service_p99_ms = 15"
    with LocalCluster(3, 6, settings=settings, prepare_directory=assign_cores) as cluster:
        controllers, pipes, failures, violations = cluster.list_nodes("controller"), [], [], []
        for index, core in enumerate(STORM_CORES):
            pipes.append(FORK.Pipe())
            start_process(
                run_storm_process, cluster, range(1000 + index, 1000 + CLIENT_COUNT, len(STORM_CORES)), core,
                pipes[-1][1],
            )
        for index in (6, 7):
            start_process(run_publisher_process, cluster, select_cores(index))
        wait_for_lease_groups(cluster)
        os.sched_setaffinity(0, select_cores(5))
        load = Load(cluster, range(1, 9))
        os.sched_setaffinity(0, select_cores(1, 5))
        streams = {}
        for creator in range(100, 106):
            register_face(cluster, creator)
            streams[creator] = (
                RecordedPublisher(cluster, creator).wait_until_open(),
                RecordedSubscriber(cluster, creator).wait_until_open(),
            )
        time.sleep(4)
        leader = cluster.find_leader()
        free_rate, first_log_sizes = (
            sum_metric(cluster, leader, "remaining_capacity"),
            {name: len(cluster.read_log(name, 10**6)) for name in cluster.commands},
        )
        monitor = http.client.HTTPSConnection(
            cluster.hosts[leader], cluster.http_ports[leader], timeout=10, context=cluster.tls_context
        )
        monitor.connect()
        samples, start_time = [], get_time()

        def sample_metrics():
            def get_frame_count():
                return sum(
                    sum_metric(cluster, name, "worker_frames_total") for name in cluster.list_nodes("relay")
                )

            with contextlib.suppress(OSError, http.client.HTTPException):
                for _ in range(STORM_SECONDS // 2):
                    first_count, first_time = get_frame_count(), get_time()
                    time.sleep(2)
                    frame_rate = (get_frame_count() - first_count) / (get_time() - first_time)
                    monitor.request("GET", "/metrics")
                    text = monitor.getresponse().read().decode()
                    samples.append(
                        (
                            *(
                                round(float(text.split(f"\nprivacy_relay_{key} ")[1].split()[0]))
                                for key in ("pool_capacity", "admitted_load", "shed_streams")
                            ),
                            round(frame_rate),
                        )
                    )

        for pipe, _ in pipes:
            pipe.send(start_time)

        def check_command(creator, delay):
            time.sleep(delay)
            arguments = (
                ("admin", "force-black", creator) if creator % 2 else ("face", "delete", "--creator", creator)
            )
            (exit_code, duration, text), end_time = cluster.time_command(*arguments), get_time()
            time.sleep(3)
            publisher, subscriber = streams[creator]
            last_time = max(
                publisher.publish_times[sequence]
                for _, sequence, outcome in list(subscriber.outputs)
                if outcome == "face"
            )
            print(
                f"{arguments[1]} at {delay} s: exit code {exit_code} after {duration} s, "
                "last visible face after "
                f"{last_time - end_time + duration:.2f} s {text if exit_code else ''}"
            )
            if exit_code or last_time > end_time:
                (failures if exit_code else violations).append(arguments[1])

        def check_subscriptions():
            viewers = []
            for _ in range(10):
                viewers.append(RecordedSubscriber(cluster, 1))
                viewers[-1].is_stopping, viewers[-1].start_time = True, get_time()
                time.sleep(2)
            for viewer in viewers:
                viewer.thread.join(STORM_SECONDS)
            print(
                "waits of new subscribers:",
                [viewer.end_time and round(viewer.end_time - viewer.start_time, 1) for viewer in viewers],
            )
            failures.extend(f"subscription: {viewer.error}" for viewer in viewers if viewer.error)

        threads = [
            threading.Thread(target=check_command, args=entry)
            for entry in zip(streams, (1.5, 1.5, 4, 4, 9, 9))
        ]
        threads += [threading.Thread(target=check_subscriptions), threading.Thread(target=sample_metrics)]
        for thread in threads:
            thread.start()
        if get_option("kill_leader", 0):
            time.sleep(1)
            cluster.kill_node(leader)
            cluster.start_node(leader)

        def get_cpu_seconds():
            return (
                sum(
                    sum(
                        map(int, Path(f"/proc/{cluster.processes[name].pid}/stat").read_text().split()[13:15])
                    )
                    for name in controllers
                )
                / 100
            )

        cpu_seconds, max_resident_mib = [get_cpu_seconds()], 0
        for _ in range(STORM_SECONDS // 3):
            time.sleep(3)
            cpu_seconds.append(get_cpu_seconds())
            max_resident_mib = max(max_resident_mib, *map(cluster.get_resident_mib, controllers))
        results = []
        for pipe, _ in pipes:
            require_condition(pipe.poll(90), "a storm process returned no results")
            results += pipe.recv()
        for thread in threads:
            thread.join(60)
        time.sleep(max(0, start_time + STORM_SECONDS + 4 - get_time()))
        end_time = get_time()
        try:
            wait_until(
                lambda: all(map(cluster.is_ready, cluster.commands)) and cluster.find_leader(), 30, "recovery"
            )
            register_face(cluster, 200)
            require_condition(sample_stream(cluster, 200, 1)[1]["face"], "no visible frame after the storm")
        except (TimeoutError, RuntimeError) as error:
            violations.append(f"recovery: {error}")
        records = load.stop_streams()
        outcomes = collections.Counter(result[0] for result in results)
        grant_times = sorted(t for outcome, t, _ in results if outcome == "admitted")
        print(
            f"{CLIENT_COUNT} clients: {dict(outcomes)}; room for {free_rate / FRAME_RATE:.0f}; "
            "last answer after "
            f"{max(result[1] for result in results) - start_time:.1f} s; examples: "
            f"{ ({o: text for o, _, text in results if text}) }\n"
            "controller CPU in each 3 s: "
            f"{[round((b - a) / 3, 2) for a, b in zip(cpu_seconds, cpu_seconds[1:])]}, "
            f"up to {max_resident_mib} MiB\n"
            f"running streams before: {format_summary(records, start_time - 4, start_time)}\n"
            f"running streams in the storm: {format_summary(records, start_time, end_time)}; "
            "recorder stalls: "
            f"{format_intervals([stall[0] for stall in load.stalls], start_time)}; errors: "
            f"{list_errors(records)[:2]}"
        )
        log_counts = collections.Counter(
            f"{name.split('-')[0]}: "
            + "".join(c for c in json.loads(line)["message"] if not c.isdigit())[:110]
            for name, size in first_log_sizes.items()
            for line in cluster.read_log(name, 10**6)[size:].splitlines()
            if line.startswith('{"time"')
        )
        print("(capacity, admitted load, shed streams, dispatches/s):", samples)
        print(
            "answers in each 5 s:",
            sorted(
                collections.Counter(
                    int((t - start_time) // 5 * 5) for o, t, _ in results if o != "timeout"
                ).items()
            ),
        )
        print(
            "listener:",
            {
                key: value
                for key, value in cluster.get_metrics(leader).items()
                if value and ("connection" in key or "handshake" in key)
            },
        )
        shed_count = sum(
            value
            for name in cluster.list_nodes("relay")
            for key, value in cluster.get_metrics(name).items()
            if '"shed"' in key
        )
        print(f"{shed_count:.0f} frames of admitted streams were shed")
        print("log:", log_counts.most_common(12))
        failures += ["running streams"] if count_blanks(records, start_time) or list_errors(records) else []
        failures += (
            ["over-admission"] if shed_count or outcomes["admitted"] * FRAME_RATE > 1.15 * free_rate else []
        )
        if outcomes.keys() - {"admitted", "timeout", "NO_CAPACITY"} or (
            outcomes["NO_CAPACITY"]
            and min(CLIENT_COUNT, len(grant_times) + outcomes["timeout"]) * FRAME_RATE < 0.8 * free_rate
        ):
            failures.append("false refusal")
        late_answer_count = sum(
            outcome != "timeout" and t > start_time + STORM_SECONDS - 20 for outcome, t, _ in results
        )
        failures += (
            ["no recovery while clients retry"] if late_answer_count < outcomes["timeout"] / 10 else []
        )
        require_condition(outcomes["admitted"], "no stream of the storm was admitted")
        if outcomes["admitted"] * FRAME_RATE + 30 * (len(records) + len(streams)) > MAX_ADMITTED_RATE:
            violations.append("admission into the reserve")
        print("failures:", violations, failures)
        return bool(violations or (failures and get_option("timing_checks", 1)))


if __name__ == "__main__":
    run_main(main)
