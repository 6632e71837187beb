"""Loop-mounted file systems."""

import os

from .namespaces import skip_without_namespaces
from .outcome import skip_unless
from .processes import run_tool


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
