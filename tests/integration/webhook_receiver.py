"""A receiver of webhooks on a loopback port, which verifies each request and checks its schema."""
import base64
import http.server
import json
import os
import threading

import jsonschema

from api_support import RESOLVER, SPECIFICATION
from cluster import wait_until
from python_client_support import client


class WebhookReceiver:
    """It refuses requests with an event of `refused_type`, and answers only while `is_responsive` is set."""

    def __init__(self, directory):
        self.secret = "whsec_" + base64.b64encode(os.urandom(32)).decode()
        self.events, self.refused_requests, self.refused_type = [], [], None
        self.is_responsive = threading.Event()
        self.is_responsive.set()
        receiver = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self):
                body = self.rfile.read(int(self.headers["content-length"]))
                events = client.verify_webhook(receiver.secret, self.headers, body)
                jsonschema.Draft202012Validator(SPECIFICATION["components"]["schemas"]["EventBatch"],
                                                resolver=RESOLVER).validate(json.loads(body))
                is_refused = receiver.refused_type in [event.type for event in events]
                if is_refused:
                    receiver.refused_requests.append((dict(self.headers), body))
                else:
                    receiver.events.extend(events)
                receiver.is_responsive.wait()
                self.send_response(500 if is_refused else 204)
                self.send_header("content-length", "0")
                self.end_headers()

            def log_message(self, *arguments):
                pass

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        # The first secret stands for one that is being replaced.
        (directory / "webhook.secret").write_text(f"whsec_{'A' * 32}\n{self.secret}\n")
        self.settings = (f'[events]\nurl = "http://127.0.0.1:{self.server.server_port}/hook"\n'
                         f'secret_path = "{directory}/webhook.secret"\n')

    def close(self):
        self.is_responsive.set()
        self.server.shutdown()
        self.server.server_close()

    def wait_for_event(self, event_type, creator, timeout=40, **data):
        """Return the first such event."""
        expected = {"creator_id": str(creator), **data}.items()

        def find_event():
            return next((event for event in self.events
                         if event.type == event_type and expected <= event.data.items()), None)
        return wait_until(find_event, timeout, f"{event_type} of creator {creator}")
