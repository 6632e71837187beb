"""Certificate replacement and the key and token commands, on a real cluster."""
import json
import os
import re
import shutil
import signal
import ssl
import subprocess

from cluster import BINARY, wait_until
from test_streams import read_records, start_subscriber
from wire_client import Stream


def fetch_certificate(node):
    host, port = node.http_address.rsplit(":", 1)
    return ssl.get_server_certificate((host, int(port)))


def reload_certificates(nodes, expected_result):
    for node in nodes:
        node.send_signal(signal.SIGHUP)
    for node in nodes:
        wait_until(lambda: node.get_metric("certificate_reloads_total", result=expected_result) == 1)


def count_connection_failures(nodes):
    return sum(node.get_metric("connection_failures_total") for node in nodes)


def test_certificates_are_replaced_under_load_and_invalid_ones_are_refused(cluster, tmp_path):
    output_path = tmp_path / "frames.json"
    subscriber = start_subscriber(cluster, 1, "--format", "json", "--output", output_path)
    publisher = cluster.start_command("publish", "--creator", 1, "--synthetic", stderr=subprocess.PIPE)
    wait_until(lambda: len(read_records(output_path)) > 30)
    first_index = len(read_records(output_path))
    failure_count = count_connection_failures(cluster.nodes)

    cluster.run_command("keys", "renew")
    renewed = {node: (cluster.key_directory / f"{node.role}.crt").read_text() for node in cluster.nodes}
    assert all(fetch_certificate(node) != renewed[node] for node in cluster.nodes)
    reload_certificates(cluster.nodes, "accepted")
    assert all(fetch_certificate(node) == renewed[node] for node in cluster.nodes)

    (cluster.key_directory / "controller.crt").write_text("not a certificate")
    (cluster.key_directory / "relay.crt").write_text(renewed[cluster.workers[0]])
    (cluster.key_directory / "worker.key").unlink()
    refusing_nodes = cluster.controllers + cluster.relays + cluster.workers
    reload_certificates(refusing_nodes, "refused")
    assert all(fetch_certificate(node) == renewed[node] for node in cluster.nodes)
    wait_until(lambda: "worker.key: No such file" in cluster.workers[0].log_path.read_text())
    cluster.run_command("publish", "--creator", 2, "--synthetic", "--frames", 10)

    assert count_connection_failures(cluster.nodes) == failure_count
    publisher.terminate()
    assert publisher.wait(20) == 0 and subscriber.wait(20) == 0
    records = read_records(output_path)
    assert [record["sequence"] for record in records] == list(range(len(records)))
    assert {record["outcome"] for record in records[first_index:]} == {"verified"}


def test_exported_keys_limit_the_tokens_that_a_host_can_issue(cluster, tmp_path):
    cluster.run_command("keys", "export", "--role", "relay", "--output-directory", tmp_path / "keys")
    config_path = tmp_path / "relay.toml"
    config_path.write_text(
        'key_directory = "keys"\ncontrollers = [{address = "a:1", http_address = "a:2"}]\n')
    arguments = ["token", "--config", config_path, "--creator", 1, "--action"]
    token = cluster.run_command(*arguments, "publish").stdout.strip()
    assert cluster.controllers[0].send_request("GET", "/v1/faces/1", token=token).status in (401, 403)
    result = cluster.run_command(*arguments, "face", check=False)
    assert result.returncode == 1 and "token-face.secret" in result.stderr


def test_a_revoked_worker_loses_its_connections(cluster, tmp_path):
    worker = cluster.workers[0]
    cluster.run_command("keys", "export", "--role", "worker", "--node", worker.name,
                        "--output-directory", tmp_path / "keys")
    config_path = tmp_path / "worker.toml"
    config_text = cluster.config_path.read_text()
    config_path.write_text(re.sub(r"(?m)^key_directory.*", "key_directory = 'keys'", config_text))
    worker.kill()
    worker.arguments[worker.arguments.index("--config") + 1] = config_path
    worker.start()
    worker.wait_until_ready()
    stream = Stream(cluster, 1)
    connection_count = len(cluster.relays + cluster.controllers)
    stream.publish_until(lambda: worker.get_metric("connections") == connection_count)

    cluster.run_command("keys", "revoke", "--node", worker.name)
    # The Python client loads ca.crt in this way.
    ssl.create_default_context(cadata=(cluster.key_directory / "ca.crt").read_text())
    # Relays go first: they would also drop a worker that the controllers no longer list.
    reload_certificates(cluster.relays, "accepted")
    for relay in cluster.relays:
        wait_until(lambda: f"at {worker.address}: certificate revoked" in relay.log_path.read_text())
    reload_certificates(cluster.controllers, "accepted")
    leader = cluster.find_leader()
    wait_until(lambda: leader.get_json("/v1/status")["worker_count"] == len(cluster.workers) - 1)
    stream.publish_until_verified()
    stream.finish()


