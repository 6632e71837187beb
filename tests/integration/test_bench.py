"""`privacy-relay bench` on real processes, on one host and on several."""
import json
import os
import subprocess
import sys

import pytest

from cluster import BINARY, SOURCE_DIRECTORY, start_child

SMALL_SCENARIO = """
duration_s = {duration_seconds}
warmup_s = 1
[cluster]
relays = 3
workers = 6
failure_domains = 3
[worker]
service_median_ms = 5
[registry]
creators = 20
writes_per_s = 10
delete_fraction = 0.3
zipf = 1.0
[[streams]]
count = 6
fps = 20
mean_frame_bytes = 2000
max_strangers = 3
subscribers = 3
"""

# at_s, duration_s, target, select, action, further keys
EVENTS = [
    (1, 1, "store", "leader", "restart_old_disk", ""),
    (1.5, 2, "worker", "busiest", "fault", 'mode = "echo"'),
    (2, 1, "relay", "busiest", "kill", ""),
    (4, 1, "controller", "leader", "pause", ""),
    (5, 1, "worker", "same_domain", "drain", ""),
    (7, 1, "relay", "random", "partition", ""),
    (9, 0.5, "store", "random", "restart_empty_disk", ""),
]


def write_scenario(directory, duration_seconds, extra_text):
    path = directory / "scenario.toml"
    path.write_text(SMALL_SCENARIO.format(duration_seconds=duration_seconds) + extra_text)
    return path


def run_bench(directory, *arguments):
    return subprocess.run(
        [BINARY, "bench", *arguments], capture_output=True, text=True, timeout=240, check=False,
        cwd=directory, env={**os.environ, "TMPDIR": str(directory)})


def read_report(directory):
    return json.loads((directory / "report.json").read_text())


def run_on_two_hosts(directory, scenario, *arguments):
    """Return the merged report."""
    # The whole of 127.0.0.0/8 is loopback, so addresses from the process ID keep concurrent tests apart.
    hosts = ",".join(f"127.{index + 1}.{os.getpid() // 256 % 256}.{os.getpid() % 256}" for index in range(2))
    shared_arguments = [scenario, "--hosts", hosts, "--key-directory", "keys", *arguments]
    assert run_bench(directory, *shared_arguments, "--generate-keys").returncode == 0

    processes = [
        start_child(
            [BINARY, "bench", *shared_arguments, "--host-index", str(index), "--report", f"{index}.json"],
            cwd=directory)
        for index in range(2)]
    try:
        assert [process.wait(timeout=240) for process in processes] == [0, 0]
    finally:
        for process in processes:
            process.kill()

    result = run_bench(directory, scenario, "--report", "report.json", "--merge", "0.json", "1.json")
    assert result.returncode == 0, result.stdout + result.stderr
    return read_report(directory)


def test_smoke_scenario_passes_and_can_be_plotted(tmp_path):
    result = run_bench(tmp_path, SOURCE_DIRECTORY / "scenarios/smoke.toml", "--report", "report.json")
    assert result.returncode == 0, result.stdout + result.stderr
    report = read_report(tmp_path)
    assert report["published_frames"] == pytest.approx(20 * 30 * 8, rel=0.02)
    assert report["dispatches_per_frame"] == pytest.approx(1, abs=0.1)
    assert report["roles"]["relay"]["counters"]["canaries_total{outcome=wrong}"] > 0
    assert [path.name for path in tmp_path.iterdir()] == ["report.json"]

    script = SOURCE_DIRECTORY / "scripts/plot_report.py"
    subprocess.run([sys.executable, script, "report.json", "timeline.svg"], cwd=tmp_path, check=True)
    assert "echo: 1 worker" in (tmp_path / "timeline.svg").read_text()
    script = SOURCE_DIRECTORY / "scripts/compare_reports.py"
    subprocess.run([sys.executable, script, "report.json", "--output", "roles.svg"], cwd=tmp_path, check=True)
    assert "CPU per frame" in (tmp_path / "roles.svg").read_text()


