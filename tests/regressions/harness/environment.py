"""The command line of a case, `CASE.py [BINARY [CHECKOUT]] [--control] [--NAME=VALUE...]`, and its inputs.

CHECKOUT supplies the Python client, the examples and the packaged configuration that are tested.
"""

import importlib
import os
import secrets
import sys
import tempfile
from pathlib import Path

from .outcome import skip_unless

SOURCE_DIRECTORY = Path(__file__).resolve().parents[3]
DEFAULT_BINARY = os.environ.get("PRIVACY_RELAY_BINARY", SOURCE_DIRECTORY / "build/release/bin/privacy-relay")
PATH_ARGUMENTS = [argument for argument in sys.argv[1:] if not argument.startswith("--")]
BINARY = os.path.abspath(PATH_ARGUMENTS[0] if PATH_ARGUMENTS else DEFAULT_BINARY)
CHECKOUT = Path(PATH_ARGUMENTS[1]).resolve() if PATH_ARGUMENTS[1:] else SOURCE_DIRECTORY
IS_CONTROL = "--control" in sys.argv
# run_main() creates and removes it.
WORK_DIRECTORY = Path(tempfile.gettempdir()) / f"regression-{secrets.token_hex(4)}"

sys.dont_write_bytecode = True  # CHECKOUT is only read.
sys.path[:0] = [str(CHECKOUT / "clients/python"), str(SOURCE_DIRECTORY / "tests/reference")]
client = importlib.import_module("privacy_relay")
messages = importlib.import_module("privacy_relay.messages")
stand_in = importlib.import_module("stand_in")


def get_option(name, default):
    """Return the value of the argument --NAME=VALUE, with the type of `default`."""
    values = [argument.partition("=")[2] for argument in sys.argv if argument.startswith(f"--{name}=")]
    return type(default)(values[-1]) if values else default


def find_release_binary(commit):
    """Return the executable of an earlier release, or skip the case."""
    path = SOURCE_DIRECTORY / "build/releases" / commit / "build/release/bin/privacy-relay"
    skip_unless(path.exists(), f"the build of {commit} by `make build-tests`")
    return str(path)
