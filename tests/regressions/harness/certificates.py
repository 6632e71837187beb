"""Node certificates and their revocation."""

import signal
import ssl
import time

from .wire import WireConnection


def export_relay_keys(cluster, node_name, directory_name):
    output_directory = cluster.directory / directory_name
    cluster.run_command(
        "keys", "export", "--role", "relay", "--node", node_name, "--output-directory", output_directory
    ).check_returncode()
    return output_directory


def reload_certificates(cluster):
    for process in cluster.processes.values():
        process.send_signal(signal.SIGHUP)
    time.sleep(1.5)


def is_relay_certificate_accepted(cluster, key_directory):
    """Return whether worker-0 greets a peer that presents the relay certificate in `key_directory`."""
    try:
        with WireConnection(
            cluster, cluster.get_address("worker-0"), "relay", key_directory=key_directory
        ) as connection:
            return connection.receive_message()[0] == 0x0201
    except ssl.SSLError:
        return False
