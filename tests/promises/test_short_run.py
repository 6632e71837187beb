"""A short extended recording on a real cluster, with faults seven times as frequent as in the long one."""
import math

from checker import Checker
from record_format import read_events
from recorder import record_run


class ShortRunChecker(Checker):
    def get_max_count(self, ratio, frame_count):
        """`ratio` allows only a few frames here, so the count must exceed it by four standard deviations.

        This pool is always at its admission limit, where about one frame in 3,000 waits too long for a slot.
        """
        mean_count = super().get_max_count(ratio, frame_count)
        return mean_count + 4 * math.sqrt(mean_count)


def test_promises_hold_under_random_faults(tmp_path):
    record_path = record_run([str(tmp_path), "--extended", "--seed=1", "--duration=15", "--stream-count=12",
                              "--time-scale=0.15"])
    checker = ShortRunChecker(read_events(record_path), allows_stalls=True)  # Other tests share the host.
    assert not checker.violations
    assert checker.history.events["end"]
    assert all(checker.history.faults[role]
               for role in ("worker", "relay", "controller", "store", "creator", "client"))
    assert all(checker.counts[name] > 0
               for name in ("processed frames", "P4 writes", "P4 shared reads", "audit: matched frames"))
