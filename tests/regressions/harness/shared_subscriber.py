"""Many subscriptions on one Subscriber of the C++ client library."""

import json
import platform
import subprocess
import threading
from pathlib import Path

from .environment import BINARY, CHECKOUT
from .processes import run_tool, set_parent_death_signal


def compile_client(source_name, directory):
    """Link the program `source_name`, which is beside this file, with the libraries of BINARY's build
    directory.
    """
    build_directory, program_path = Path(BINARY).parent.parent, directory / "client_program"
    flags = subprocess.check_output(
        "pkg-config --cflags --libs spdlog protobuf-lite openssl libevent libxxhash libisal "
        "absl_flat_hash_map absl_btree absl_strings".split(),
        text=True,
    ).split()
    run_tool(
        "c++", "-std=c++20", "-DNDEBUG", "-I", CHECKOUT / "src", "-I", build_directory / "generated",
        Path(__file__).parent / source_name, "-o", program_path, "-L", build_directory,
        *(f"-l{name}" for name in "client net security protocol wire transform frame base".split()), *flags,
        "-lprometheus-cpp-core", *(["-lIPSec_MB"] if platform.machine() == "x86_64" else []),
    )
    return program_path


class SharedSubscriber:
    """Runs many_subscriptions.cpp. `events` has its JSON lines."""

    def __init__(self, cluster, program_path, first_creator, last_creator):
        self.events = []
        self.process = subprocess.Popen(
            [
                program_path, cluster.directory / "keys", cluster.create_token("subscribe"),
                str(first_creator), str(last_creator),
                *map(cluster.get_address, cluster.list_nodes("controller")),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            preexec_fn=set_parent_death_signal,
        )
        threading.Thread(target=self.read_events, daemon=True).start()

    def read_events(self):
        for line in self.process.stdout:
            self.events.append(json.loads(line))

    def add_subscription(self, *fields):
        print(*fields, file=self.process.stdin, flush=True)
