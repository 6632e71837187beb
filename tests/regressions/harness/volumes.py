"""Loop-mounted file systems."""

import fcntl
import os
import struct
import subprocess

from .clock import wait_until
from .namespaces import skip_without_namespaces
from .outcome import require_condition, skip_unless
from .processes import run_tool

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2


def mount_volume(cluster, name, size):
    """Give the node a new ext4 file system in the image file NAME.img."""
    skip_without_namespaces()
    skip_unless(os.path.exists("/dev/loop-control"), "loop devices")
    image_path, path = cluster.directory / f"{name}.img", cluster.get_state_path(name)
    path.mkdir(parents=True)
    run_tool("truncate", "-s", size, image_path)
    run_tool("mkfs.ext4", "-q", image_path)
    run_tool("mount", "-o", "loop,noinit_itable", image_path, path)
    os.chmod(path, 0o700)
    cluster.mounts.append(path)


def shut_down_volume(path):
    """Stop the file system without a journal flush, as a power loss does."""
    require_condition(os.path.ismount(path), f"{path} is not a volume of its own")
    descriptor = os.open(path, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


def remount_volume(cluster, name):
    """Discard the page cache of a killed node's volume. A store's etcd can keep it busy until it exits."""
    path = cluster.get_state_path(name)
    wait_until(lambda: subprocess.run(["umount", path]).returncode == 0, 20, f"the unmounting of {path}")
    run_tool("mount", "-o", "loop", cluster.directory / f"{name}.img", path)
