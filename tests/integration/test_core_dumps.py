"""No process that holds unmasked pictures can dump core."""
import os
import subprocess
from pathlib import Path

from cluster import BINARY, start_child, wait_until
from test_video_codec import CODEC, DECODE_PIPE

# The files in /proc/PID belong to the process's group while it is dumpable, and otherwise to root's.
GROUP_OPTIONS = {"group": 65534} if os.geteuid() == 0 else {}


def is_dumpable(pid):
    return Path(f"/proc/{pid}/status").stat().st_gid != 0


def test_other_program_is_dumpable():
    with start_child(["cat"], stdin=subprocess.PIPE, **GROUP_OPTIONS) as process:
        assert is_dumpable(process.pid)


def test_codec_is_not_dumpable():
    with start_child([CODEC, *DECODE_PIPE], stdin=subprocess.PIPE, **GROUP_OPTIONS) as process:
        wait_until(lambda: not is_dumpable(process.pid), timeout=10)
        assert process.poll() is None


def test_face_register_is_not_dumpable(tmp_path):
    """The command waits for its configuration, which precedes the photograph."""
    os.mkfifo(tmp_path / "privacy-relay.toml")
    arguments = ["face", "register", "--config", tmp_path / "privacy-relay.toml", "--creator", 42, "-"]
    with start_child([BINARY, *arguments], stdin=subprocess.PIPE, **GROUP_OPTIONS) as process:
        try:
            wait_until(lambda: not is_dumpable(process.pid), timeout=10)
            assert process.poll() is None
        finally:
            process.kill()
