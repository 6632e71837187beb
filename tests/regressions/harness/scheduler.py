"""Runs cases concurrently, each on cores that no other case uses."""

import concurrent.futures
import os
import subprocess
import sys
import threading
import time
from dataclasses import dataclass
from pathlib import Path

from .variant import Variant


@dataclass(frozen=True)
class Job:
    path: Path
    variant: Variant

    @property
    def name(self):
        return self.path.stem + self.variant.options.replace(" ", "")

    @property
    def timeout(self):
        return 120 + 3 * self.variant.seconds


@dataclass
class JobResult:
    exit_code: int | None  # None after the timeout.
    output: str
    seconds: float


class Scheduler:
    """`results` has a Future of the JobResult of each job. A job gets at most all cores of this process."""

    def __init__(self, jobs, log_directory):
        self.log_directory = log_directory
        self.free_cores = sorted(os.sched_getaffinity(0))
        self.core_count = len(self.free_cores)
        self.results = {job: concurrent.futures.Future() for job in jobs}
        self.condition, self.is_stopping, self.processes = threading.Condition(), False, []
        self.dispatcher = threading.Thread(target=self.dispatch_jobs)

    def __enter__(self):
        self.dispatcher.start()
        return self

    def __exit__(self, *_):
        with self.condition:
            self.is_stopping = True
            self.condition.notify()
            for process in self.processes:
                process.terminate()
        self.dispatcher.join()

    def dispatch_jobs(self):
        # The most core-seconds first. No job overtakes another, so that one with many cores cannot starve.
        jobs = sorted(self.results, key=lambda job: -job.variant.seconds * job.variant.core_count)
        with concurrent.futures.ThreadPoolExecutor(self.core_count) as executor, self.condition:
            for job in jobs:
                count = min(job.variant.core_count, self.core_count)
                self.condition.wait_for(lambda: self.is_stopping or len(self.free_cores) >= count)
                if self.is_stopping:
                    return
                cores, self.free_cores = self.free_cores[:count], self.free_cores[count:]
                executor.submit(self.complete_job, job, cores)

    def complete_job(self, job, cores):
        try:
            self.results[job].set_result(self.run_job(job, cores))
        except Exception as error:
            self.results[job].set_exception(error)
        with self.condition:
            self.free_cores = sorted(self.free_cores + cores)
            self.condition.notify()

    def run_job(self, job, cores):
        log_path, start_time = self.log_directory / f"{job.name}.log", time.monotonic()
        command = ["setpriv", "--pdeathsig", "TERM", "taskset", "--cpu-list", ",".join(map(str, cores))]
        command += [sys.executable, job.path, *job.variant.options.split()]
        with self.condition, log_path.open("ab") as log:
            if self.is_stopping:
                raise concurrent.futures.CancelledError
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
            self.processes.append(process)
        try:
            exit_code = process.wait(job.timeout)
        except subprocess.TimeoutExpired:
            exit_code = None
            process.terminate()  # run_main() then kills every descendant.
            process.wait(60)
        return JobResult(exit_code, log_path.read_text(errors="replace"), time.monotonic() - start_time)
