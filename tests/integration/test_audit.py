"""`privacy-relay audit` for a whole cluster."""
import contextlib
import json
import os
import shutil
import signal
import sqlite3
import time
from datetime import datetime, timezone

import pytest

from cluster import wait_until
from controller_support import list_admin_records, start_admitted_publisher


def watch_frames(cluster, frame_count):
    """Return the stream's next outputs, and a time in their middle."""
    result = cluster.run_command("subscribe", "--creator", 1, "--format", "json", "--frames", frame_count)
    middle_time = datetime.fromtimestamp(time.time() - frame_count / 60, timezone.utc).isoformat()
    return [json.loads(line) for line in result.stdout.splitlines()], middle_time


def run_audit(cluster, middle_time, expected_exit_code=0):
    def run_query():
        result = cluster.run_command("audit", "--creator", 1, "--time", middle_time, "--window-ms", 300,
                                     check=False)
        return result.returncode == expected_exit_code and result
    result = wait_until(run_query, description=f"exit code {expected_exit_code} of audit")
    return [json.loads(line) for line in result.stdout.splitlines()], result.stderr


def get_archive_path(cluster, relay_name):
    return cluster.directory / "data/audit" / f"{relay_name}.sqlite"


def execute_sql(path, statement):
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        return connection.execute(statement).fetchall()


def start_stream(cluster):
    """Return the stream's primary relay, once the other relay receives its copies."""
    start_admitted_publisher(cluster, 1)
    primary = cluster.get_node(list_admin_records(cluster, "streams")[0]["primary"])
    other = next(relay for relay in cluster.relays if relay is not primary)
    wait_until(lambda: execute_sql(get_archive_path(cluster, other.name), "SELECT 1 FROM blocks"))
    return primary


@pytest.mark.sanitized
def test_cluster_answers_by_default_after_the_relay_and_its_disk_are_gone(start_cluster):
    cluster = start_cluster(settings='verifier = "witness"')
    primary = start_stream(cluster)
    outputs, middle_time = watch_frames(cluster, 60)
    primary.kill()
    for path in cluster.directory.glob(f"data/audit/{primary.name}.*"):
        path.unlink()

    records, verdict = run_audit(cluster, middle_time)
    assert "every frame was verified or black" in verdict and f'"{primary.name}" did not answer' in verdict
    outputs = {output["sequence"]: output for output in outputs}
    verified_records = [record for record in records if record["outcome"] == "verified"]
    assert len(verified_records) > 5
    for record in records:
        output = outputs[record["sequence"]]
        del output["timestamp_microseconds"]
        assert output.items() <= record.items()
        assert (record["relay"], record["integrity"]) == (f"{primary.name}.0", "sealed")
    domains = {worker.name: worker.failure_domain for worker in cluster.workers}
    for record in verified_records:
        assert len({domains[name] for name in [record["worker"], *record["confirming_workers"]]}) == 2
        assert record["verifier"] == "witness" and int(record["transform_version"]) > 0
        assert bool(record["regions"]) == (record["input_hash"] != record["output_hash"])
    assert any(record["regions"] for record in verified_records)


@pytest.mark.sanitized
@pytest.mark.parametrize("is_simultaneous", [False, True])
def test_period_stays_confirmed_after_a_scale_in_of_every_relay_that_held_it(start_cluster, is_simultaneous):
    cluster = start_cluster(relays=4, controllers=1)
    publisher = start_admitted_publisher(cluster, 1)
    _, middle_time = watch_frames(cluster, 60)
    records, _ = run_audit(cluster, middle_time)
    publisher.kill()
    remaining_relay = next(relay for relay in cluster.relays if not execute_sql(
        get_archive_path(cluster, relay.name), "SELECT 1 FROM blocks"))
    removed_relays = [relay for relay in cluster.relays if relay is not remaining_relay]
    for relay in removed_relays if is_simultaneous else []:
        relay.send_signal(signal.SIGTERM)
    for relay in removed_relays:
        assert (relay.wait_for_exit() if is_simultaneous else relay.drain()) == 0
        for path in cluster.directory.glob(f"data/audit/**/{relay.name}.*"):
            path.unlink()
    assert run_audit(cluster, middle_time)[0] == records

    # A restart hands nothing over, and keeps what the relay has adopted.
    remaining_relay.send_signal(signal.SIGINT)
    assert remaining_relay.wait_for_exit() == 0
    assert "audit records" not in remaining_relay.log_path.read_text()
    remaining_relay.start()
    remaining_relay.wait_until_ready()
    assert run_audit(cluster, middle_time)[0] == records
    assert remaining_relay.drain() == 0
    assert "no relay has taken over its audit records" in remaining_relay.log_path.read_text()


