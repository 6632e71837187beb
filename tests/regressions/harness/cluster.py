"""A cluster whose nodes can be started, signaled and partitioned individually."""

import http.client
import json
import os
import resource
import signal
import ssl
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path

from .clock import get_time, wait_until
from .environment import BINARY, WORK_DIRECTORY
from .namespaces import CLONE_NEWNET, set_packet_filter, skip_without_namespaces
from .processes import LIBC, list_child_ids, run_tool, set_parent_death_signal
from .tokens import create_jwt


class LocalCluster:
    """Runs every node as a child process with its own state directory.

    With `is_routed`, each node has its own network namespace and this process's namespace routes between
    them.
    """

    def __init__(
        self, relay_count=6, worker_count=6, domain_count=3, settings="", memory_limit=4 << 30,
        descriptor_limit=None, prepare_directory=None, is_routed=False, zone_count=0,
    ):
        self.directory = Path(tempfile.mkdtemp(prefix="cluster-", dir=WORK_DIRECTORY))
        self.host = f"127.77.{os.getpid() // 250 % 250}.{os.getpid() % 250 + 1}"
        self.config_path = self.directory / "privacy-relay.toml"
        self.memory_limit, self.descriptor_limit = memory_limit, descriptor_limit
        self.commands, self.processes, self.ports, self.http_ports, self.hosts = {}, {}, {}, {}, {}
        self.prepare_directory, self.is_routed, self.namespaces, self.mounts = (
            prepare_directory, is_routed, {}, [],
        )
        self.domain_count, self.zone_count, self.address_count = domain_count, zone_count, 0
        if is_routed:
            skip_without_namespaces()
            run_tool("sysctl", "-qw", "net.ipv4.ip_forward=1")
        text = f'key_directory = "keys"\n{settings}\n'
        for role, count in (
            ("store", 3),
            ("controller", 3),
            ("relay", relay_count),
            ("worker", worker_count),
        ):
            for index in range(count):
                name = self.define_node(role, index)
                address, http_address = self.get_address(name), f"{self.hosts[name]}:{self.http_ports[name]}"
                if role == "store":
                    text += (
                        f'[[stores]]\nclient_address = "{address}"\nhttp_address = "{http_address}"\n'
                        f'peer_address = "{self.hosts[name]}:{self.ports[name] + 1}"\n'
                    )
                elif role == "controller":
                    text += f'[[controllers]]\naddress = "{address}"\nhttp_address = "{http_address}"\n'
        self.config_path.write_text(text)
        self.run_command("keys", "generate").check_returncode()
        self.tls_context = ssl.create_default_context(cafile=self.directory / "keys/ca.crt")
        self.tls_context.check_hostname = False
        self.admin_context = ssl.create_default_context(cafile=self.directory / "keys/ca.crt")
        self.admin_context.check_hostname = False
        self.admin_context.load_cert_chain(
            self.directory / "keys/admin.crt", self.directory / "keys/admin.key"
        )

    def define_node(self, role, index):
        """Assign the node a new address, also if it already has one, and return its name."""
        self.address_count += 1
        name, port, host = f"{role}-{index}", 9000 + 4 * self.address_count, self.host
        if self.is_routed:
            host = self.create_namespace(name)
        self.hosts[name], self.ports[name], self.http_ports[name] = host, port, port + 3
        if role == "store":
            flags = ["--index", str(index), "--data-directory", str(self.get_state_path(name))]
        elif role == "controller":
            flags = ["--index", str(index)]
        else:
            flags = [
                "--name", name, "--listen", f"{host}:{port}", "--http-listen", f"{host}:{port + 3}",
                "--failure-domain", f"domain-{index % self.domain_count}",
            ]
        if role == "relay" and self.zone_count:
            flags += ["--zone", f"zone-{index % self.zone_count}"]
        self.commands[name] = [
            BINARY, role, "--config", str(self.config_path), *flags, "--enable-fault-injection",
        ]
        return name

    def create_namespace(self, name):
        def enter_new_namespace():
            set_parent_death_signal()
            if LIBC.unshare(CLONE_NEWNET) != 0:
                raise OSError("unshare(CLONE_NEWNET) failed")

        holder = self.namespaces[name] = subprocess.Popen(
            ["sleep", "infinity"], preexec_fn=enter_new_namespace
        )
        link, subnet = f"veth{self.address_count}", f"10.211.{self.address_count}"
        run_tool(
            "ip",
            "-batch",
            "-",
            input_text=f"link add {link} type veth peer name eth0 netns {holder.pid}\n"
            f"addr add {subnet}.1/24 dev {link}\nlink set {link} up\n",
        )
        run_tool(
            "nsenter", "-t", holder.pid, "-n", "ip", "-batch", "-",
            input_text="link set lo up\n"
            f"addr add {subnet}.2/24 dev eth0\nlink set eth0 up\nroute add default via {subnet}.1\n",
        )
        return f"{subnet}.2"

    def set_blocked_pairs(self, pairs, action="drop"):
        """Apply the nftables `action` to the packets of each (source, destination) pair of nodes.

        Clients still reach every node.
        """
        if not self.is_routed:
            raise ValueError("set_blocked_pairs requires is_routed=True")
        elements = ", ".join(
            {f"{self.hosts[source]} . {self.hosts[destination]}" for source, destination in pairs}
        )
        rules = [f"ip saddr . ip daddr {{ {elements} }} {action}"] if elements else []
        set_packet_filter("partition", "forward", rules)

    def get_address(self, name):
        return f"{self.hosts[name]}:{self.ports[name]}"

    def get_state_path(self, name):
        return self.directory / "data" / name

    def mount_tmpfs(self, name, size):
        skip_without_namespaces()
        self.get_state_path(name).mkdir(parents=True, exist_ok=True)
        run_tool("mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs", self.get_state_path(name))
        self.mounts.append(self.get_state_path(name))

    def fill_tmpfs(self, name):
        if self.get_state_path(name) not in self.mounts:
            raise ValueError(f"the state directory of {name} is not a tmpfs")
        with open(self.get_state_path(name) / "padding", "ab", buffering=0) as file:
            try:
                while file.write(bytes(65536)):
                    pass
            except OSError:
                pass

    def terminate_nodes(self, names):
        for name in names:
            self.signal_node(name, signal.SIGTERM)
        return [self.processes[name].wait(40) for name in names]

    def get_metrics(self, name):
        status, text = self.request_http(name, "GET", "/metrics", timeout=1)
        lines = (
            [line.rpartition(" ") for line in text.splitlines() if line and line[0] != "#"]
            if status == 200
            else []
        )
        return {key.removeprefix("privacy_relay_"): float(value) for key, _, value in lines}

    def time_command(self, *arguments, timeout=240):
        """Return (exit code, seconds, output) of a privacy-relay command."""
        start_time, result = get_time(), self.run_command(*arguments, timeout=timeout)
        return (
            result.returncode,
            round(get_time() - start_time, 2),
            (result.stdout + result.stderr).strip()[-500:],
        )

    def __enter__(self):
        try:
            if self.prepare_directory:
                self.prepare_directory(self)
            for name in self.commands:
                self.start_node(name)
            self.wait_until_ready()
            wait_until(self.has_capacity, 30, "capacity for a stream")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for name in self.processes:
            self.kill_node(name)
        for path in self.mounts:
            run_tool("umount", "-l", path)
        if self.is_routed:  # The next cluster of this case uses the same link names and addresses.
            self.set_blocked_pairs([])
            for index in range(self.address_count):
                run_tool("ip", "link", "delete", f"veth{index + 1}")

    def list_nodes(self, role):
        return [name for name in self.commands if name.startswith(role)]

    def prepare_command(self, name):
        """Return the node's command. A worker gets its own certificate if results need two domains."""
        command, text = list(self.commands[name]), self.config_path.read_text()
        needs_two_domains = tomllib.loads(text).get("verifier", "checker") != "checker"
        if name.startswith("worker") and needs_two_domains and command[3] == str(self.config_path):
            command[3] = str(self.directory / f"{name}.toml")
            Path(command[3]).write_text(text.replace('"keys"', f'"keys-{name}"', 1))
            self.run_command(
                "keys", "export", "--role", "worker", "--node", name,
                "--output-directory", self.directory / f"keys-{name}",
            ).check_returncode()
        return command

    def start_node(self, name):
        def set_limits():
            set_parent_death_signal()
            if self.memory_limit and not name.startswith("store"):  # etcd maps 10 GB of address space.
                resource.setrlimit(resource.RLIMIT_AS, (self.memory_limit,) * 2)
            if self.descriptor_limit:
                resource.setrlimit(resource.RLIMIT_NOFILE, (self.descriptor_limit,) * 2)

        with open(self.directory / f"{name}.log", "ab") as log:
            prefix = ["nsenter", "-t", str(self.namespaces[name].pid), "-n"] if self.is_routed else []
            self.processes[name] = subprocess.Popen(
                prefix + self.prepare_command(name), stdout=log, stderr=log,
                env={**os.environ, "STATE_DIRECTORY": str(self.get_state_path(name))}, preexec_fn=set_limits,
                start_new_session=True,
            )

    def is_running(self, name):
        return self.processes[name].poll() is None

    def signal_node(self, name, signal_number):
        """SIGTERM goes only to the node. Other signals also go to a store's etcd."""
        if self.is_running(name):
            process_id = self.processes[name].pid
            for target in [process_id] + (
                [] if signal_number == signal.SIGTERM else list_child_ids(process_id)
            ):
                try:
                    os.kill(target, signal_number)
                except ProcessLookupError:
                    pass

    def kill_node(self, name):
        self.signal_node(name, signal.SIGKILL)
        self.processes[name].wait()

    def pin_node(self, name, core):
        for thread_id in os.listdir(f"/proc/{self.processes[name].pid}/task"):
            os.sched_setaffinity(int(thread_id), {core})

    def get_resident_mib(self, name):
        if not self.is_running(name):
            return 0
        return int(Path(f"/proc/{self.processes[name].pid}/statm").read_text().split()[1]) // 256

    def read_log(self, name, line_count=5):
        return "\n".join(
            (self.directory / f"{name}.log").read_text(errors="replace").splitlines()[-line_count:]
        )

    def create_command(self, *arguments):
        return [BINARY, *map(str, arguments), "--config", str(self.config_path)]

    def run_command(self, *arguments, timeout=40):
        return subprocess.run(
            [BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=timeout,
            env={**os.environ, "PRIVACY_RELAY_CONFIG": str(self.config_path)},
        )

    def create_token(self, action, creator="*", lifetime=3600):
        claims = {"action": action, "sub": str(creator), "exp": int(time.time() + lifetime)}
        return create_jwt(self, claims)

    def request_http(self, name, method, path, body=None, token=None, timeout=2):
        """Return (status, JSON or text). The status is 0 after a connection failure or timeout."""
        context = self.admin_context if path.startswith("/debug") else self.tls_context
        connection = http.client.HTTPSConnection(
            self.hosts[name], self.http_ports[name], timeout=timeout, context=context
        )
        try:
            connection.request(
                method, path, body, {"Authorization": f"Bearer {token or self.create_token('admin')}"}
            )
            response = connection.getresponse()
            text = response.read().decode(errors="replace")
            return response.status, json.loads(text) if text.startswith("{") else text
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def is_ready(self, name):
        return self.request_http(name, "GET", "/readyz", timeout=0.5)[0] == 200

    def find_leader(self):
        for name in self.list_nodes("controller"):
            status, text = self.request_http(name, "GET", "/metrics", timeout=0.3)
            if status == 200 and "\nprivacy_relay_is_leader 1" in text:
                return name

    def has_capacity(self):
        leader = self.find_leader()
        return leader and self.get_metrics(leader).get("remaining_capacity", 0) > 0

    def wait_until_ready(self, timeout=50):
        for name in self.commands:
            wait_until(lambda: self.is_ready(name), timeout, f"readiness of {name}")
        wait_until(self.find_leader, timeout, "an elected leader")

    def list_streams(self):
        def request_streams():
            if leader := self.find_leader():
                status, body = self.request_http(leader, "GET", "/v1/streams")
                return status == 200 and body

        return wait_until(request_streams, 15, "a list of streams from the leader")["streams"]

    def find_relays(self, creator):
        stream = next(s for s in self.list_streams() if int(s["creator_id"]) == creator)
        names = {self.get_address(name): name for name in self.ports}
        return [names.get(stream[role], str(stream[role]).split("/")[0]) for role in ("primary", "standby")]

    def set_fault(self, name, mode, **fields):
        return self.request_http(
            name, "POST", "/debug/fault", json.dumps({"mode": mode, **fields}), timeout=1
        )[0]


def create_cluster(**options):
    return LocalCluster(**{"relay_count": 3, "worker_count": 3, **options})


def create_pairs(sources, destinations):
    """Return both directions of every pair, for LocalCluster.set_blocked_pairs."""
    return [pair for a in sources for b in destinations if a != b for pair in ((a, b), (b, a))]
