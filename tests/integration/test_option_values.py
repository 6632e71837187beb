"""Every command refuses a value that CLI11 would read as another one."""
import subprocess

import pytest

from cluster import BINARY


@pytest.mark.parametrize("arguments, expected", [
    (["audit", "--stream", "-1"], "is not a decimal integer"),
    (["audit", "--stream", "0x10"], "is not a decimal integer"),
    (["audit", "--creator", "1", "--time", ""], "the value is empty"),
    (["subscribe", "--creator", "1", "--wait", ""], "is not a decimal integer"),
    (["subscribe", "--creator", "1", "--token", ""], "the value is empty"),
    (["face", "delete", "--creator", "1", "--timeout", "nan"], "is not a decimal"),
])
def test_misread_value_is_a_usage_error(arguments, expected):
    result = subprocess.run([BINARY, *arguments, "--config", "/dev/null"], capture_output=True, text=True)
    assert result.returncode > 2 and expected in result.stderr