def test_adopted_records_survive_the_loss_of_one_holder_with_its_disk(start_cluster):
    cluster = start_cluster(relays=4, controllers=1)
    publisher = start_admitted_publisher(cluster, 1)
    _, middle_time = watch_frames(cluster, 60)
    records, _ = run_audit(cluster, middle_time)
    publisher.kill()
    relays = sorted(cluster.relays, key=lambda relay: len(execute_sql(
        get_archive_path(cluster, relay.name), "SELECT 1 FROM blocks")))
    remaining_relays, removed_relays = relays[:2], relays[2:]
    for relay in removed_relays:
        assert relay.drain() == 0
        for path in cluster.directory.glob(f"data/audit/**/{relay.name}.*"):
            path.unlink()
    for relay in remaining_relays:
        relay.kill()
        assert run_audit(cluster, middle_time)[0] == records
        relay.start()
        relay.wait_until_ready()


def test_period_with_hedged_frames_is_confirmed(cluster):
    primary = start_stream(cluster)
    watch_frames(cluster, 30)
    primary.pause()
    time.sleep(0.15)
    middle_time = datetime.now(timezone.utc).isoformat()
    primary.resume()
    records, verdict = run_audit(cluster, middle_time)
    assert "every frame was verified or black" in verdict
    hedged_records = [record for record in records if record.get("is_hedged")]
    assert any(record["outcome"] == "verified" for record in hedged_records)
    assert all(record["relay"] != f"{primary.name}.0" for record in hedged_records)


def test_edit_of_a_relays_file_is_reported_and_the_copy_answers(cluster, tmp_path):
    def is_copy_complete():
        snapshot_path = tmp_path / f"{other.name}.sqlite"
        snapshot_path.unlink(missing_ok=True)
        execute_sql(get_archive_path(cluster, other.name), f"VACUUM INTO '{snapshot_path}'")
        result = cluster.run_command("audit", "--creator", 1, "--directory", tmp_path, check=False)
        copied_records = [json.loads(line) for line in result.stdout.splitlines()]
        return all(record in copied_records for record in records)

    primary = start_stream(cluster)
    other = next(relay for relay in cluster.relays if relay is not primary)
    _, middle_time = watch_frames(cluster, 30)
    records, _ = run_audit(cluster, middle_time)
    wait_until(is_copy_complete)
    execute_sql(get_archive_path(cluster, primary.name), "UPDATE blocks SET records = x''")
    later_records, verdict = run_audit(cluster, middle_time, expected_exit_code=2)
    assert later_records == records
    assert "not confirmed" in verdict and f'in relay "{primary.name}" does not match' in verdict


def test_records_that_cannot_be_written_are_counted_and_the_copy_answers(cluster):
    primary = start_stream(cluster)
    assert primary.get_metric("audit_dropped_records_total") == 0
    execute_sql(get_archive_path(cluster, primary.name),
                "CREATE TRIGGER fail_write BEFORE INSERT ON blocks BEGIN SELECT RAISE(ABORT, 'full'); END")
    wait_until(lambda: primary.get_metric("audit_dropped_records_total") > 0)
    written_count = primary.get_metric("audit_records_total")
    _, middle_time = watch_frames(cluster, 60)
    assert run_audit(cluster, middle_time)[0]
    assert primary.get_metric("audit_dropped_records_total") >= 60
    assert primary.get_metric("audit_records_total") == written_count


def test_period_whose_holders_are_down_is_not_confirmed(cluster):
    start_stream(cluster)
    _, middle_time = watch_frames(cluster, 30)
    for relay in cluster.relays:
        relay.kill()
    assert "do not span the period" in run_audit(cluster, middle_time, expected_exit_code=2)[1]


