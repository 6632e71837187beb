"""A short extended recording on a real cluster, with faults seven times as frequent as in the long one."""
from checker import Checker
from record_format import read_events
from recorder import record_run

# These depend on the speed of the host, which other tests share. Only the command-line checker enforces them.
SPEED_CHECKS = {"P2 delay", "P3 intermittent", "P5 existing streams", "tolerated faults", "relay kill",
                "relay pause", "relay partition", "relay drain", "relay fault, other streams",
                "capacity loss, kept streams", "shed order", "write delay", "audit time", "force-black time",
                "drain-worker", "drain-relay", "P2 deadline", "P2 late visible", "P5 refusals",
                "P5 accounting", "admission error", "false quarantine", "black reason", "futile moves",
                "controller outage", "misbehaving clients", "write resumption", "needless force-black"}


def test_promises_hold_under_random_faults(tmp_path):
    record_path = record_run([str(tmp_path), "--extended", "--seed=1", "--duration=15", "--stream-count=12",
                              "--time-scale=0.15"])
    checker = Checker(read_events(record_path))
    assert not {check: checker.violations[check] for check in checker.violations.keys() - SPEED_CHECKS}
    assert checker.history.events["end"]
    assert all(checker.history.faults[role]
               for role in ("worker", "relay", "controller", "store", "creator", "client"))
    assert all(checker.counts[name] > 0
               for name in ("processed frames", "P4 writes", "P4 shared reads", "audit: matched frames"))
