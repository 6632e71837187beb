"""A client network namespace whose link to the cluster has delay, loss and a bandwidth cap."""
import collections
import fcntl
import functools
import os
import random
import select
import struct
import subprocess
import sys
import threading
import time

from cluster import start_child, wait_until

TUNSETIFF = 0x400454CA
TUN_WITHOUT_PACKET_INFORMATION = 0x1001
MAX_QUEUE_DELAY = 0.3


def run_in_network_namespace(test):
    """Run the test in a new process that is root of its own network namespace, with its fixtures."""
    @functools.wraps(test)
    def run_test(request, **arguments):
        if "PRIVACY_RELAY_TEST_NAMESPACE" in os.environ:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            return test(request=request, **arguments)
        process = start_child(
            ["unshare", "--map-root-user", "--net", sys.executable, "-m", "pytest", "-q", "-s", "-p",
             "no:cacheprovider", "--basetemp", request.getfixturevalue("tmp_path") / "namespace",
             request.node.nodeid],
            cwd=request.config.rootpath, env={**os.environ, "PRIVACY_RELAY_TEST_NAMESPACE": "1"})
        assert process.wait() == 0, "see the captured output"
    return run_test


class NetworkLink:
    """Two TUN devices and a thread that forwards their packets. The attributes may change at any time."""

    def __init__(self, round_trip=0.0, loss_ratio=0.0, uplink_bytes_per_second=None):
        self.round_trip, self.loss_ratio = round_trip, loss_ratio
        self.uplink_bytes_per_second = uplink_bytes_per_second
        self.stall_end_time = 0.0
        self.holder = start_child(["unshare", "--net", "sleep", "infinity"])
        wait_until(lambda: os.readlink(f"/proc/{self.holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
        self.prefix = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net"]
        self.devices = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(2)]
        for device, name in zip(self.devices, (b"client", b"cluster")):
            fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", name, TUN_WITHOUT_PACKET_INFORMATION))
        subprocess.run(["ip", "link", "set", "client", "netns", str(self.holder.pid)], check=True)
        self.configure_device([], "cluster", 1)
        self.set_client_address(2)
        threading.Thread(target=self.forward_packets, daemon=True).start()

    @staticmethod
    def configure_device(prefix, name, host_number):
        script = (f"ip address flush dev {name}; ip address add 192.0.2.{host_number}/24 dev {name};"
                  f"ip link set {name} up; echo 1 > /proc/sys/net/ipv4/conf/{name}/route_localnet")
        subprocess.run([*prefix, "sh", "-ec", script], check=True)

    def set_client_address(self, host_number):
        self.configure_device(self.prefix, "client", host_number)
        # The client's loopback device stays down, so the cluster's loopback addresses cross the link.
        subprocess.run([*self.prefix, "ip", "route", "replace", "127.0.0.0/8", "dev", "client"], check=True)

    def list_peer_addresses(self):
        """Return the remote address of each established connection of the client."""
        output = subprocess.check_output([*self.prefix, "ss", "-Htn", "state", "established"], text=True)
        return [line.split()[-1] for line in output.splitlines()]

    def forward_packets(self):
        generator = random.Random(1)
        queues = {device: collections.deque() for device in self.devices}  # By receiving device.
        client_device, cluster_device = self.devices
        uplink_idle_time = 0.0
        while True:
            readable_devices = select.select(self.devices, [], [], 0.002)[0]
            now = time.monotonic()
            for device in readable_devices:
                packet, departure_time = os.read(device, 65536), now
                if device == client_device and (rate := self.uplink_bytes_per_second):
                    if uplink_idle_time > now + MAX_QUEUE_DELAY:
                        continue
                    departure_time = uplink_idle_time = max(uplink_idle_time, now) + len(packet) / rate
                if generator.random() >= self.loss_ratio:
                    receiver = cluster_device if device == client_device else client_device
                    queues[receiver].append((departure_time + self.round_trip / 2, packet))
            for device, queue in queues.items():
                while queue and now >= max(queue[0][0], self.stall_end_time):
                    os.write(device, queue.popleft()[1])
