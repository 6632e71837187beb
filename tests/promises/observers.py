"""Records what an operator can see: controller status, relay metrics, the audit log and the nodes' files."""
import contextlib
import datetime
import json
import re
import time
from collections import Counter, defaultdict

from host_monitor import poll_metrics
from record_format import HASH_DIGIT_COUNT, get_time, stand_in
from registry_workload import REQUEST_ERRORS

# Any face tile of a frame, or a reference face.
FACE_PATTERNS = [re.compile(re.escape(stand_in.FACE_MARKER)), re.compile(rb"write (?<=\d{16}write )")]


def run_controller_monitor(run, controller):
    """A `placement` event has the primary and the standby that the leader lists, after each change."""
    token = run.cluster.issue_token("admin")
    placements = {}
    while not run.is_finished.wait(0.5):
        with contextlib.suppress(*REQUEST_ERRORS):
            status = controller.send_request("GET", "/v1/status", token=token, timeout=1).json()
            if not status.get("is_leader"):
                placements = {}
                continue
            run.leader = controller
            run.write_event("status", node=controller.name, status=status)
            streams = controller.send_request("GET", "/v1/streams", token=token, timeout=1).json()
            for stream in streams.get("streams", ()):
                relays = [stream["primary"], stream["standby"]]
                if placements.get(stream["stream_id"]) != relays:
                    placements[stream["stream_id"]] = relays
                    run.write_event("placement", stream_id=int(stream["stream_id"]), relays=relays)


def sum_series(metrics, name, label):
    """Return the sums over a relay's loops, by the value of `label`."""
    sums = Counter()
    for series, value in metrics.items():
        if match := re.match(rf'{name}{{.*\b{label}="([^"]*)"', series):
            sums[match[1]] += float(value)
    return sums


def run_relay_monitor(run, relay):
    """A `quarantine` or `wrong_canary` occurred between that event's `start_time` and `time`."""
    previous_quarantines, previous_canaries, previous_time = Counter(), Counter(), get_time()
    for metrics in poll_metrics(relay.http_address, run.cluster.create_tls_context(), 0.1):
        if run.is_finished.is_set() or relay not in run.cluster.relays:
            return
        if not metrics:
            continue
        quarantines = sum_series(metrics, "worker_quarantines_total", "worker")
        canaries = sum_series(metrics, "canaries_total", "outcome")
        for worker in quarantines - previous_quarantines:
            run.write_event("quarantine", node=relay.name, start_time=previous_time, worker=worker)
        if (canary_count := canaries["wrong"] - previous_canaries["wrong"]) > 0:
            run.write_event("wrong_canary", node=relay.name, start_time=previous_time, count=canary_count,
                            quarantined_workers=list(quarantines - previous_quarantines))
        previous_quarantines, previous_canaries, previous_time = quarantines, canaries, get_time()


def record_audit_log(run, creator):
    """Writes the answer of `privacy-relay audit` as one event for each stream; see history.AuditRecord."""
    clock_offset = get_time() - time.time()
    result = run.cluster.run_command("audit", "--directory", run.audit_directory, "--creator", creator,
                                     check=False, timeout=300)
    records = defaultdict(list)
    for record in map(json.loads, result.stdout.splitlines()):
        emission_time = datetime.datetime.fromisoformat(record["time"]).timestamp() + clock_offset
        outcome = ([record["reason"], None, None, None] if record["outcome"] == "black" else
                   [None, record["worker"], int(record["face_version"]),
                    record["output_hash"][:HASH_DIGIT_COUNT]])
        records[int(record["stream_id"])].append(
            [record["sequence"], round(emission_time, 4), record["relay"].split(".")[0], *outcome,
             record["delay_us"] / 1e6, record.get("input_hash", "")[:HASH_DIGIT_COUNT],
             record.get("is_hedged", False)])
    for stream_id, stream_records in records.items():
        run.write_event("audit", creator=creator, stream_id=stream_id, records=stream_records)


def list_files_with_faces(directories):
    paths = [path for directory in directories for path in directory.rglob("*") if path.is_file()]
    return [str(path) for path, content in ((path, path.read_bytes()) for path in paths)
            if any(pattern.search(content) for pattern in FACE_PATTERNS)]
