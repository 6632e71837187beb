"""Builds records for the tests of the checker."""
from checker import Checker
from record_format import BASE_DIMENSIONS, create_black_frame, create_input_frame, hash_frame, stand_in
from synthetic_content import SyntheticContent

BLACK_HASH = hash_frame(create_black_frame(*BASE_DIMENSIONS))
FRAME_COUNT = 20
CONTROLLERS = ["controller-0", "controller-1", "controller-2"]
describe_output = SyntheticContent(is_extended=False, is_opaque=False).describe_output


def create_event(kind, time, **fields):
    return {"kind": kind, "time": time, **fields}


def create_start_event(**fields):
    return create_event("start", 0, worker_count=12, relay_count=4, is_extended=False,
                        admission_utilization=0.785, **fields)


def create_worker_settings(slot_factor=1, slowdown=1, domains=range(12)):
    return [create_event("worker_settings", 0, node=f"worker-{index}", slot_factor=slot_factor,
                         slowdown=slowdown, domain=domain) for index, domain in enumerate(domains)]


def create_stream_events(stream, creator, time, reference_face=None, is_surge=False, face_version=0,
                         relay="relay-0", black_reasons={}):
    """The stream has 10 frames/s. `black_reasons` maps sequence numbers to their reasons."""
    events = [create_event("request", time - 0.5, stream=stream, creator=creator, is_surge=is_surge),
              create_event("admission", time, stream=stream, is_admitted=True, log=f"stream {stream}"),
              create_event("input_end", time + 3, stream=stream),
              create_event("exit", time + 3, stream=stream, client="subscriber", code=0, log="")]
    records = []
    for sequence in range(FRAME_COUNT):
        input_frame = create_input_frame(creator, stream, sequence)
        output = stand_in.transform_frame(input_frame, reference_face)
        outcome = [None, "worker-1", face_version, hash_frame(output)]
        if reason := black_reasons.get(sequence):
            output, outcome = create_black_frame(*BASE_DIMENSIONS), [reason, None, None, None]
        input_time = time + sequence / 10
        events += [create_event("input", input_time, stream=stream),
                   create_event("output", input_time + 0.03, stream=stream, **describe_output(output))]
        records.append([sequence, input_time + 0.02, relay, *outcome, 0.015, hash_frame(input_frame)])
    return [*events, create_event("audit", 1000, stream_id=stream, records=records)]


def create_stream(stream=1, black_sequences=(), reason="deadline", relay="relay-0"):
    """The stream runs from second 10 to 12, and its creator has the same number."""
    return create_stream_events(stream, stream, 10, relay=relay,
                                black_reasons=dict.fromkeys(black_sequences, reason))


def create_write_events(time, index, is_deletion=False, duration=0.1, attempts=()):
    return [create_event("write_start", time, creator=1, index=index, is_deletion=is_deletion),
            create_event("write_end", time + duration, creator=1, status=200, body={"version": str(index)},
                         attempts=attempts)]


def create_fault_events(role, fault, nodes, start_time, end_time, probability=1, **fields):
    return [create_event("fault_start", start_time, role=role, fault=fault, nodes=nodes, exited_nodes=[],
                         probability=probability, **fields),
            create_event("fault_applied", start_time + 0.01, role=role),
            create_event("fault_undo", end_time - 0.01, role=role),
            create_event("fault_end", end_time, role=role)]


def list_names(role, *indexes):
    return [f"{role}-{index}" for index in indexes]


def create_partition_events(nodes, other_nodes, start_time, end_time, fault="split"):
    links = [[node, other_node] for node in nodes for other_node in other_nodes]
    return create_fault_events("network", fault, nodes, start_time, end_time, links=links)


def create_placement_event(stream, *relay_indexes):
    return create_event("placement", 1, stream_id=stream, relays=list_names("relay", *relay_indexes))


def create_wrong_canary_event(time, node="relay-0", quarantined_workers=()):
    return create_event("wrong_canary", time, start_time=time - 0.1, node=node, count=1,
                        quarantined_workers=quarantined_workers)


def create_worker_samples(worker, gap_time):
    """From second 5.1 to 11, the worker receives frames except for 1 s after `gap_time`."""
    return [create_event("worker_statistics", time, node=worker, canary_count=0,
                         last_real_frame_ns=1e9 * (gap_time if 0 < time - gap_time < 1 else time))
            for time in (5.1 + index / 10 for index in range(60))]


def create_status_event(time, node="controller-0", term=1, stream_count=0, alarm=""):
    return create_event("status", time, node=node,
                        status={"term": term, "stream_count": stream_count, "registry": {"alarm": alarm}})


def create_end_event(time):
    return create_event("end", time, exited_nodes=[], files_with_faces=[])


def select_events(events, kind, stream=None):
    return [event for event in events if event["kind"] == kind and event.get("stream") == stream]


def list_failed_checks(events, allows_stalls=False):
    return set(Checker(sorted(events, key=lambda event: event["time"]), allows_stalls).violations)


def has_failed(check, *event_lists, allows_stalls=False, **start_fields):
    events = [create_start_event(**start_fields), create_event("faults_finished", 50), create_end_event(2000)]
    return check in list_failed_checks(sum(event_lists, events), allows_stalls)
