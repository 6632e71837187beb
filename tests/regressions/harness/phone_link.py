"""An emulated mobile network."""

import collections
import fcntl
import os
import random
import select
import struct
import subprocess
import time

from .clock import wait_until
from .namespaces import skip_without_namespaces
from .outcome import skip_unless
from .processes import FORK, run_tool, set_parent_death_signal, start_process


class PhoneLink:
    """A client network namespace, joined to the cluster's by two TUN devices and a forwarding process.

    configure() takes round_trip, loss_ratio, uplink_rate and downlink_rate (bytes/s; 0 is unlimited),
    queue_seconds (the bottleneck's buffer) and stall_end_time (packets are held until then).
    """

    SETTING_NAMES = (
        "round_trip", "loss_ratio", "uplink_rate", "downlink_rate", "queue_seconds", "stall_end_time",
    )
    link_count = 0

    def __init__(self, **settings):
        skip_without_namespaces()
        skip_unless(os.path.exists("/dev/net/tun"), "TUN devices")
        PhoneLink.link_count += 1
        self.subnet, name = f"10.212.{PhoneLink.link_count}", f"cluster{PhoneLink.link_count}"
        self.settings = FORK.RawArray("d", len(self.SETTING_NAMES))
        self.configure(**{"queue_seconds": 0.3, **settings})
        self.holder = subprocess.Popen(
            ["unshare", "--net", "sleep", "900"], preexec_fn=set_parent_death_signal
        )
        wait_until(
            lambda: os.readlink(f"/proc/{self.holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"),
            5,
            "a new network namespace",
        )
        self.prefix = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net"]
        self.devices = [os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK) for _ in range(2)]
        for device, device_name in zip(self.devices, ("client", name)):
            fcntl.ioctl(device, 0x400454CA, struct.pack("16sH", device_name.encode(), 0x1001))  # TUNSETIFF
        run_tool("ip", "link", "set", "client", "netns", self.holder.pid)
        self.configure_device([], name, 1)
        self.set_client_address(2)
        self.forwarder = start_process(self.forward_packets)

    def configure(self, **settings):
        for name, value in settings.items():
            self.settings[self.SETTING_NAMES.index(name)] = value

    def configure_device(self, prefix, name, host_number):
        run_tool(
            *prefix,
            "sh",
            "-ec",
            f"ip address flush dev {name};"
            f"ip address add {self.subnet}.{host_number}/24 dev {name}; "
            f"ip link set {name} txqueuelen 10000 up;"
            f"echo 1 > /proc/sys/net/ipv4/conf/{name}/route_localnet",
        )

    def set_client_address(self, host_number):
        self.configure_device(self.prefix, "client", host_number)
        # The client's loopback device stays down, so the cluster's loopback addresses cross the link.
        run_tool(*self.prefix, "ip", "route", "replace", "127.0.0.0/8", "dev", "client")

    def forward_packets(self):
        queues, idle_times = [collections.deque(), collections.deque()], [0.0, 0.0]  # Uplink, then downlink.
        end_time = time.monotonic() + 900
        while time.monotonic() < end_time:
            readable_devices = select.select(self.devices, [], [], 0.002 if any(queues) else 0.1)[0]
            now = time.monotonic()
            round_trip, loss_ratio, *rates, queue_seconds, stall_end_time = self.settings
            for index, device in enumerate(self.devices):
                if device in readable_devices:
                    packet, departure_time = os.read(device, 65536), now
                    if rates[index]:
                        if idle_times[index] > now + queue_seconds:
                            continue
                        departure_time = idle_times[index] = (
                            max(idle_times[index], now, stall_end_time) + len(packet) / rates[index]
                        )
                    if random.random() >= loss_ratio:
                        queues[index].append((departure_time + round_trip / 2, packet))
            for index, queue in enumerate(queues):
                while queue and now >= max(queue[0][0], stall_end_time):
                    os.write(self.devices[1 - index], queue.popleft()[1])
