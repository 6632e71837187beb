"""`subscribe --grace` exits with 0 although its output lacks frames.

Case 1: its token expires during the creator's first stream. The creator goes live again within the grace
period. Every request gets UNAUTHORIZED, but the command prints no cause, records nothing of that stream and
exits with 0. Case 2: it is suspended for 9 s, and the relay ends the subscription with SLOW_SUBSCRIBER. The
command joins the same stream again at its next frame, so sequence numbers are missing in the middle, and
exits with 0.
With --case=resume, the token of case 2 expires meanwhile, and the script fails unless every frame arrives.
With --case=skip it is suspended between two streams, and the second is replaced meanwhile.
With --case=election, the leader is also killed before it continues.
With --case=unanswered, no controller runs from the middle of the only stream, and the exit code must be 1.
--control uses a long-lived token and no suspension.
"""

import json
import os
import signal
import time

from harness.case import run_main
from harness.client_processes import read_json_lines, start_command, start_publisher
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL, get_option
from harness.operations import kill_nodes, wait_for_admission
from harness.outcome import require_condition
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [
    Variant(seconds=50),
    Variant("--case=resume", seconds=30),
    Variant("--case=skip", seconds=20),
    Variant("--case=election", seconds=25),
    Variant("--case=unanswered", seconds=25),
]
IS_RESUME_CASE = get_option("case", "") == "resume"


def check_expired_token(cluster):
    output_path = cluster.directory / "expired.json"
    token = cluster.create_token("subscribe", 1, 3600 if IS_CONTROL else 3)
    subscriber = start_command(
        cluster, "subscribe", "--creator", 1, "--token", token, "--grace", 3, "--format", "json",
        "--output", output_path,
    )
    time.sleep(0.3)
    for frame_count in (150, 150):
        wait_for_exit(start_publisher(cluster, 1, "--frames", frame_count), 30)
    exit_code, messages = wait_for_exit(subscriber, 15)
    frames = read_json_lines(output_path)
    stream_count = len({frame["stream_id"] for frame in frames})
    print(
        f"expired token: exit code {exit_code}, {len(frames)} of 300 frames, {stream_count} of 2 streams: "
        f"{json.dumps(messages)}"
    )
    require_condition(frames and exit_code in (0, 1), "the subscriber received nothing, hung or crashed")
    return exit_code == 0 and stream_count < 2


def check_suspended_subscriber(cluster):
    output_path = cluster.directory / "slow.json"
    token_arguments = ("--token", cluster.create_token("subscribe", 2, 8)) if IS_RESUME_CASE else ()
    subscriber = start_command(
        cluster, "subscribe", "--creator", 2, "--grace", 12, "--format", "json", "--output", output_path,
        *token_arguments,
    )
    time.sleep(0.3)
    publisher = start_publisher(cluster, 2, "--frames", 390, "--columns", 32, "--rows", 18)
    time.sleep(1)
    if not IS_CONTROL:
        subscriber.send_signal(signal.SIGSTOP)
        time.sleep(9)
        subscriber.send_signal(signal.SIGCONT)
    wait_for_exit(publisher, 30)
    exit_code, messages = wait_for_exit(subscriber, 25)
    sequences = [frame["sequence"] for frame in read_json_lines(output_path)]
    gaps = [pair for pair in zip(sequences, sequences[1:]) if pair[1] != pair[0] + 1]
    print(
        f"paused subscriber: exit code {exit_code}, {len(sequences)} of 390 frames, gaps {gaps}: "
        f"{json.dumps(messages)}"
    )
    require_condition(sequences and exit_code in (0, 1), "the subscriber received nothing, hung or crashed")
    if IS_RESUME_CASE:
        require_condition(IS_CONTROL or "SLOW_SUBSCRIBER" in messages, "the subscription was not ended")
        return sequences[-1] != 389 or bool(gaps)
    return exit_code == 0 and bool(gaps)


def check_skipped_stream(cluster):
    output_path = cluster.directory / "skipped.json"
    subscriber = start_command(
        cluster, "subscribe", "--creator", 3, "--grace", 10, "--format", "json", "--output", output_path
    )
    wait_for_exit(start_publisher(cluster, 3, "--frames", 60), 30)
    require_condition(any(b"next stream" in line for line in subscriber.stderr), "subscribe did not wait")
    if not IS_CONTROL:
        subscriber.send_signal(signal.SIGSTOP)
    replaced_publisher = start_publisher(cluster, 3)
    time.sleep(0.5)
    publisher = start_publisher(cluster, 3, "--frames", 60)
    wait_for_exit(replaced_publisher, 30)
    if get_option("case", "") == "election":
        wait_for_exit(publisher, 30)
        cluster.kill_node(cluster.find_leader())
    subscriber.send_signal(signal.SIGCONT)
    wait_for_exit(publisher, 30)
    exit_code, messages = wait_for_exit(subscriber, 25)
    stream_count = len({frame["stream_id"] for frame in read_json_lines(output_path)})
    print(f"skipped stream: exit code {exit_code}, {stream_count} of 3 streams: {json.dumps(messages)}")
    require_condition(stream_count >= 2, "the subscriber did not continue")
    return exit_code != (0 if stream_count == 3 else 1)


def check_unanswered_request(cluster):
    publisher = start_publisher(cluster, 4, "--frames", 210)
    subscriber = start_command(
        cluster, "subscribe", "--creator", 4, "--grace", 3, "--format", "json", "--output", os.devnull
    )
    require_condition(any(b"receiving stream" in line for line in subscriber.stderr), "no subscription")
    if not IS_CONTROL:
        kill_nodes(cluster, cluster.list_nodes("controller"))
    exit_code, messages = wait_for_exit(subscriber, 30)
    publisher.kill()
    print(f"unanswered request: exit code {exit_code}: {json.dumps(messages)}")
    return exit_code != (0 if IS_CONTROL else 1)


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        if get_option("case", "") in ("skip", "election"):
            return check_skipped_stream(cluster)
        if get_option("case", "") == "unanswered":
            return check_unanswered_request(cluster)
        if IS_RESUME_CASE:
            return check_suspended_subscriber(cluster)
        return any([check_expired_token(cluster), check_suspended_subscriber(cluster)])


if __name__ == "__main__":
    run_main(main)
