"""Judges the promises from what a phone sent, what its viewer received, and when each fault was active."""
import bisect
import collections
import math
from dataclasses import dataclass, field

import numpy

from coded_clip import CYCLE_SECONDS, SWAP_SECONDS, wrap_seconds

# A new stream, a black frame and each swap of the faces may hide the creator for the 10 frames of the region
# history, after the frames in which the gateway locates the face.
HIDDEN_FRAME_COUNT = 16
MAX_SOUND_OFFSET_SECONDS = 0.045
# An AAC frame, and the window with which its encoder spreads it.
SOUND_RESOLUTION_SECONDS = 0.045
MAX_RECOVERY_SECONDS = 3
MAX_LOST_FRACTION = 0.001
# RTSP has a sender report every 10 s, and Chromium fits a line through the last 20, which are 1 s apart.
PLAYBACK_SETTLING_SECONDS = 20
# After these, another encoder or a backlog of the same one reaches the viewers, and playback settles again.
ENCODER_FAULTS = ("gateway_kill", "codec_kill", "codec_pause", "malformed_input")


@dataclass
class Interval:
    name: str
    start_time: float
    end_time: float = math.inf


@dataclass
class History:
    """Of one creator. All times are from time.monotonic()."""
    frame_rate: int
    start_time: float = 0  # The scheduled time of frame 0.
    send_times: dict = field(default_factory=dict)
    connection_times: list = field(default_factory=list)
    pictures: list = field(default_factory=list)
    sounds: list = field(default_factory=list)
    faults: list = field(default_factory=list)
    outages: list = field(default_factory=list)  # Those faults that may cost this creator frames.
    corruptions: list = field(default_factory=list)  # The phone sent malformed frames.
    restarts: list = field(default_factory=list)  # From when the phone's next connection can succeed.
    forced_black: list = field(default_factory=list)  # From the acknowledgment to the request that undoes it.
    deleted_face: list = field(default_factory=list)  # Like forced_black.


@dataclass
class Verdict:
    violations: list
    figures: dict


def find_interval(intervals, time, before=0, after=0):
    return next((interval for interval in intervals
                 if interval.start_time - before <= time < interval.end_time + after), None)


def identify_pictures(history):
    """Return pairs of a frame number and a picture: the latest frame with its index that was sent by then."""
    numbers, cycle = sorted(history.send_times), CYCLE_SECONDS * history.frame_rate
    times = [history.send_times[number] for number in numbers]
    pairs = []
    for picture in history.pictures:
        if picture.index is not None and not find_interval(history.corruptions, picture.arrival_time):
            latest = numbers[bisect.bisect(times, picture.arrival_time) - 1]
            pairs.append((latest - (latest - picture.index) % cycle, picture))
    return pairs


def check_privacy(history, pairs):
    """P1, P4 and force-black."""
    for picture in history.pictures:
        if picture.shows_stranger:
            yield picture.arrival_time, "P1: a picture shows the stranger"
    for number, picture in pairs:
        if number not in history.send_times:
            yield picture.arrival_time, f"P2: frame {number} was never sent"
            continue
        if (interval := find_interval(history.forced_black, history.send_times[number])) and (
                picture.arrival_time < interval.end_time):
            yield picture.arrival_time, f"force-black: frame {number} is not black"
        if (interval := find_interval(history.deleted_face, history.send_times[number])) and (
                picture.arrival_time < interval.end_time and picture.shows_creator):
            yield picture.arrival_time, f"P4: frame {number} shows a deleted face"
    for sound in filter(lambda sound: sound.is_complete, history.sounds):
        # A phone sends nothing before its scheduled time.
        age = (sound.arrival_time - history.start_time - sound.clip_seconds + 0.1) % CYCLE_SECONDS - 0.1
        interval = find_interval(history.forced_black, sound.arrival_time)
        if interval and sound.arrival_time - age > interval.start_time + SOUND_RESOLUTION_SECONDS:
            yield sound.arrival_time, "force-black: later sound has left the gateway"


def check_order(history, pairs):
    """P2: no frame repeats, and each frame outside an outage has exactly one picture, which may be black."""
    positions = {id(picture): position for position, picture in enumerate(history.pictures)}
    for (first, before), (second, after) in zip(pairs, pairs[1:]):
        picture_count = positions[id(after)] - positions[id(before)]
        if second <= first:
            yield after.arrival_time, f"P2: frame {second} follows frame {first}"
        elif picture_count > second - first and not any(
                outage.start_time < after.arrival_time and before.arrival_time < outage.end_time
                for outage in history.outages):
            yield after.arrival_time, f"P2: {picture_count} pictures lead from frame {first} to {second}"


def list_required_frames(history):
    """Return the numbers of the frames that must reach the viewer."""
    recovery_seconds = HIDDEN_FRAME_COUNT / history.frame_rate
    # A frame is in flight for a while, so one that was sent before an outage can be lost to it.
    return [number for number, time in history.send_times.items()
            if not find_interval(history.outages, time, 0.5 + 1 / history.frame_rate, recovery_seconds)]