def test_streams_on_shared_connections_outlast_their_relay(tmp_path):
    scenario = write_scenario(tmp_path, 5, """
keyframe_interval = 10
keyframe_ratio = 8.0
[[events]]
at_s = 2
target = "relay"
count = 1
select = "busiest"
action = "kill"
[expect]
min_admitted_streams = 6
max_blank_ppm = 500000
""")
    result = run_bench(tmp_path, scenario, "--share-relay-connections", "--report", "report.json")
    assert result.returncode == 0, result.stdout + result.stderr
    assert read_report(tmp_path)["roles"]["relay"]["counters"]["moved_streams_total"] > 0


def test_missed_limit_fails_the_run_and_keeps_the_logs(tmp_path):
    scenario = write_scenario(tmp_path, 3, """
[[events]]
at_s = 0
target = "worker"
fraction = 1.0
action = "fault"
mode = "echo"
[expect]
max_blank_ppm = 1000
""")
    result = run_bench(tmp_path, scenario, "--report", "report.json")
    assert result.returncode == 1
    assert "failure: blank_ppm is 1000000, expected at most 1000" in result.stdout
    assert read_report(tmp_path)["wrong_frames"] == 0
    assert list(tmp_path.glob("privacy-relay-bench-*/logs/relay-0.log"))


def test_dispatch_limit_requires_worker_counters(tmp_path):
    scenario = write_scenario(tmp_path, 3, "[expect]\nmax_dispatches_per_frame = 2\n")
    result = run_bench(tmp_path, scenario, "--skip-worker-counters")
    assert result.returncode == 1
    assert "max_dispatches_per_frame cannot be checked" in result.stderr


def test_unknown_key_is_named(tmp_path):
    result = run_bench(tmp_path, write_scenario(tmp_path, 3, "frame_rate = 30\n"))
    assert result.returncode == 1
    assert 'unknown key "streams[0].frame_rate"' in result.stderr


def test_two_hosts_share_every_kind_of_event_and_their_reports_merge(tmp_path):
    scenario = write_scenario(tmp_path, 12, "".join(
        f'[[events]]\nat_s = {start}\nduration_s = {length}\ntarget = "{target}"\ncount = 1\n'
        f'select = "{selection}"\naction = "{action}"\n{keys}\n'
        for start, length, target, selection, action, keys in EVENTS))
    report = run_on_two_hosts(tmp_path, scenario)
    assert report["admitted_streams"] == 6
    assert [len(event["nodes"]) for event in report["events"]] == [1] * len(EVENTS)
    assert report["streams"]["moved"]["count"] > 0
    assert report["readmission_ms"] > 0
    assert report["read_back_creators"] == 20

    incomplete = run_bench(tmp_path, scenario, "--merge", "0.json")
    assert incomplete.returncode == 1
    assert "has no report" in incomplete.stdout


def test_clients_use_the_relays_of_their_own_host_unless_they_are_remote(tmp_path):
    scenario = write_scenario(tmp_path, 2, "[[streams]]\ncount = 30\nfps = 2\nmean_frame_bytes = 1000\n")
    assert run_on_two_hosts(tmp_path, scenario)["local_client_fraction"] == 1
    assert run_on_two_hosts(tmp_path, scenario, "--remote-clients")["local_client_fraction"] < 0.9


def test_periodic_pauses_delay_frames_and_a_relays_workers_can_be_selected(tmp_path):
    scenario = write_scenario(tmp_path, 4, """
[[events]]
at_s = 1
target = "relay"
fraction = 1.0
action = "pause"
period_s = 0.3
duty = 0.3
[[events]]
at_s = 2
target = "worker"
count = 2
select = "same_relay"
action = "fault"
mode = "echo"
""")
    result = run_bench(tmp_path, scenario, "--report", "report.json")
    assert result.returncode == 0, result.stdout + result.stderr
    report = read_report(tmp_path)
    assert report["p99_delay_ms"] > 70
    assert [len(event["nodes"]) for event in report["events"]] == [3, 2]


def test_aborted_run_reports_its_cause(tmp_path):
    result = run_bench(tmp_path, write_scenario(tmp_path, 5, ""), "--report", "report.json",
                       "--start-time", "1")
    assert result.returncode == 1
    report = read_report(tmp_path)
    assert not report["passed"] and "after the start time" in report["abort_cause"]
