"""One `face register` is applied twice, and restores a face after its acknowledged deletion.

The registration commits and waits for the lease of a killed relay. The command's connections then break for
about 5 s, during which another client writes 7 faces and deletes the face. The script fails if the first face
is registered again.
--control: 6 faces and the deletion, so that the retry is still recognized.
"""

import base64
import subprocess
import time

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import BINARY, IS_CONTROL
from harness.faces import create_identity, time_registration
from harness.operations import wait_for_lease_groups
from harness.outcome import require_condition
from harness.streams import RecordedPublisher
from harness.tcp_proxy import start_proxy
from harness.variant import Variant

VARIANTS = [Variant(seconds=25)]


def main():
    with LocalCluster(3, 3) as cluster:
        time_registration(cluster, 1)
        wait_for_lease_groups(cluster)
        RecordedPublisher(cluster, 1).wait_until_open()
        routes = {
            f"{cluster.host}:{8000 + index}": f"{cluster.host}:{cluster.http_ports[name]}"
            for index, name in enumerate(cluster.list_nodes("controller"))
        }

        def start_proxies():
            return [start_proxy(address, target, lambda *_: 0) for address, target in routes.items()]

        text = cluster.config_path.read_text()
        for address, target in routes.items():
            text = text.replace(target, address)
        config_path, face_path, reference = (
            cluster.directory / "proxied.toml",
            cluster.directory / "face",
            create_identity(1, 100),
        )
        config_path.write_text(text)
        face_path.write_bytes(reference)

        def get_face():
            token = cluster.create_token("face", 1)
            return cluster.request_http("controller-0", "GET", "/v1/faces/1", token=token, timeout=10)[1]

        def has_first_face():
            return get_face().get("reference_base64") == base64.b64encode(reference).decode()

        proxies = start_proxies()
        time.sleep(1)
        cluster.kill_node(cluster.find_relays(1)[1])
        command = subprocess.Popen(
            [BINARY, "face", "register", "--creator", "1", "--config", config_path, face_path], text=True,
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
        )
        wait_until(has_first_face, 3, "the commit of the registration")
        for proxy in proxies:
            proxy.kill()
        print("committed:", get_face())
        for write_index in range(6 if IS_CONTROL else 7):
            time_registration(cluster, 1, 2 + write_index)
        result = cluster.time_command("face", "delete", "--creator", 1)
        require_condition(
            result[0] == 0 and command.poll() is None, f"deletion {result}, exit code {command.poll()}"
        )
        print("deleted:", get_face())
        start_proxies()
        print(
            "the first command:", command.communicate(timeout=40)[0].strip(), "exit code", command.returncode
        )
        print("afterwards:", get_face())
        return has_first_face()


if __name__ == "__main__":
    run_main(main)
