"""`audit` confirms no period with an unrecorded visible frame, and every period without a fault.

Creators start, end, replace and abandon streams while nodes are killed, paused, partitioned and drained, and
relays lose or fill their disks. `audit` runs during the faults, while the last failed nodes are still down,
and after their recovery. A frame was emitted between its publication and its receipt. If confirmed periods
cover that interval, they must have a record with the frame's output hash.

Options: [--seed=N] [--seconds=N]
The seed selects the operations and their durations, but not the order of concurrent events.
--control: only drains and graceful restarts, so `audit` must confirm every period that has a frame.
"""

import collections
import contextlib
import json
import random
import sched
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.case import run_main
from harness.clock import format_wall_time, get_time
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL, get_option
from harness.faces import create_identity
from harness.frames import create_frame
from harness.namespaces import set_packet_filter
from harness.operations import kill_nodes, run_checked, start_nodes, wait_for_admission
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=45, core_count=2), Variant("--control", seconds=40, core_count=2)]
SEED = get_option("seed", 7)
LOAD_SECONDS = get_option("seconds", 22)
CREATORS = range(1, 7)
FRAMES_PER_SECOND = 30
SEAL_SECONDS = 3  # A relay requests seals every 2 s.
EXIT_TIMEOUT_SECONDS = 10

VisibleFrame = collections.namedtuple("VisibleFrame", "key publish_time receive_time")
Answer = collections.namedtuple("Answer", "subject first_time last_time exit_code keys verdict")


def get_frame_key(line):
    return line["stream_id"], line["sequence"], line.get("output_hash")


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


class Stream:
    """One `publish` process and its `subscribe` process. `inputs` and `outputs` hold (time, frame)."""

    def __init__(self, cluster, creator, seconds, is_abandoned):
        self.cluster, self.creator, self.seconds, self.is_abandoned = cluster, creator, seconds, is_abandoned
        self.inputs, self.outputs, self.progress_lines = [], [], []
        self.stream_id = self.subscriber = None
        self.start_time, self.exit_time = get_time(), float("inf")
        self.opened, self.stop_requested = threading.Event(), threading.Event()
        # With twice the actual rate, `publish` delays no frame.
        command = ["publish", "--creator", creator, "--input", "-", "--fps", 2 * FRAMES_PER_SECOND]
        self.publisher = subprocess.Popen(
            cluster.create_command(*command), stdin=subprocess.PIPE, stderr=subprocess.PIPE
        )
        self.writer = start_thread(self.write_frames)
        start_thread(self.read_progress)

    def write_frames(self):
        generator = random.Random(self.start_time)
        identities = [create_identity(self.creator, index) for index in range(3)]
        with contextlib.suppress(BrokenPipeError), self.publisher.stdin as pipe:
            for _ in range(1 + int(self.seconds * FRAMES_PER_SECOND)):
                frame = create_frame(generator, identities, stranger_count=1, column_count=3, row_count=2)
                self.inputs.append((get_time(), frame))
                pipe.write(frame)
                pipe.flush()
                self.opened.wait()
                if self.stop_requested.wait(1 / FRAMES_PER_SECOND):
                    break
            if self.is_abandoned:
                self.publisher.kill()

    def read_progress(self):
        for line in map(bytes.decode, self.publisher.stderr):
            self.progress_lines.append((get_time(), line.strip()))
            if line.startswith("publishing stream"):
                self.stream_id = line.split()[-1]
                command = ["subscribe", "--creator", self.creator, "--from", 0, "--wait", 0]
                self.subscriber = subprocess.Popen(
                    self.cluster.create_command(*command, "--format", "json"),
                    stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                )
                start_thread(self.read_outputs)
                self.opened.set()
        self.exit_time = get_time()
        self.opened.set()

    def read_outputs(self):
        for line in self.subscriber.stdout:
            self.outputs.append((get_time(), json.loads(line)))


def run_creator(cluster, creator, streams, end_time):
    generator = random.Random(f"{SEED} creator {creator}")
    while (remaining_seconds := end_time - get_time()) > 0:
        seconds = min(generator.uniform(0.1, generator.choice((0.6, 3, 15))), remaining_seconds)
        ending = generator.choice(("end", "end", "replace", "abandon"))
        stream = Stream(cluster, creator, seconds + (1 if ending == "replace" else 0), ending == "abandon")
        streams.append(stream)
        stream.opened.wait(remaining_seconds)
        stream.writer.join(seconds if ending == "replace" else 2 * seconds)
        time.sleep(generator.uniform(0.1, 0.7))


