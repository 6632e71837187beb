"""A real cluster for tests: `privacy-relay up` with fault injection and without automatic restarts."""
import contextlib
import http.client
import json
import os
import re
import select
import signal
import ssl
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("PRIVACY_RELAY_BINARY", SOURCE_DIRECTORY / "build/release/bin/privacy-relay"))
SANITIZER_REPORT = re.compile(r"(ERROR|WARNING): \w+Sanitizer|: runtime error: ")


def wait_until(get_result, timeout=20, description=None):
    """Return the first true result of `get_result`. A connection error counts as false."""
    deadline = time.monotonic() + timeout
    while True:
        try:
            result = get_result()
            if result:
                return result
        except (OSError, http.client.HTTPException) as error:
            result = error
        if time.monotonic() > deadline:
            raise AssertionError(f"timeout after {timeout} s: {description or get_result}: last {result!r}")
        time.sleep(0.03)


def start_child(arguments, **options):
    """Like subprocess.Popen, but the child is killed when the calling thread exits."""
    return subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *map(str, arguments)], **options)


@dataclass
class Response:
    status: int
    body: bytes
    headers: http.client.HTTPMessage

    def json(self):
        return json.loads(self.body)


class Node:
    """One process. `name`, `role`, `pid`, `address`, `http_address` and `arguments` are from nodes.json."""

    def __init__(self, cluster, description):
        self.cluster = cluster
        self.__dict__.update(description)
        self.log_path = Path(description["log_path"])
        self.data_directory = Path(description["data_directory"]) if description["data_directory"] else None
        self.restarted_process = None
        self.pid_descriptor = os.pidfd_open(self.pid)

    def __repr__(self):
        return self.name

    def is_running(self):
        return not select.select([self.pid_descriptor], [], [], 0)[0]

    def send_signal(self, signal_number):
        """SIGKILL, SIGSTOP and SIGCONT also reach a store's etcd."""
        if self.is_running():
            is_for_group = signal_number in (signal.SIGKILL, signal.SIGSTOP, signal.SIGCONT)
            with contextlib.suppress(ProcessLookupError):
                os.kill(-self.pid if is_for_group else self.pid, signal_number)

    def wait_for_exit(self, timeout=20):
        """Return the exit code, or 128 plus the signal number."""
        if self.restarted_process:
            code = self.restarted_process.wait(timeout)
            return code if code >= 0 else 128 - code

        def find_exited_node():
            nodes = self.cluster.read_node_list()["nodes"]
            return next((node for node in nodes if node["name"] == self.name and "exit_code" in node), None)
        return wait_until(find_exited_node, timeout, f"exit of {self.name}")["exit_code"]

    def kill(self):
        self.send_signal(signal.SIGKILL)
        assert select.select([self.pid_descriptor], [], [], 20)[0], f"{self.name} did not exit"
        if self.data_directory and self.data_directory.exists():
            # etcd holds the directory's lock until it has exited.
            subprocess.run(["flock", self.data_directory, "true"], check=True, timeout=20)

    def drain(self):
        self.send_signal(signal.SIGTERM)
        return self.wait_for_exit()

    def pause(self):
        """Return once every thread has stopped. On a busy machine they run on after the signal is sent."""
        def is_stopped():
            paths = Path(f"/proc/{self.pid}/task").glob("*/stat")
            return all(path.read_text().rpartition(")")[2].split()[0] in "TZ" for path in paths)
        self.send_signal(signal.SIGSTOP)
        wait_until(is_stopped, description=f"SIGSTOP of {self.name}")

    def resume(self):
        self.send_signal(signal.SIGCONT)

    def start(self, *extra_arguments, output=None, **options):
        """Start an exited node again, without waiting for readiness. `output` replaces its log."""
        assert not self.is_running(), f"{self.name} is still running"
        with self.log_path.open("ab") as log:
            self.restarted_process = self.cluster.start_command(
                *self.arguments, *extra_arguments, stdout=output or log, stderr=subprocess.STDOUT,
                process_group=0, **options)
        os.close(self.pid_descriptor)
        self.pid = self.restarted_process.pid
        self.pid_descriptor = os.pidfd_open(self.pid)

    def send_request(self, method, path, body=None, **options):
        return self.cluster.send_request(self.http_address, method, path, body, **options)

    def get_json(self, path):
        """GET with the admin token and certificate; the status must be 200."""
        response = self.send_request("GET", path, token=self.cluster.issue_token("admin"), role="admin")
        assert response.status == 200, response
        return response.json()

    def post_debug_request(self, path, body):
        response = self.send_request("POST", path, body, role="admin")
        assert response.status == 200, response

    def set_fault(self, mode, **parameters):
        self.post_debug_request("/debug/fault", {"mode": mode, **parameters})

    def set_partitioned(self, is_enabled):
        self.post_debug_request("/debug/partition", {"enabled": is_enabled})

    def is_ready(self):
        return self.send_request("GET", "/readyz").status == 200

    def wait_until_ready(self, timeout=60):
        wait_until(self.is_ready, timeout, f"readiness of {self.name}")

    def get_metric(self, name, **labels):
        """Return the sum of the series privacy_relay_<name> that have `labels`."""
        text = self.send_request("GET", "/metrics").body.decode()
        samples = re.findall(rf"^privacy_relay_{name}(\{{.*\}})? (\S+)$", text, re.MULTILINE)
        assert samples, f"{self.name} has no metric privacy_relay_{name}"
        return sum(float(value) for series, value in samples
                   if all(f'{key}="{label}"' in series for key, label in labels.items()))


