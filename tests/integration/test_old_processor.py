"""The clients run on a processor without AES-NI."""
import platform

import pytest


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the emulated processor is an x86-64")
def test_publish_works_without_aes_instructions(cluster):
    result = cluster.run_command("-cpu", "Nehalem", cluster.binary, "publish", "--creator", 1, "--synthetic",
                                 "--frames", 5, binary="qemu-x86_64")
    assert "published 5 frames" in result.stdout + result.stderr