class FaultInjector:
    """Injects overlapping faults. It must run on the main thread, because a node exits with its parent."""

    def __init__(self, cluster, streams, max_fault_seconds=6):
        self.cluster, self.streams, self.max_fault_seconds = cluster, streams, max_fault_seconds
        self.generator, self.recoveries = random.Random(f"{SEED} faults"), sched.scheduler(get_time)
        self.faults, self.blocked_pairs, self.log = {}, {}, []  # The dictionaries are keyed by node name.

    def select_nodes(self):
        role = self.generator.choice(["relay"] * 7 + ["controller", "controller", "store", "worker"])
        names = self.generator.sample(self.cluster.list_nodes(role), self.generator.choice((1, 1, 1, 2, 3)))
        return role, [name for name in names if name not in self.faults]

    def inject_fault(self):
        role, names = self.select_nodes()
        relay_faults = ["kill", "erase_audit_log", "fill_disk", "block_clients"] if role == "relay" else []
        fault = self.generator.choice(["kill", "pause", "partition", *relay_faults])
        peers = self.generator.choice([list(self.cluster.commands), *map(self.cluster.list_nodes, (
            "controller", "relay", "worker"
        ))])
        seconds = self.generator.uniform(0.2, self.generator.choice((1, self.max_fault_seconds)))
        ending_creator = self.generator.choice(CREATORS)
        self.log.append((get_time(), f"{fault} {names} for {seconds:.1f} s"
                         + (f" from {peers[0]} to {peers[-1]}" if fault == "partition" else "")))
        if fault in ("kill", "erase_audit_log"):
            kill_nodes(self.cluster, names)
        for name in names:
            self.faults[name] = fault
            if fault == "erase_audit_log":
                shutil.rmtree(self.cluster.get_state_path(name) / "audit", ignore_errors=True)
            elif fault == "fill_disk":
                self.cluster.fill_tmpfs(name)
            elif fault == "pause":
                self.cluster.signal_node(name, signal.SIGSTOP)
            elif fault == "partition":
                self.blocked_pairs[name] = create_pairs([name], peers)
            self.recoveries.enter(seconds, 0, self.recover_node, [name])
        for stream in list(self.streams):  # The end of a stream then coincides with the fault.
            if stream.creator == ending_creator:
                stream.stop_requested.set()
        self.update_packet_filters()

    def recover_node(self, name):
        fault = self.faults.pop(name)
        if fault in ("kill", "erase_audit_log"):
            self.cluster.start_node(name)
        elif fault == "fill_disk":
            (self.cluster.get_state_path(name) / "padding").unlink()
        elif fault == "pause":
            self.cluster.signal_node(name, signal.SIGCONT)
        else:
            self.blocked_pairs.pop(name, None)
            self.update_packet_filters()

    def update_packet_filters(self):
        self.cluster.set_blocked_pairs([pair for pairs in self.blocked_pairs.values() for pair in pairs])
        hosts = [self.cluster.hosts[name] for name, fault in self.faults.items() if fault == "block_clients"]
        set_packet_filter("to_clients", "input", [f"ip saddr {host} drop" for host in hosts])
        set_packet_filter("from_clients", "output", [f"ip daddr {host} drop" for host in hosts])

    def run_maintenance(self):
        operation = self.generator.choice(("drain relay", "restart relay", "restart controller"))
        name = self.generator.choice(self.cluster.list_nodes(operation.split()[1]))
        self.log.append((get_time(), f"{operation} {name}"))
        if operation == "drain relay":
            run_checked(self.cluster, "admin", "drain-relay", name)
            time.sleep(self.generator.uniform(0, 1.5))
            run_checked(self.cluster, "admin", "drain-relay", name, "--undo")
        else:
            self.cluster.terminate_nodes([name])
            start_nodes(self.cluster, [name])

    def run_until(self, end_time, max_interval_seconds=2.5):
        while get_time() < end_time:
            self.run_maintenance() if IS_CONTROL else self.inject_fault()
            interval = self.generator.uniform(0, self.generator.choice((0.5, *[max_interval_seconds] * 2)))
            next_time = min(get_time() + interval, end_time)
            while get_time() < next_time:
                self.recoveries.run(blocking=False)
                time.sleep(0.01)

    def recover_nodes(self):
        for name in list(self.faults):
            self.recover_node(name)


def run_audit(cluster, subject, first_time, window_milliseconds):
    window_seconds = window_milliseconds / 1000
    result = cluster.run_command(
        "audit", *subject, "--time", format_wall_time(first_time + window_seconds),
        "--window-ms", window_milliseconds,
    )
    require_condition(result.returncode in (0, 1, 2), f"audit exited with {result.returncode}")
    keys = {get_frame_key(json.loads(line)) for line in result.stdout.splitlines()}
    last_time = first_time + 2 * window_seconds
    return Answer(subject, first_time, last_time, result.returncode, keys, result.stderr.strip())


def run_concurrent_audits(cluster, end_time):
    generator, answers = random.Random(f"{SEED} audits"), []
    while get_time() < end_time:
        subject, first_time = ("--creator", generator.choice(CREATORS)), get_time() - generator.uniform(4, 10)
        answers.append(run_audit(cluster, subject, first_time, generator.choice((100, 500, 1500))))
        time.sleep(0.1)
    return answers