class Cluster:
    """`settings` is TOML text without addresses, such as '[worker]\\nslot_count = 4'."""

    def __init__(self, directory, relays=2, workers=4, controllers=3, failure_domains=2, settings=None,
                 binary=BINARY, up_arguments=()):
        self.directory = directory
        self.binary = binary
        self.config_path = directory / "privacy-relay.toml"
        self.key_directory = directory / "keys"
        self.nodes = []
        self.processes = []
        self.tokens = {}
        directory.mkdir(parents=True, exist_ok=True)
        self.up_arguments = ["up", "--directory", directory, "--relays", relays, "--workers", workers,
                             "--controllers", controllers, "--failure-domains", failure_domains,
                             "--no-restart", "--enable-fault-injection", *up_arguments]
        if settings:
            (directory / "settings.toml").write_text(settings)
            self.up_arguments += ["--settings", directory / "settings.toml"]

    def start(self):
        """Return once every node is ready. After stop(), it starts with the same keys and data."""
        with (self.directory / "up.log").open("ab") as log:
            self.up_process = self.start_command(*self.up_arguments, stdout=log, stderr=log)
        node_list_path = self.directory / "nodes.json"
        wait_until(lambda: node_list_path.exists() or self.up_process.poll() is not None, 200)
        assert self.up_process.poll() is None, (self.directory / "up.log").read_text()
        self.nodes = [Node(self, description) for description in self.read_node_list()["nodes"]]
        self.stores, self.controllers, self.relays, self.workers = (
            [node for node in self.nodes if node.role == role]
            for role in ("store", "controller", "relay", "worker"))

    def stop(self):
        """Kill every process, and fail if a log has a sanitizer report."""
        # `up` goes first, because it may restart a node that is killed before it.
        for process in self.processes:
            process.kill()
        for node in self.nodes:
            node.send_signal(signal.SIGKILL)
        for node in self.nodes:
            node.kill()
            os.close(node.pid_descriptor)
        for process in self.processes:
            process.wait()
        self.nodes, self.processes = [], []
        (self.directory / "nodes.json").unlink(missing_ok=True)
        for path in [*self.directory.glob("*.log"), *self.directory.glob("logs/*.log")]:
            text = path.read_text(errors="replace")
            report = SANITIZER_REPORT.search(text)
            assert not report, f"{path}: {text[report.start():][:8000]}"

    def read_node_list(self):
        return json.loads((self.directory / "nodes.json").read_text())

    def get_node(self, name):
        return next(node for node in self.nodes if node.name == name)

    def find_leader(self, role="controller"):
        """Wait for a controller or store that reports is_leader. Paused nodes are skipped."""
        token = self.issue_token("admin")

        def find_node():
            for node in (node for node in self.nodes if node.role == role):
                with contextlib.suppress(OSError, http.client.HTTPException):
                    if node.send_request("GET", "/v1/status", token=token, timeout=1).json()["is_leader"]:
                        return node
        return wait_until(find_node, description=f"a leading {role}")

    def start_command(self, *arguments, binary=None, **options):
        """Start `privacy-relay ARGUMENTS` with PRIVACY_RELAY_CONFIG set. stop() kills it."""
        environment = {**os.environ, "PRIVACY_RELAY_CONFIG": str(self.config_path)}
        process = start_child([binary or self.binary, *arguments], env=environment, **options)
        self.processes.append(process)
        return process

    def run_command(self, *arguments, check=True, input=None, text=True, timeout=60, binary=None):
        """Run `privacy-relay ARGUMENTS` and return a subprocess.CompletedProcess."""
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        process = self.start_command(*arguments, binary=binary, text=text, **pipes)
        output, error_output = process.communicate(input, timeout)
        assert not check or process.returncode == 0, f"{arguments}: {process.returncode}: {error_output}"
        return subprocess.CompletedProcess(arguments, process.returncode, output, error_output)

    def issue_token(self, action, creator=None):
        if (action, creator) not in self.tokens:
            subject = [] if creator is None else ["--creator", creator]
            result = self.run_command("token", "--action", action, *subject)
            self.tokens[action, creator] = result.stdout.strip()
        return self.tokens[action, creator]

    def create_tls_context(self, role=None):
        """`role` selects a client certificate."""
        context = ssl.create_default_context(cafile=self.key_directory / "ca.crt")
        if role:
            context.load_cert_chain(self.key_directory / f"{role}.crt", self.key_directory / f"{role}.key")
        return context

    def send_request(self, address, method, path, body=None, token=None, role=None, timeout=10):
        """Send one HTTPS request. A dict `body` is sent as JSON. Redirects are not followed."""
        context = self.create_tls_context(role)
        connection = http.client.HTTPSConnection(address, timeout=timeout, context=context)
        with contextlib.closing(connection):
            connection.request(method, path, json.dumps(body) if isinstance(body, dict) else body,
                               {"Authorization": f"Bearer {token}"} if token else {})
            response = connection.getresponse()
            return Response(response.status, response.read(), response.headers)
