"""Check a record of `recorder.py --verifier regions`. Exits with 1 on a violation."""
from collections import deque

import override_checks
import quarantine_checks
import recovery_checks
import visibility_checks
from checker import Checker, run_command_line
from history import BLACK_HASHES
from intervals import exclude_intervals
from picture_content import PEOPLE
from stream_exemptions import exclude_relay_faults

# The model may miss the creator, but a cluster that never shows them would pass every other check.
MIN_CREATOR_RATIO = 0.9
# video.md: a relay hides the creator for this many frames after one that it did not dispatch, and where
# it has seen a stranger. A new registration turns the stranger into the creator.
HELD_FRAME_COUNT = 10


class PictureChecker(Checker):
    def run_checks(self):
        for stream in self.history.admitted_streams:
            self.check_outputs(stream)
            self.check_frame_count(stream)
        self.check_delay()
        self.check_creator_ratio()
        self.check_black_ratio("tolerated faults", exclude_intervals(
            exclude_relay_faults(self.history, self.unforced_frames),
            self.history.list_outage_intervals("worker")))
        self.check_processes()
        override_checks.check_forced_black(self)
        quarantine_checks.check_constant_faults(self)
        quarantine_checks.check_intermittent_faults(self)
        recovery_checks.check_standby_probes(self)
        visibility_checks.run_checks(self)

    def check_outputs(self, stream):
        states = deque(maxlen=HELD_FRAME_COUNT + 1)  # The permitted people and the relays of recent frames.
        for sequence, (input_time, output) in enumerate(zip(stream.input_times, stream.outputs)):
            name = f"frame {sequence} of stream {stream.index} (creator {stream.creator})"
            if output.hash in BLACK_HASHES:
                self.counts["black frames"] += 1
                states.append(None)
                continue
            self.counts["processed frames"] += 1
            writes = self.list_permitted_writes(stream.creator, input_time, output.time)
            permitted = {write and write["person"] for write in writes}
            # A guest is shown only together with the creator of the same version.
            pairs = [{write["person"], write["guest"]} for write in writes if write and "guest" in write]
            is_guest_permitted = any(set(output.visible) <= pair for pair in pairs)
            states.append((permitted, pairs,
                           {record.relay for record in stream.audit_records.get(sequence, ())}))
            if output.hash != sequence:
                self.report_violation("P2 order", output.time, f"{name} has the timestamp of {output.hash}")
            elif is_guest_permitted:
                self.counts["frames that show a guest"] += not set(output.visible) <= permitted
            elif len(output.visible) > 1 or not set(output.visible) <= set(PEOPLE):
                self.report_violation("P1", output.time, f"{name} shows {output.visible}")
            elif not set(output.visible) <= permitted:
                self.report_violation("P4 frames", input_time, f"{name} shows {output.visible}, {permitted=}")
            elif None not in permitted and all(state == states[-1] for state in states):
                self.counts["frames with a registered face"] += 1
                self.counts["frames that show the creator"] += len(output.visible)

    def check_creator_ratio(self):
        shown_count, count = (self.counts[f"frames {name}"]
                              for name in ("that show the creator", "with a registered face"))
        if shown_count <= MIN_CREATOR_RATIO * count:
            self.report_violation("creator visible", self.history.start_time,
                                  f"in {shown_count} of {count} frames")


if __name__ == "__main__":
    run_command_line(PictureChecker)