def index_visible_frames(streams):
    """Return the visible frames of each subject of `audit`."""
    streams_by_id, frames = {stream.stream_id: stream for stream in streams}, collections.defaultdict(list)
    for receive_time, line in [output for stream in streams for output in stream.outputs]:
        if line["outcome"] == "verified" and (source := streams_by_id.get(line["stream_id"])):
            frame = VisibleFrame(get_frame_key(line), source.inputs[line["sequence"]][0], receive_time)
            frames["--creator", source.creator].append(frame)
            frames["--stream", source.stream_id].append(frame)
    return frames


def audit_all_periods(cluster, streams, generator):
    """Query consecutive periods of random lengths, which cover every visible frame of every subject."""
    queries = []
    for subject, frames in index_visible_frames(streams).items():
        first_time = min(frame.publish_time for frame in frames) - generator.uniform(0, 0.2)
        while first_time < max(frame.receive_time for frame in frames):
            window_milliseconds = generator.choice((100, 300, 1000, 2500))
            queries.append((subject, first_time, window_milliseconds))
            first_time += (2 * window_milliseconds - 1) / 1000
    with ThreadPoolExecutor(4) as executor:
        return list(executor.map(lambda query: run_audit(cluster, *query), queries))


def merge_confirmed_periods(answers):
    """`answers` must be ordered by subject and time."""
    merged = []
    for answer in answers:
        if answer.exit_code != 0:
            continue
        if merged and merged[-1].subject == answer.subject and answer.first_time <= merged[-1].last_time:
            previous = merged.pop()
            answer = previous._replace(last_time=answer.last_time, keys=previous.keys | answer.keys)
        merged.append(answer._replace(verdict="each consecutive period is confirmed"))
    return merged


def list_frames_in_period(frames, answer):
    return [
        frame for frame in frames[answer.subject]
        if answer.first_time < frame.publish_time and frame.receive_time < answer.last_time
    ]


def list_violations(streams, answers):
    frames, violations = index_visible_frames(streams), []
    for answer in answers:
        missing_keys = [
            frame.key[:2] for frame in list_frames_in_period(frames, answer)
            if answer.exit_code == 0 and frame.key not in answer.keys
        ]
        if missing_keys:
            violations.append((answer, f"{len(missing_keys)} frames have no record: {missing_keys[:3]}"))
    return violations


def list_unconfirmed_periods(streams, answers):
    frames = index_visible_frames(streams)
    return [
        (answer, f"the exit code is {answer.exit_code} without a fault") for answer in answers
        if answer.exit_code == 2 or (answer.exit_code == 1 and list_frames_in_period(frames, answer))
    ]


def mount_relay_disks(cluster):
    for name in cluster.list_nodes("relay"):
        cluster.mount_tmpfs(name, "64m")


def main():
    generator, streams = random.Random(f"{SEED} periods"), []
    with LocalCluster(4, 3, is_routed=True, prepare_directory=mount_relay_disks) as cluster:
        wait_for_admission(cluster)
        start_time, injector = get_time(), FaultInjector(cluster, streams)
        end_time = start_time + LOAD_SECONDS
        with ThreadPoolExecutor(1 + len(CREATORS)) as executor:
            concurrent_audits = executor.submit(run_concurrent_audits, cluster, end_time)
            loads = [executor.submit(run_creator, cluster, index, streams, end_time) for index in CREATORS]
            injector.run_until(end_time)
            # Each query would wait 10 s for a paused or unreachable relay.
            for name, fault in list(injector.faults.items()):
                if fault in ("pause", "block_clients"):
                    injector.recover_node(name)
            outage_answers = [] if IS_CONTROL else audit_all_periods(cluster, list(streams), generator)
            injector.recover_nodes()
        for load in loads:
            load.result()
        deadline = get_time() + EXIT_TIMEOUT_SECONDS
        while get_time() < min(deadline, max(stream.exit_time for stream in streams)):
            time.sleep(0.1)
        time.sleep(SEAL_SECONDS)
        final_answers = audit_all_periods(cluster, streams, generator)
    answers = concurrent_audits.result() + outage_answers + final_answers
    merged_answers = merge_confirmed_periods(outage_answers) + merge_confirmed_periods(final_answers)
    violations = list_violations(streams, answers) or list_violations(streams, merged_answers)
    violations += list_unconfirmed_periods(streams, final_answers) if IS_CONTROL else []
    for fault_time, description in injector.log if violations else []:
        print(f"{fault_time - start_time:.2f} s: {description}")
    for answer, description in violations[:10]:
        period = f"{answer.first_time - start_time:.2f} to {answer.last_time - start_time:.2f} s"
        print(*answer.subject, f"from {period}: {description}\n  {answer.verdict}")
    exit_code_counts = collections.Counter(answer.exit_code for answer in answers)
    frames = index_visible_frames(streams)
    frame_count = sum(len(frames["--creator", creator]) for creator in CREATORS)
    print(
        f"seed {SEED}: {len(injector.log)} operations, {len(streams)} streams, {frame_count} visible frames, "
        f"exit codes {dict(sorted(exit_code_counts.items()))}, {len(violations)} violations"
    )
    require_condition(violations or exit_code_counts[0], "audit confirmed no period")
    return bool(violations)


if __name__ == "__main__":
    run_main(main)