def test_copies_return_to_the_other_failure_domain(start_cluster):
    cluster = start_cluster(relays=4, controllers=1)
    start_admitted_publisher(cluster, 1)
    primary = cluster.get_node(list_admin_records(cluster, "streams")[0]["primary"])
    remote_relays = [relay for relay in cluster.relays if relay.failure_domain != primary.failure_domain]

    def wait_for_new_copy(relays):
        statement = f"SELECT 1 FROM blocks WHERE first_time > {time.time_ns()}"
        wait_until(lambda: any(execute_sql(get_archive_path(cluster, relay.name), statement)
                               for relay in relays))
    wait_for_new_copy(remote_relays)
    for relay in remote_relays:
        relay.kill()
    wait_for_new_copy(set(cluster.relays) - {primary, *remote_relays})
    for relay in remote_relays:
        relay.start()
    wait_for_new_copy(remote_relays)


def test_directory_query_reads_the_write_ahead_log_and_modifies_nothing(cluster, tmp_path):
    primary = start_stream(cluster)
    primary.kill()
    directory = tmp_path / "copy ?#%41"
    directory.mkdir()
    for path in cluster.directory.glob(f"data/audit/{primary.name}.*"):
        shutil.copy(path, directory)

    def read_records():
        original_files = {path: path.read_bytes() for path in directory.iterdir()}
        output = cluster.run_command("audit", "--creator", 1, "--directory", directory).stdout
        assert {path: path.read_bytes() for path in directory.iterdir()} == original_files
        return output
    expected = read_records()
    (directory / f"{primary.name}.sqlite-shm").unlink()
    assert read_records() == expected
    execute_sql(directory / f"{primary.name}.sqlite", "PRAGMA wal_checkpoint")
    assert read_records() == expected


def test_relay_starts_with_a_damaged_or_unwritable_file(cluster):
    paths = [get_archive_path(cluster, relay.name) for relay in cluster.relays]
    for relay in cluster.relays:
        relay.drain()
    damaged_content = paths[0].read_bytes()[:20_000]
    paths[0].write_bytes(damaged_content)
    paths[1].unlink()
    paths[1].mkdir()
    for relay in cluster.relays:
        relay.start()
    for relay in cluster.relays:
        relay.wait_until_ready(timeout=20)
        assert relay.get_metric("audit_file_failed") == 1
    assert [path.read_bytes() for path in paths[0].parent.glob("*.damaged-*.sqlite")] == [damaged_content]
    paths[1].rmdir()
    start_admitted_publisher(cluster, 1)
    wait_until(lambda: cluster.relays[1].get_metric("audit_file_failed") == 0)
    wait_until(lambda: all(execute_sql(path, "SELECT 1 FROM blocks") for path in paths))


def test_write_ahead_log_is_synced_and_a_failure_is_logged(cluster):
    primary = start_stream(cluster)
    # SQLite keeps its descriptor. Opening the FIFO succeeds, so only the fdatasync itself can fail.
    path = get_archive_path(cluster, primary.name).with_suffix(".sqlite-wal")
    fifo_path = path.with_suffix(".fifo")
    os.mkfifo(fifo_path)
    with open(fifo_path, "r+b", buffering=0):
        fifo_path.rename(path)
        wait_until(lambda: "fdatasync of the write-ahead log" in primary.log_path.read_text(), timeout=5)
        primary.kill()


def test_only_the_expected_certificates_reach_the_log(shared_cluster):
    relay, controller = shared_cluster.relays[0], shared_cluster.controllers[0]
    for node, path, expected_role in [(relay, "query", "admin"), (relay, "blocks", "relay"),
                                      (relay, "handover", "relay"),
                                      (controller, "relays", "admin"), (controller, "seals", "relay")]:
        for role in (None, "worker", "relay", "admin"):
            response = node.send_request("POST", f"/audit/{path}", b"\xff", role=role)
            assert response.status == (400 if role == expected_role else 403), (path, role)


@pytest.mark.parametrize("arguments, expected", [
    ([], "--time"),
    (["--time", "0", "--window-ms", 10_001], "at most 10000"),
    (["--time", "yesterday"], "neither RFC 3339"),
    (["--time", "2030-01-31T20:15:00Z"], "no record matches"),
])
def test_query_without_an_answer_names_the_cause(shared_cluster, arguments, expected):
    result = shared_cluster.run_command("audit", "--creator", 1, *arguments, check=False)
    assert result.returncode == 1 and expected in result.stderr
