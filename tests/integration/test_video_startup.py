"""A node that loads a detector, on a host with many cores or little address space."""
import os
import re
import socket
import subprocess

import pytest

from cluster import BINARY, Cluster, start_child, wait_until
from video_support import MODEL_DIRECTORY, requires_model

pytestmark = [pytest.mark.cpu_intensive, requires_model]
ANY_PORT = ("127.0.0.1", 0)


@pytest.fixture
def start_node(tmp_path):
    """Its only controller is a socket of the test. A node has started once it has connected to that."""
    with socket.create_server(ANY_PORT) as controller, socket.create_server(ANY_PORT) as http:
        controller.setblocking(False)
        cluster = Cluster(tmp_path)
        cluster.config_path.write_text(f"""
            key_directory = "keys"
            verifier = "regions"
            worker.slot_count = 2
            video = {{model_directory = "{MODEL_DIRECTORY}", detection_height = 180}}
            [[controllers]]
            address = "127.0.0.1:{controller.getsockname()[1]}"
            http_address = "127.0.0.1:{http.getsockname()[1]}"
        """)
        cluster.run_command("keys", "generate")
        processes = []

        def start(role, max_megabytes=None):
            """Return the process once it has exited or started."""
            with socket.create_server(ANY_PORT) as wire, socket.create_server(ANY_PORT) as metrics:
                addresses = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in (wire, metrics)]
            process = start_child(
                ["prlimit", f"--as={max_megabytes << 20 if max_megabytes else 'unlimited'}", BINARY, role,
                 "--config", cluster.config_path, "--name", "node", "--failure-domain", "domain",
                 "--listen", addresses[0], "--http-listen", addresses[1]],
                stderr=subprocess.PIPE, text=True,
                env={name: value for name, value in os.environ.items() if not name.endswith("_NUM_THREADS")})
            processes.append(process)
            wait_until(lambda: process.poll() is not None or controller.accept()[0].close() is None, 30,
                       f"the start or exit of a {role} with {max_megabytes} MiB")
            return process
        yield start
        for process in processes:
            process.kill()
            process.communicate()


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two cores")
def test_numeric_libraries_start_no_threads(start_node):
    # The event loop, the logger and two slots.
    assert len(os.listdir(f"/proc/{start_node('worker').pid}/task")) == 4


@pytest.mark.parametrize("role", ["worker", "relay"])
@pytest.mark.parametrize("max_megabytes", [128, 192, 256, 384, 512, 4096])
def test_node_with_little_address_space_starts_or_exits_with_the_cause(start_node, role, max_megabytes):
    process = start_node(role, max_megabytes)
    if process.poll() is not None:
        error = process.stderr.read()
        assert process.returncode == 1 and re.search("out of memory|failed to map", error), error
    assert max_megabytes < 1024 or process.poll() is None
