"""Publishers and subscribers that record what they send and receive."""
import asyncio
import itertools
import json
import re
import signal
import subprocess
import threading
import time
from collections import Counter

from backend_workload import terminate_stream
from record_format import (DECLARED_FRAME_RATE, FRAME_RATE, PROBE_CREATOR, create_black_frame, get_dimensions,
                           get_time)
from shared_publisher import SharedPublisher

import privacy_relay  # record_format extends sys.path.

# The end of a stream waits for the store, through the longest outage and the recovery from it.
EXIT_TIMEOUT_SECONDS = 150
# In an extended run, one stream in this many uses the Python client instead of the command line.
PYTHON_STREAM_PERIOD = 5
# With --shared-connections, one of the other streams in this many uses them.
SHARED_STREAM_PERIOD = 2
# Longer than a relay keeps the stream of an absent publisher.
ABANDONED_SECONDS = 15
RETRY_PATTERN = re.compile(r"^retrying after |^cannot reach relay .*; retrying$")
DISRUPTIONS = ("pause_publisher", "pause_subscriber", "kill_publisher", "replace")


def record_exit(run, stream, client, process):
    try:
        process.wait(EXIT_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        process.kill()
    with process.stderr:
        run.write_event("exit", stream=stream, client=client, code=process.wait(),
                        log=process.stderr.read().decode())


def record_output(run, stream, frame):
    run.write_event("output", stream=stream, **run.content.describe_output(frame))


def record_outputs(run, stream, subscriber):
    with subscriber.stdout:
        while frame := run.content.read_output(subscriber.stdout):
            record_output(run, stream, frame)


def read_result_line(client):
    """Return the line that reports the stream's ID or the failure. Those that announce a retry precede it."""
    return next((line for line in map(bytes.decode, client.stderr) if not RETRY_PATTERN.search(line)), "")


def replace_stream(run, creator):
    run.cluster.run_command("publish", "--creator", creator, "--synthetic", "--frames", FRAME_RATE,
                            "--fps", DECLARED_FRAME_RATE, check=False, timeout=2 * EXIT_TIMEOUT_SECONDS)


def disrupt_stream(run, stream, stream_id, creator, disruption, duration, publisher, subscriber):
    if disruption == "terminate":
        terminate_stream(run, stream, creator, stream_id)
    elif disruption == "kill_publisher":
        publisher.kill()
        # The subscriber would wait over a minute for the publisher to resume, so a new stream ends that.
        time.sleep(ABANDONED_SECONDS * run.time_scale)
        while subscriber.poll() is None:  # An outage or a full pool can refuse the new stream.
            replace_stream(run, creator)
            time.sleep(0.5)
    elif disruption == "replace":
        replace_stream(run, creator)
    else:
        process = publisher if disruption == "pause_publisher" else subscriber
        process.send_signal(signal.SIGSTOP)
        time.sleep(duration)
        process.send_signal(signal.SIGCONT)


def is_stream_finished(run, is_duration_over, is_brief):
    """With `--infrastructure`, a regular stream that outlasts the faults continues for the failover tests."""
    is_continued = run.infrastructure and run.are_faults_finished.is_set() and not is_brief
    return run.is_finished.is_set() or (is_duration_over and not is_continued)


def start_publisher(run, stream, creator, disruption):
    """A disruption needs a process of its own."""
    if run.shared_publisher_address and not disruption and stream % SHARED_STREAM_PERIOD == 0:
        return SharedPublisher(run.shared_publisher_address, creator,
                               run.cluster.issue_token("publish", creator), get_byte_rate(run, stream))
    return run.cluster.start_command("publish", "--creator", creator, "--input", "-", "--fps",
                                     run.content.DECLARED_FRAME_RATE, stdin=subprocess.PIPE,
                                     stderr=subprocess.PIPE)


def get_byte_rate(run, stream):
    return DECLARED_FRAME_RATE * len(create_black_frame(*get_dimensions(stream, 0, run.is_extended)))


def record_stream(run, stream, creator, duration, is_surge, disruption=None):
    """An `input` event precedes the frame's ingestion, and an `output` event follows its emission."""
    run.write_event("request", stream=stream, creator=creator, is_surge=is_surge, disruption=disruption)
    publisher = start_publisher(run, stream, creator, disruption)
    frame_rate = run.content.FRAME_RATE
    is_brief = is_surge or disruption or creator == PROBE_CREATOR

    def send_frame(sequence):
        frame = run.content.create_input(creator, stream, sequence)
        run.write_event("input", stream=stream)
        publisher.stdin.raw.write(frame)

    send_frame(0)  # `publish` requests admission after it has read one frame.
    line = read_result_line(publisher)
    is_admitted = line.startswith("publishing stream")
    run.write_event("admission", stream=stream, is_admitted=is_admitted, log=line,
                    is_shared=isinstance(publisher, SharedPublisher))
    if not is_admitted:
        publisher.stdin.close()
        record_exit(run, stream, "publisher", publisher)
        return
    subscriber = run.cluster.start_command("subscribe", "--creator", creator, "--from", 0,
                                           stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    reader = threading.Thread(target=record_outputs, args=(run, stream, subscriber))
    reader.start()
    subscribed_line = []
    line_reader = threading.Thread(target=lambda: subscribed_line.append(read_result_line(subscriber)))
    line_reader.start()
    disruption_thread = None
    start_time = get_time()
    try:
        for sequence in itertools.count(1):
            time.sleep(max(0, start_time + sequence / frame_rate - get_time()))
            if subscribed_line and line_reader:
                run.write_event("subscription", stream=stream, log=subscribed_line[0])
                line_reader = None
            if disruption and not disruption_thread and not line_reader and sequence > frame_rate:
                disruption_thread = run.start_thread(disrupt_stream, stream, line.split()[-1], creator,
                                                     disruption, duration / 2, publisher, subscriber)
            # A stream that ends before its subscription is accepted could not be checked.
            if not line_reader and is_stream_finished(run, sequence > duration * frame_rate, is_brief):
                break
            send_frame(sequence)
    except BrokenPipeError:
        pass  # The exit event has the cause.
    publisher.stdin.close()
    run.write_event("input_end", stream=stream)
    record_exit(run, stream, "publisher", publisher)
    record_exit(run, stream, "subscriber", subscriber)
    reader.join()
    if disruption_thread:
        disruption_thread.join()


async def record_python_outputs(run, stream, cluster, creator, is_subscribed):
    black_counts = Counter()
    try:
        async with privacy_relay.Subscriber(cluster, creator, run.cluster.issue_token("subscribe", "*"),
                                            first_sequence=0) as subscriber:
            run.write_event("subscription", stream=stream, log=f"receiving stream {subscriber.stream_id}")
            is_subscribed.set()
            async for frame in subscriber:
                record_output(run, stream, frame.content or
                              create_black_frame(frame.column_count or 1, frame.row_count or 1))
                black_counts.update([frame.black_reason.name.lower()] if frame.is_black else [])
        run.write_event("exit", stream=stream, client="subscriber", code=0, log=json.dumps(black_counts))
    finally:
        is_subscribed.set()


async def record_python_clients(run, stream, creator, duration, is_surge):
    cluster = privacy_relay.Cluster.from_config(run.cluster.config_path)
    publisher = privacy_relay.Publisher(cluster, creator, run.cluster.issue_token("publish", creator),
                                        frames_per_second=DECLARED_FRAME_RATE,
                                        bytes_per_second=get_byte_rate(run, stream))
    run.write_event("request", stream=stream, creator=creator, is_surge=is_surge)
    is_subscribed, reader = asyncio.Event(), None
    try:
        async with publisher:
            run.write_event("admission", stream=stream, is_admitted=True,
                            log=f"Python client, stream {publisher.stream_id}")
            reader = asyncio.create_task(record_python_outputs(run, stream, cluster, creator, is_subscribed))
            start_time = get_time()
            for sequence in itertools.count():
                await asyncio.sleep(start_time + sequence / FRAME_RATE - get_time())
                if is_subscribed.is_set() and is_stream_finished(run, sequence > duration * FRAME_RATE,
                                                                 is_surge or creator == PROBE_CREATOR):
                    break
                frame = run.content.create_input(creator, stream, sequence)
                run.write_event("input", stream=stream)
                publisher.publish_frame(frame)
            run.write_event("input_end", stream=stream)
        await asyncio.wait_for(reader, EXIT_TIMEOUT_SECONDS)
    except privacy_relay.RelayError as error:
        if not reader:
            run.write_event("admission", stream=stream, is_admitted=False, log=str(error))
            return
        run.write_event("input_end", stream=stream)
        run.write_event("exit", stream=stream, client="Python client", code=1, log=str(error))


def record_python_stream(run, *arguments):
    asyncio.run(record_python_clients(run, *arguments))


def run_stream(run, creator, duration, is_surge=False):
    stream = next(run.stream_indexes)
    uses_python = run.is_extended and not run.has_pictures and stream % PYTHON_STREAM_PERIOD == 0
    function = record_python_stream if uses_python else record_stream
    run.call_in_process(function, stream, creator, duration, is_surge)


def run_creator(run, generator, creator):
    while not run.is_finished.wait(generator.uniform(0.2, 1.5)):
        run_stream(run, creator, generator.uniform(5, 90))


def run_disrupted_creator(run, generator, creator):
    disruptions = DISRUPTIONS + ("terminate", "terminate") * run.has_backend
    while not run.is_finished.wait(generator.uniform(0.2, 1.5)):
        run.call_in_process(record_stream, next(run.stream_indexes), creator, generator.uniform(1.2, 8),
                            False, generator.choice(disruptions))


def run_surges(run, generator, creators):
    while not run.are_faults_finished.wait(generator.uniform(10, 40) * run.time_scale):
        run.write_event("surge_start")
        duration = generator.uniform(4, 10)
        threads = []
        for creator in creators:
            threads.append(run.start_thread(run_stream, creator, duration, True))
            time.sleep(0.04)  # Starting all client processes at once would starve the nodes of CPU time.
        for thread in threads:
            thread.join()
        run.write_event("surge_end")
