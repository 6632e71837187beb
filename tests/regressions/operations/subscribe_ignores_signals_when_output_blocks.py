"""`subscribe` ignores SIGTERM and SIGINT for as long as its output blocks.

Case 1: standard output is a pipe whose reader has stopped reading, such as a paused player.
Case 2: --output is a FIFO that no reader has opened yet.
Each process gets SIGTERM and then SIGINT, and must exit within 10 s. --control reads both outputs.
"""

import os
import signal
import subprocess
import threading
import time

from harness.case import run_main
from harness.client_processes import start_command, start_publisher
from harness.cluster import create_cluster
from harness.environment import IS_CONTROL
from harness.operations import wait_for_admission
from harness.outcome import require_condition
from harness.processes import wait_for_exit
from harness.variant import Variant

VARIANTS = [Variant(seconds=16)]


def main():
    with create_cluster() as cluster:
        wait_for_admission(cluster)
        publisher = start_publisher(cluster, 1, "--frames", 1800)
        fifo_path = cluster.directory / "fifo"
        os.mkfifo(fifo_path)
        subscribers = {
            "full pipe": start_command(cluster, "subscribe", "--creator", 1, stdout=subprocess.PIPE),
            "FIFO without a reader": start_command(
                cluster, "subscribe", "--creator", 1, "--output", fifo_path
            ),
        }
        if IS_CONTROL:
            for read_output in (subscribers["full pipe"].stdout.raw.readall, fifo_path.read_bytes):
                threading.Thread(target=read_output, daemon=True).start()
        time.sleep(2)
        require_condition(
            all(process.poll() is None for process in subscribers.values()),
            "a subscriber exited before the signals",
        )
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            for process in subscribers.values():
                process.send_signal(signal_number)
            time.sleep(1)
        exit_codes = {name: wait_for_exit(process, 10)[0] for name, process in subscribers.items()}
        wait_for_exit(publisher, 0)
        print("exit codes (None: still running):", exit_codes)
        return None in exit_codes.values()


if __name__ == "__main__":
    run_main(main)
