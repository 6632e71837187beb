"""Erasure, CA replacement, host names, TLS versions and the choice of etcd, on real store members."""
import base64
import contextlib
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import time

import pytest

from cluster import SOURCE_DIRECTORY, wait_until
from store_members import (STORE_ONLY, call_etcd, encode_text, get_status, kill_members, put_value,
                           read_values, replace_disk, wait_for_members, write_value)


@pytest.fixture
def store(start_cluster):
    return start_cluster(**STORE_ONLY)


def restart_members(cluster, *arguments):
    kill_members(cluster.stores)
    for member in cluster.stores:
        member.start(*arguments)
    wait_for_members(cluster)


def read_range(member, prefix):
    request = {"key": encode_text(prefix + "/"), "range_end": encode_text(prefix + "0")}
    response = wait_until(lambda: call_etcd(member, "kv/range", request))
    return [base64.b64decode(entry["value"]) for entry in response.get("kvs", [])]


def open_files(members, values, pattern="**/*"):
    """Open the files that contain one of `values`. A running member may delete a file at any time."""
    files = []
    for path in (path for member in members for path in member.data_directory.glob(pattern)):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            file = path.open("rb")
            content = file.read()
            if any(value in content for value in values):
                files.append(file)
    return files


def is_overwritten(file):
    content = os.pread(file.fileno(), os.fstat(file.fileno()).st_size, 0)
    return content and content == bytes(len(content))


def test_file_that_etcd_deleted_before_a_crash_is_overwritten(store):
    member = store.stores[1]
    write_value(member, "test/key", "a value to erase")
    [database] = wait_until(lambda: open_files([member], [b"a value to erase"], "*/member/snap/db"))
    os.kill(member.pid, signal.SIGSTOP)  # Only the supervisor; etcd runs on.
    wait_until(lambda: call_etcd(member, "maintenance/defragment", {}, timeout=20) is not None)
    member.kill()
    assert not is_overwritten(database)
    member.start()
    member.wait_until_ready()
    assert is_overwritten(database)


def test_erasure_continues_its_padding_after_an_outage(store):
    member, *others = store.stores
    member.kill()
    member.start("--erasure-period", 1)
    member.wait_until_ready()
    database_path = wait_until(lambda: len(paths := list(member.data_directory.glob("*/member/snap/db"))) == 1
                               and paths[0])
    inode, erasure_time = database_path.stat().st_ino, get_status(member)["erasure_time"]
    wait_until(lambda: database_path.stat().st_ino != inode, description="a defragmentation")
    for other in others:
        other.pause()
    pause_time = time.time()
    wait_until(lambda: "deleted values were not erased" in member.log_path.read_text(), 30)
    for other in others:
        other.resume()
    assert wait_until(lambda: (value := get_status(member)["erasure_time"]) != erasure_time and value,
                      120) <= pause_time


def test_database_copy_of_an_interrupted_defragmentation_is_removed(store):
    member, *others = store.stores
    kill_members(store.stores)
    path = next(member.data_directory.glob("*/member/snap")) / "db.tmp.123"
    path.write_bytes(b"deleted face")
    with path.open("rb") as file:
        member.start()
        wait_until(lambda: not path.exists())
        assert file.read() == b""
    for other in others:
        other.start()
    wait_for_members(store)


def test_runbook_commands_work_in_an_exported_key_directory_after_a_revocation(store, tmp_path):
    store.run_command("keys", "export", "--role", "worker", "--node", "w",
                      "--output-directory", tmp_path / "w")
    store.run_command("keys", "revoke", "--node", "w")
    store.run_command("keys", "export", "--role", "store", "--output-directory", tmp_path / "keys")
    runbook = (SOURCE_DIRECTORY / "docs/guides/runbook.md").read_text()
    command = re.search(r"(?m)^(etcdctl .*) defrag$", runbook)[1]
    for action in ("defrag", "alarm disarm"):
        arguments = f"{command} {action}".replace("STORE_CLIENT_ADDRESS", store.stores[0].address).split()
        subprocess.run(arguments, cwd=tmp_path / "keys", env={"PATH": os.environ["PATH"]}, check=True,
                       timeout=60)


def test_deleted_face_is_erased_from_every_file(store):
    member = store.stores[0]
    store.run_command("face", "register", "--creator", 1, "-", input="deleted " * 100)
    ciphertexts = wait_until(lambda: read_range(member, "registry/0/face"))
    ciphertexts += read_range(member, "registry/0/log")
    store.run_command("face", "register", "--creator", 2, "-", input="remaining " * 100)
    store.run_command("face", "delete", "--creator", 1)
    assert len(ciphertexts) == 2
    # A controller does this within 60 s.
    call_etcd(member, "kv/deleterange", {"key": encode_text("registry/0/log/"),
                                         "range_end": encode_text("registry/0/log0")})
    deletion_time = time.time()

    # etcd commits its database file in batches. Without --erasure-period, no erasure can precede the search.
    def open_log_and_database(node):
        files = open_files([node], ciphertexts, "*/member/*/*")
        return {os.path.splitext(file.name)[1] for file in files} == {".wal", ""} and files
    # The descriptors keep the disk blocks readable after the files are deleted.
    old_files = [file for node in store.stores for file in wait_until(lambda: open_log_and_database(node))]
    restart_members(store, "--erasure-period", 1)
    old_files += open_files(store.stores, ciphertexts)

    wait_until(lambda: all(get_status(node)["erasure_time"] > deletion_time for node in store.stores), 150)
    for member in store.stores:
        member.pause()
    assert open_files(store.stores, ciphertexts) == []
    for file in old_files:
        with file:
            assert is_overwritten(file), file.name

    # A new member copies the leader's data.
    member.kill()
    replace_disk(member)
    for other in store.stores:
        other.resume()
    member.start()
    member.wait_until_ready()
    assert get_status(member)["erasure_time"] > deletion_time
    for other in store.stores:
        other.pause()
    assert open_files(store.stores, ciphertexts) == []
    for other in store.stores:
        other.resume()
    assert store.run_command("face", "get", "--creator", 2, check=False).returncode == 0


