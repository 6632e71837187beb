"""What an app's backend does: it receives events, lists and ends streams, and queries the audit log."""
import asyncio
import base64
import contextlib
import datetime
import hmac
import http.server
import json
import os
import random
import time

from record_format import get_time
from registry_workload import send_controller_request

import privacy_relay  # record_format extends sys.path.

# The receiver answers this share of the requests with 500, half of them after it has recorded their events.
WEBHOOK_FAILURE_PROBABILITY = 0.1
AUDIT_PERIOD_SECONDS = 20
# The last 2 s of a live stream are not sealed yet.
AUDIT_MIN_AGE_SECONDS = 5


class WebhookHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        body = self.rfile.read(int(self.headers["content-length"]))
        content = f"{self.headers['webhook-id']}.{self.headers['webhook-timestamp']}.".encode() + body
        signature = "v1," + base64.b64encode(hmac.digest(self.server.key, content, "sha256")).decode()
        draw = random.random()
        if draw > WEBHOOK_FAILURE_PROBABILITY / 2:
            self.server.write_event("webhook", events=json.loads(body)["data"]["events"],
                                    is_signed=signature in self.headers["webhook-signature"].split())
        self.send_response(204 if draw > WEBHOOK_FAILURE_PROBABILITY else 500)
        self.send_header("content-length", "0")
        self.end_headers()

    def log_message(self, *arguments):
        pass


class WebhookReceiver(http.server.ThreadingHTTPServer):
    """It listens from its construction on, and answers once run_webhook_receiver() runs."""

    def __init__(self, directory):
        super().__init__(("127.0.0.1", 0), WebhookHandler)
        self.key = os.urandom(32)
        directory.mkdir(parents=True, exist_ok=True)
        secret_path = directory.resolve() / "webhook.secret"
        secret_path.write_text(f"whsec_{base64.b64encode(self.key).decode()}\n")
        self.settings = f"""
            events.url = 'http://127.0.0.1:{self.server_port}/events'
            events.secret_path = '{secret_path}'"""

    def handle_error(self, request, client_address):
        """A killed controller resets its connection."""


def run_webhook_receiver(run, receiver):
    receiver.write_event = run.write_event
    receiver.serve_forever()


def send_backend_request(run, generator, method, path):
    return send_controller_request(run, generator, method, path, run.cluster.issue_token("backend"))


def terminate_stream(run, stream, creator, stream_id):
    run.write_event("termination_start", stream=stream)
    response = send_backend_request(run, random, "DELETE", f"/v1/creators/{creator}/streams/{stream_id}")
    run.write_event("termination_end", stream=stream, **response)


def run_stream_lister(run, generator, creators):
    while not run.is_finished.wait(generator.uniform(0, 0.4)):
        creator, start_time = generator.choice(creators), get_time()
        response = send_backend_request(run, generator, "GET", f"/v1/creators/{creator}/streams")
        streams = [[int(stream["stream_id"]), stream["state"], stream["frame_count"]]
                   for stream in response["body"].get("streams", ())]
        run.write_event("stream_list", creator=creator, start_time=start_time, status=response["status"],
                        streams=streams)


def run_audit_reader(run, generator, creators):
    """An `audit_page` event has the first page of a query, with its times on the record's clock."""
    def parse_period(period):
        return [datetime.datetime.fromisoformat(period[key]).timestamp() + get_time() - time.time()
                for key in ("start", "end")]

    while not run.is_finished.wait(generator.uniform(1, 3)):
        creator = generator.choice(creators)
        end = int(time.time() - generator.uniform(AUDIT_MIN_AGE_SECONDS, 60))
        path = f"/v1/creators/{creator}/audit?start={end - AUDIT_PERIOD_SECONDS}&end={end}"
        response = send_backend_request(run, generator, "GET", path)
        if response["status"] == 200:
            page = response["body"]
            ranges = [[int(interval["stream_id"]), interval["first_sequence"], interval["frame_count"]]
                      for interval in page["intervals"] if interval["outcome"] == "verified"]
            run.write_event("audit_page", creator=creator, period=parse_period(page),
                            unconfirmed_periods=[parse_period(period) for period in page["unconfirmed"]],
                            verified_ranges=ranges)


async def follow_creator(run, generator, creator):
    cluster = privacy_relay.Cluster.from_config(run.cluster.config_path)
    token = run.cluster.issue_token("subscribe", "*")
    previous_id = 0
    while not run.is_finished.wait(generator.choice([0] * 8 + [3, 30])):
        subscriber = privacy_relay.Subscriber(cluster, creator, token, wait=5, previous_stream_id=previous_id)
        with contextlib.suppress(privacy_relay.RelayError):
            async with subscriber:
                pass
        if subscriber.stream_id:  # It also names a stream that could not be opened, because it has ended.
            run.write_event("next_stream", creator=creator, previous_id=previous_id,
                            stream_id=subscriber.stream_id, skipped_id=subscriber.skipped_stream_id)
            previous_id = subscriber.stream_id


def run_follower(run, generator, creator):
    """Requests each stream after the previous one, sometimes so late that further ones have started."""
    asyncio.run(follow_creator(run, generator, creator))