def list_lost_frames(history, pictures_by_number, required_numbers):
    """Return a time and a cause for each required frame that is black or missing, or hides the creator."""
    losses = []
    for number in required_numbers:
        picture, time = pictures_by_number.get(number), history.send_times[number]
        is_creator_expected = (number % (SWAP_SECONDS * history.frame_rate) >= HIDDEN_FRAME_COUNT and
                               not find_interval(history.deleted_face, time, 2, 2))
        if not picture or (is_creator_expected and not picture.shows_creator):
            fault = find_interval(history.faults, time, 0.2, 0.5)
            outcome = "hidden" if picture else "blank"
            losses.append((time, f"{outcome}, {fault.name if fault else 'no fault'}"))
    return losses


def measure_sound_offsets(history, pairs):
    """Return a time and the seconds by which the sound is late, for each picture that has sound."""
    sounds = sorted((sound for sound in history.sounds if sound.is_complete), key=lambda sound: sound.seconds)
    sound_seconds = [sound.seconds for sound in sounds]
    offsets = []
    for (_, picture), (_, successor) in zip(pairs, pairs[1:]):
        position = bisect.bisect(sound_seconds, picture.seconds)
        end_seconds = min(picture.seconds + 0.025, successor.seconds)
        if position < len(sounds) and (sound := sounds[position]).seconds < end_seconds:
            offsets.append((picture.arrival_time, wrap_seconds(
                picture.index / history.frame_rate - picture.seconds + sound.seconds - sound.clip_seconds)))
    return offsets


def measure_recoveries(history, pairs):
    """Return a time and the seconds from the phone's connection to its first picture, for each restart."""
    recoveries = []
    for restart in history.restarts:
        arrival_time = next((picture.arrival_time for number, picture in pairs
                             if history.send_times.get(number, 0) > restart), math.inf)
        # A connection that began just before the restart may still have succeeded.
        earlier_times = [time for time in history.connection_times if time < arrival_time]
        connection_time = next((time for time in earlier_times if time > restart), earlier_times[-1])
        recoveries.append((restart, arrival_time - connection_time))
    return recoveries


def compute_percentiles(seconds, percentages):
    return [round(1000 * value) for value in numpy.percentile(seconds, percentages)] if seconds else []


def judge_playback(history):
    """Judges only the sound's offset, for a viewer that aligns the tracks by RTCP after some seconds."""
    starts = [interval for interval in history.outages + history.faults
              if interval.name in ("start", "end", *ENCODER_FAULTS)]
    pairs = [(number, picture) for number, picture in identify_pictures(history)
             if not find_interval(starts, picture.arrival_time, 0, PLAYBACK_SETTLING_SECONDS)]
    windows = collections.defaultdict(list)
    for time, offset in measure_sound_offsets(history, pairs):
        windows[(time - history.start_time) // 2 * 2].append(offset)
    offsets = {seconds: numpy.median(window) for seconds, window in windows.items()}
    violations = [f"{seconds:.2f} s: sound: {1000 * offset:.0f} ms after its picture"
                  for seconds, offset in offsets.items() if abs(offset) > MAX_SOUND_OFFSET_SECONDS]
    delays = [picture.arrival_time - history.send_times[number] for number, picture in pairs]
    return Verdict(violations if offsets else ["coverage: the viewer has no picture with sound"], {
        "recoveries in s": [round(seconds, 2)
                            for _, seconds in measure_recoveries(history, identify_pictures(history))],
        "pictures": len(pairs), "delay in ms (p50, p99, max)": compute_percentiles(delays, [50, 99, 100]),
        "sound offset in ms (min, p50, max)": compute_percentiles(list(offsets.values()), [0, 50, 100])})


def judge_history(history):
    pairs = identify_pictures(history)
    violations = [*check_privacy(history, pairs), *check_order(history, pairs)]
    pictures_by_number, required_numbers = dict(pairs), list_required_frames(history)
    losses = list_lost_frames(history, pictures_by_number, required_numbers)
    if len(losses) > MAX_LOST_FRACTION * len(required_numbers):
        violations += [(time, f"lost frame: {cause}") for time, cause in losses]
    offsets = measure_sound_offsets(history, pairs)
    violations += [(time, f"sound: {1000 * offset:.0f} ms after its picture") for time, offset in offsets
                   if abs(offset) > MAX_SOUND_OFFSET_SECONDS]
    recoveries = measure_recoveries(history, pairs)
    violations += [(time, f"recovery: the first picture came {seconds:.1f} s after the phone's connection")
                   for time, seconds in recoveries if seconds > MAX_RECOVERY_SECONDS]
    if len(offsets) < len(pairs) / 2 or not any(picture.shows_creator for _, picture in pairs):
        violations.append((history.start_time, "coverage: the viewer lacks the creator or the sound"))
    delays = [pictures_by_number[number].arrival_time - history.send_times[number]
              for number in required_numbers if number in pictures_by_number]
    return Verdict([f"{time - history.start_time:.2f} s: {text}" for time, text in sorted(violations)], {
        "pictures": len(history.pictures), "required frames": len(required_numbers),
        "lost frames": dict(collections.Counter(cause for _, cause in losses)),
        "delay in ms (p50, p99, max)": compute_percentiles(delays, [50, 99, 100]),
        "sound offset in ms (min, p50, max)": compute_percentiles([*dict(offsets).values()], [0, 50, 100]),
        "recoveries in s": [round(seconds, 2) for _, seconds in recoveries]})