def test_store_ca_is_replaced_as_documented(store, tmp_path):
    keys = store.key_directory
    old_keys, new_keys = tmp_path / "old", tmp_path / "keys"
    shutil.copytree(keys, old_keys)
    shutil.copy(store.config_path, tmp_path)
    config_path = tmp_path / store.config_path.name
    config_path.write_text(config_path.read_text().replace(str(keys), str(new_keys)))
    subprocess.run([store.binary, "keys", "generate", "--config", config_path], check=True)
    node_ca, old_ca, new_ca = (path.read_text() for path in (
        keys / "node-ca.crt", keys / "store-ca.crt", new_keys / "store-ca.crt"))

    def is_accepted(member, key_directory):
        return subprocess.run(
            ["curl", "--silent", "--fail", "--noproxy", "*", "--max-time", "2", "--cacert", keys / "ca.crt",
             "--cert", key_directory / "controller.crt", "--key", key_directory / "controller.key",
             f"https://{member.address}/health"], capture_output=True).returncode == 0

    def reload_nodes(creator, *accepted_directories):
        for node in store.nodes:
            node.send_signal(signal.SIGHUP)
        for member in store.stores:
            wait_until(lambda: {path for path in (old_keys, new_keys) if is_accepted(member, path)}
                       == set(accepted_directories))
        store.run_command("face", "register", "--creator", creator, "-", input="f" * 16)

    (keys / "ca.crt").write_text(node_ca + old_ca + new_ca)
    reload_nodes(1, old_keys, new_keys)
    for name in ("controller.crt", "controller.key", "store.crt", "store.key"):
        shutil.copy(new_keys / name, keys)
    reload_nodes(2, old_keys, new_keys)
    (keys / "ca.crt").write_text(node_ca + new_ca)
    reload_nodes(3, new_keys)

    assert call_etcd(store.stores[0], "maintenance/status", {}, role="admin") is None
    store.stores[0].kill()
    store.stores[0].start()
    store.stores[0].wait_until_ready()
    for creator in (1, 2, 3):
        store.run_command("face", "get", "--creator", creator)


def test_members_start_with_host_names(store):
    write_value(store.stores[0], "test/key", "value")
    store.config_path.write_text(store.config_path.read_text().replace("127.0.0.1", socket.gethostname()))
    store.run_command("keys", "renew")
    for member in store.stores:
        member.address, member.http_address = (
            address.replace("127.0.0.1", socket.gethostname())
            for address in (member.address, member.http_address))
    restart_members(store, "--bind", socket.gethostname())
    assert wait_until(lambda: read_values(store.stores[1])) == {"test/key": "value"}


def test_failure_has_etcds_message_and_leaves_no_directory_for_each_retry(store):
    kill_members(store.stores)
    member = store.stores[0]
    with socket.create_server(("127.0.0.1", int(member.address.split(":")[1]))):
        for other in store.stores:
            replace_disk(other)
            other.start()
        wait_until(lambda: "address already in use" in get_status(member)["detail"])
        wait_until(lambda: member.get_metric("store_member_failures_total") >= 4)
        assert len(list(member.data_directory.glob("replica-*"))) <= 1
    wait_for_members(store)


def test_etcd_refuses_tls_1_2(store):
    member = store.stores[0]
    peer_url = call_etcd(member, "cluster/member/list", {})["members"][0]["peerURLs"][0]

    def shake_hands(address, version):
        context = store.create_tls_context("store")
        context.maximum_version = version
        host, port = address.rsplit(":", 1)
        context.wrap_socket(socket.create_connection((host, int(port))), server_hostname=host).close()

    for address in (member.address, peer_url.removeprefix("https://")):
        shake_hands(address, ssl.TLSVersion.TLSv1_3)
        with pytest.raises(ssl.SSLError):
            shake_hands(address, ssl.TLSVersion.TLSv1_2)


def test_etcd_comes_from_path_and_an_unknown_version_is_refused(store, tmp_path, monkeypatch):
    member = store.stores[0]
    member.kill()
    wrapper = tmp_path / "etcd"
    wrapper.write_text("#!/bin/sh\necho 'etcd Version: 3.9.0'\n")
    wrapper.chmod(0o755)
    executable = shutil.which("etcd")
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    result = store.run_command(*member.arguments, check=False)
    assert result.returncode == 1 and f'{wrapper} reports "etcd Version: 3.9.0"' in result.stderr

    wrapper.unlink()
    wrapper.symlink_to(executable)
    member.start()
    wait_until(lambda: put_value(member, "test/key", "value"))
    assert f"using {wrapper}" in member.log_path.read_text()


def test_log_in_an_unknown_format_is_refused_and_kept(store):
    member = store.stores[0]
    member.kill()
    segment = next(member.data_directory.glob("*/member/wal/*.wal"))
    segment.write_bytes(b"another format")
    member.start()
    wait_until(lambda: "is not in the log format of etcd 3.4" in get_status(member)["detail"])
    assert segment.read_bytes() == b"another format"
