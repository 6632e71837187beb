#!/usr/bin/python3
"""Receives the webhooks of docs/reference/events.md on a loopback port, and prints each event once."""
import argparse
import http.server
import json
from pathlib import Path

from privacy_relay import WebhookError, verify_webhook


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, required=True)
    parser.add_argument("--secret-file", type=Path, required=True)
    arguments = parser.parse_args()
    secret = arguments.secret_file.read_text().split()[0]
    seen_ids: set[str] = set()  # A real backend keeps them in its database, with each event's effect.

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            try:
                events = verify_webhook(secret, dict(self.headers), body)
            except WebhookError as error:
                self.send_error(401, explain=str(error))
                return
            for event in events:
                if event.id not in seen_ids:
                    seen_ids.add(event.id)
                    print(event.type, json.dumps(event.data), flush=True)
            self.send_response(204)
            self.end_headers()

    http.server.HTTPServer(("127.0.0.1", arguments.port), Handler).serve_forever()


if __name__ == "__main__":
    main()
