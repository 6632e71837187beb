"""An interrupted `restore` without --input cannot be repeated, and its lost_creator_ids are never printed.

The store's directories are replaced by older copies. `restore` reaches the store with 100 ms of delay, and
gets SIGINT while the reply to its last write is in transit. The repetition must name creators 1 and 2.
--control: the first `restore` is interrupted before its last write.
"""

import base64
import http.client
import contextlib
import json
import os
import signal
import ssl
import subprocess
import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import BINARY, IS_CONTROL
from harness.faces import register_face
from harness.operations import erase_state, run_checked, start_nodes
from harness.processes import FORK, run_tool
from harness.recovery import copy_change_records, finish_restore
from harness.tcp_proxy import route_store_through_proxies
from harness.variant import Variant

VARIANTS = [Variant(seconds=30)]


def read_key_revision(cluster, context, key):
    """Return the modification revision of a store key. It only times the signal."""
    connection = http.client.HTTPSConnection(
        cluster.host, cluster.ports["store-0"], timeout=5, context=context
    )
    connection.request("POST", "/v3/kv/range", json.dumps({"key": base64.b64encode(key.encode()).decode()}))
    return json.load(connection.getresponse())["kvs"][0]["mod_revision"]


def main():
    with LocalCluster(2, 2) as cluster:
        stores, keys = cluster.list_nodes("store"), cluster.directory / "keys"
        register_face(cluster, 1)
        cluster.terminate_nodes(stores)
        for name in stores:
            run_tool(
                "cp", "-a", "--sparse=always", cluster.get_state_path(name),
                cluster.directory / f"snapshot-{name}",
            )
        start_nodes(cluster, stores)
        for creator in (1, 2):
            register_face(cluster, creator, write_index=2)
        time.sleep(1.5)
        for role in ("relay", "controller", "store"):
            cluster.terminate_nodes(cluster.list_nodes(role))
        erase_state(cluster, stores)
        for name in stores:
            (cluster.directory / f"snapshot-{name}").rename(cluster.get_state_path(name))
        start_nodes(cluster, stores)

        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain(keys / "controller.crt", keys / "controller.key")
        key = f"registry/0/face/{1:016x}" if IS_CONTROL else "controller/leader"
        revision, record_options = read_key_revision(cluster, context, key), copy_change_records(cluster)
        process_id = FORK.Value("i", 0)  # The proxies run in other processes.

        def interrupt_before_response(is_request, _):
            if not is_request and process_id.value and read_key_revision(cluster, context, key) != revision:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(process_id.value, signal.SIGINT)
            return 0 if is_request else 0.1

        route_store_through_proxies(cluster, [], interrupt_before_response)
        process = subprocess.Popen(
            [BINARY, "restore", "--config", cluster.directory / "proxied.toml", *record_options], text=True,
            stdout=subprocess.PIPE, preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        process_id.value = process.pid
        if process.communicate(timeout=60)[0] or process.returncode != -signal.SIGINT:
            raise RuntimeError(f"the first restore ended with {process.returncode}, and not by SIGINT")
        exit_code, _, output = cluster.time_command("restore", *record_options)
        print(f"repeated restore: exit code {exit_code}, {output}")
        if exit_code != 0:
            output = run_checked(cluster, "restore", "--accept-incomplete-record", *record_options)
            print("with --accept-incomplete-record:", output)
        finish_restore(cluster)
        lost_creators = [
            str(creator)
            for creator in (1, 2)
            if cluster.run_command("face", "get", "--creator", creator).returncode == 3
        ]
        print("creators without a face:", lost_creators)
    return exit_code != 0 or sorted(json.loads(output)["lost_creator_ids"]) != lost_creators


if __name__ == "__main__":
    run_main(main)
