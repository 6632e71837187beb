"""Clients that record what they send and receive: streams, registry writers and a status monitor."""
import http.client
import itertools
import subprocess
import threading
import time

from record_format import (DECLARED_FRAME_RATE, FRAME_BYTES, FRAME_RATE, create_input_frame,
                           create_reference_face, get_time, hash_frame, list_visible_identities)

EXIT_TIMEOUT_SECONDS = 90
REQUEST_ERRORS = (OSError, http.client.HTTPException)


def record_exit(run, stream, client, process):
    try:
        process.wait(EXIT_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        process.kill()
    with process.stderr:
        run.write_event("exit", stream=stream, client=client, code=process.wait(),
                        log=process.stderr.read().decode())


def record_outputs(run, stream, subscriber):
    with subscriber.stdout:
        while frame := subscriber.stdout.read(FRAME_BYTES):
            run.write_event("output", stream=stream, hash=hash_frame(frame),
                            visible=list_visible_identities(frame))


def record_stream(run, stream, creator, duration, is_surge):
    """An `input` event precedes the frame's ingestion, and an `output` event follows its emission."""
    run.write_event("request", stream=stream, creator=creator, is_surge=is_surge)
    publisher = run.cluster.start_command("publish", "--creator", creator, "--input", "-", "--fps",
                                          DECLARED_FRAME_RATE, stdin=subprocess.PIPE, stderr=subprocess.PIPE)

    def send_frame(sequence):
        frame = create_input_frame(creator, stream, sequence)
        run.write_event("input", stream=stream)
        publisher.stdin.raw.write(frame)

    send_frame(0)  # `publish` requests admission after it has read one frame.
    line = publisher.stderr.readline().decode()
    is_admitted = line.startswith("publishing stream")
    run.write_event("admission", stream=stream, is_admitted=is_admitted, log=line)
    if not is_admitted:
        publisher.stdin.close()
        record_exit(run, stream, "publisher", publisher)
        return
    subscriber = run.cluster.start_command("subscribe", "--creator", creator, "--from", 0,
                                           stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    reader = threading.Thread(target=record_outputs, args=(run, stream, subscriber))
    reader.start()
    subscribed_line = []
    line_reader = threading.Thread(target=lambda: subscribed_line.append(subscriber.stderr.readline()))
    line_reader.start()
    start_time = get_time()
    try:
        for sequence in itertools.count(1):
            time.sleep(max(0, start_time + sequence / FRAME_RATE - get_time()))
            if subscribed_line and line_reader:
                run.write_event("subscription", stream=stream, log=subscribed_line[0].decode())
                line_reader = None
            # A stream that ends before its subscription is accepted could not be checked.
            if not line_reader and (sequence > duration * FRAME_RATE or run.is_finished.is_set()):
                break
            send_frame(sequence)
    except BrokenPipeError:
        pass  # The exit event has the cause.
    publisher.stdin.close()
    run.write_event("input_end", stream=stream)
    record_exit(run, stream, "publisher", publisher)
    record_exit(run, stream, "subscriber", subscriber)
    reader.join()


def run_stream(run, creator, duration, is_surge=False):
    run.call_in_process(record_stream, next(run.stream_indexes), creator, duration, is_surge)


def run_creator(run, generator, creator):
    while not run.is_finished.wait(generator.uniform(0.2, 1.5)):
        run_stream(run, creator, generator.uniform(5, 90))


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


def send_face_request(run, generator, method, creator, query="", body=None):
    """Repeat the request unchanged on random controllers until it has a definite response."""
    token = run.cluster.issue_token("face", creator)
    deadline = get_time() + 120
    while get_time() < deadline:
        try:
            response = generator.choice(run.cluster.controllers).send_request(
                method, f"/v1/faces/{creator}{query}", body, token=token, timeout=generator.choice([0.3, 6]))
            if response.status != 503:
                return {"status": response.status, "body": response.json()}
        except REQUEST_ERRORS:
            pass
        time.sleep(0.05)
    return {"status": None, "body": {}}


def read_face(run, generator, creator, is_final=False):
    response = send_face_request(run, generator, "GET", creator)
    run.write_event("read", creator=creator, is_final=is_final, **response)


def run_writer(run, generator, creators):
    """Each creator has one writer, so its writes and reads are totally ordered."""
    versions = dict.fromkeys(creators, "0")
    for request_index in itertools.count():
        if run.is_finished.wait(generator.uniform(0, 0.5)):
            return
        creator = generator.choice(creators)
        if generator.random() < 0.25:
            read_face(run, generator, creator)
            continue
        index = run.write_counts[creator] = run.write_counts.get(creator, 0) + 1
        is_deletion = generator.random() < 0.25
        run.write_event("write_start", creator=creator, index=index, is_deletion=is_deletion)
        response = send_face_request(
            run, generator, "DELETE" if is_deletion else "PUT", creator,
            f"?expected_version={versions[creator]}&request_id=request-{creator}-{request_index}",
            None if is_deletion else create_reference_face(creator, index))
        run.write_event("write_end", creator=creator, **response)
        versions[creator] = response["body"].get("version", versions[creator])


def run_monitor(run, controller):
    token = run.cluster.issue_token("admin")
    while not run.is_finished.wait(0.5):
        try:
            status = controller.send_request("GET", "/v1/status", token=token, timeout=1).json()
        except REQUEST_ERRORS:
            continue
        if status.get("is_leader"):
            run.write_event("status", node=controller.name, status=status)