def test_workers_with_one_certificate_never_confirm_each_other(start_cluster):
    def list_witness_sets(creator):
        cluster.run_command("publish", "--creator", creator, "--synthetic", "--frames", 90)
        output = cluster.run_command("audit", "--creator", creator, "--directory", cluster.directory).stdout
        return [{record["worker"], *record["confirming_workers"]}
                for record in map(json.loads, output.splitlines()) if record["outcome"] == "verified"]

    cluster = start_cluster(relays=1, workers=3, failure_domains=3, settings='verifier = "witness"')
    # With a third worker, the relay may never select this pair.
    cluster.workers[2].drain()
    wait_until(lambda: cluster.relays[0].get_metric("healthy_workers") == 2)
    assert {"worker-0", "worker-1"} in list_witness_sets(1)
    cluster.workers[2].start()

    worker, relay, directory = cluster.workers[1], cluster.relays[0], cluster.directory / "worker-keys"
    for suffix in (".crt", ".key"):
        shutil.copy(directory / f"worker-0{suffix}", directory / f"worker-1{suffix}")
    reload_certificates([worker], "accepted")
    relay.drain()
    relay.start()
    wait_until(lambda: "belongs to another failure domain than domain-1" in relay.log_path.read_text())
    wait_until(lambda: relay.get_metric("healthy_workers") == 2)
    wait_until(lambda: cluster.run_command("publish", "--creator", 2, "--synthetic", "--frames", 1,
                                           check=False).returncode == 0)
    witness_sets = list_witness_sets(3)
    assert witness_sets and all("worker-2" in names for names in witness_sets)

    worker.kill()
    worker.start()
    assert worker.wait_for_exit() == 1
    assert 'is "domain-1", but the worker\'s certificate is for "domain-0"' in worker.log_path.read_text()


def write_config(directory):
    directory.mkdir()
    (directory / "config.toml").write_text(
        'key_directory = "keys"\n'
        'controllers = [{address = "controller.test:1", http_address = "controller.test:2"}]\n')
    return directory / "config.toml"


def run_keys_command(*arguments, **environment):
    subprocess.run([BINARY, "keys", *arguments], env={**os.environ, **environment}, check=True)


def test_a_flag_wins_over_its_environment_variable(tmp_path):
    selected, other = write_config(tmp_path / "selected"), write_config(tmp_path / "other")
    for config_path in (selected, other):
        run_keys_command("generate", PRIVACY_RELAY_CONFIG=config_path)
    keys = {path: (path.parent / "keys/relay.key").read_text() for path in (selected, other)}
    run_keys_command("renew", "--config", selected, PRIVACY_RELAY_CONFIG=other)
    assert (other.parent / "keys/relay.key").read_text() == keys[other]
    assert (selected.parent / "keys/relay.key").read_text() != keys[selected]


def test_the_token_flag_wins_over_its_environment_variable(shared_cluster, monkeypatch):
    token = shared_cluster.issue_token("face", 1)
    monkeypatch.setenv("PRIVACY_RELAY_TOKEN", "invalid")
    shared_cluster.run_command("face", "register", "--creator", 1, "--token", token, "-", input="f" * 16)
    assert shared_cluster.run_command("face", "get", "--creator", 1, check=False).returncode == 1


def test_a_certificate_names_only_the_hosts_of_its_role(tmp_path):
    config_path = write_config(tmp_path / "cluster")
    run_keys_command("generate", "--config", config_path, "--host", "pool.test",
                     "--host", "controller=api.test")

    def list_names(role):
        pem = (config_path.parent / f"keys/{role}.crt").read_text()
        return set(re.findall(rb"[a-z]+\.test", ssl.PEM_cert_to_DER_cert(pem)))
    assert list_names("controller") == {b"controller.test", b"api.test"}
    assert list_names("worker") == list_names("relay") == {b"pool.test"}
    assert list_names("admin") == set()
