"""Writes host.jsonl and metrics.jsonl, which explain black frames. No check reads them.

It runs as its own process, so that the recorder's threads do not delay it. Each line of its standard
input is a JSON object with the `name` and `http_address` of a node to monitor.
"""
import argparse
import http.client
import json
import ssl
import sys
import threading
import time
from pathlib import Path

from record_format import RecordWriter

SAMPLE_SECONDS = 0.5


def record_cpu_times(writer):
    """`ticks` has the columns of /proc/stat for each core; the eighth is steal time."""
    while True:
        lines = Path("/proc/stat").read_text().splitlines()[1:]
        writer.write_event("cpu", ticks=[[int(value) for value in line.split()[1:9]]
                                         for line in lines if line.startswith("cpu")])
        time.sleep(SAMPLE_SECONDS)


def poll_metrics(address, context, period):
    """Yields the series other than histogram buckets, or none if the node does not answer."""
    connection = http.client.HTTPSConnection(address, timeout=2, context=context)
    while True:
        time.sleep(period)
        try:
            connection.request("GET", "/metrics")
            lines = connection.getresponse().read().decode().splitlines()
        except (OSError, http.client.HTTPException):
            connection.close()
            lines = []
        yield dict(line.removeprefix("privacy_relay_").rsplit(" ", 1) for line in lines
                   if line.startswith("privacy_relay_") and "_bucket{" not in line)


def record_metrics(writer, node, context):
    """Each event has the series that changed since the previous one."""
    previous = {}
    for current in poll_metrics(node["http_address"], context, SAMPLE_SECONDS):
        writer.write_event("metrics", node=node["name"], values=dict(current.items() - previous.items()))
        previous = current


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="of a running recorder")
    options = parser.parse_args()
    host_writer = RecordWriter(options.directory / "host.jsonl")
    tls_context = ssl.create_default_context(cafile=options.directory / "cluster/keys/ca.crt")
    metrics_writer = RecordWriter(options.directory / "metrics.jsonl")
    threading.Thread(target=record_cpu_times, args=(host_writer,)).start()
    for description in map(json.loads, sys.stdin):
        threading.Thread(target=record_metrics, args=(metrics_writer, description, tls_context)).start()
