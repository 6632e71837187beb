"""Checks that after the faults every stream has a standby that holds it, and that writes do not wait."""
from intervals import has_overlap, select_interval
from record_format import FAILOVER_TEST_SECONDS, LEASE_SECONDS, RECOVERY_SECONDS
from stream_exemptions import RELAY_RECOVERY_SECONDS

# A stream moves at once when its relay is killed.
FAILOVER_SECONDS = 1
# The lease ends up to one lease after the kill. This is for the confirmation and the client's retry.
WRITE_TOLERANCE_SECONDS = 0.5


def check_standby_probes(checker):
    """It also applies between faults. Only a leader that reaches the standby can renew its reservation."""
    history = checker.history
    streams = {stream.stream_id: stream for stream in history.admitted_streams if not stream.disruption}
    leaderless_intervals = history.list_leaderless_intervals()
    relay_faults = history.list_node_faults("relay")
    for event in history.events["standby_probe"]:
        stream = streams.get(event["stream_id"])
        # Without a listed standby, any faulty relay may be the one that is missing.
        outages = leaderless_intervals + [(fault["time"], fault["end_time"] + RELAY_RECOVERY_SECONDS)
                                          for fault in relay_faults
                                          if event["standby"] in (None, *fault["nodes"])]
        # The leader also lists a grant that its publisher has not received, or has not opened.
        is_live = stream and stream.admission["time"] < event["time"] < stream.end_time
        if is_live and not has_overlap(outages, event["start_time"], event["time"]):
            checker.counts["standby: probes"] += 1
            if not event["has_stream"]:
                checker.report_violation("standby", event["time"], f"stream {stream.index} has the standby "
                                         f"{event['standby']}, which does not hold it")


def check_failover(checker, test):
    """Each stream must show a new frame before its clients can reach a controller again."""
    history = checker.history
    end_time = test["time"] + FAILOVER_TEST_SECONDS
    shown_streams = {frame.stream.index
                     for frame in select_interval(checker.frames, test["time"] + FAILOVER_SECONDS, end_time)
                     if not frame.is_black and frame.time + frame.delay < end_time}
    for stream in history.admitted_streams:
        if (stream.disruption or stream.admission["time"] > test["time"] - FAILOVER_SECONDS or
                stream.end_time < end_time):
            continue
        checker.counts["final failover: failed primaries"] += any(
            record.relay == test["node"]
            for record in stream.list_audit_records(test["time"] - 0.5, test["time"]))
        if stream.index not in shown_streams:
            checker.report_violation("final failover", test["time"], f"stream {stream.index} showed no frame "
                                     f"while {test['node']} was down")


def check_final_writes(checker, recovery_time):
    """It includes the failover tests, in which a write waits for the lease of the killed relay."""
    for write in checker.history.list_answered_writes():
        if write["end_time"] < recovery_time:
            continue
        duration = write["end_time"] - max(write["time"], recovery_time)
        checker.counts["final writes"] += 1
        name = "final writes: longest in ms"
        checker.counts[name] = max(checker.counts[name], round(duration * 1000))
        if duration > LEASE_SECONDS + WRITE_TOLERANCE_SECONDS:
            checker.report_violation("final writes", write["time"],
                                     f"a write of creator {write['creator']} took "
                                     f"{duration:.3f} s after the faults had ended")


def run_checks(checker):
    history = checker.history
    check_standby_probes(checker)
    for event in history.events["faults_finished"] if history.events["end"] else ():
        check_final_writes(checker, event["time"] + RECOVERY_SECONDS)
        for test in history.events["failover_test"]:
            check_failover(checker, test)
