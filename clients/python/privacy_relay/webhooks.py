"""The receiving side of docs/reference/events.md."""
import base64
import hmac
import json
import time
from collections.abc import Mapping
from dataclasses import dataclass
from datetime import datetime
from typing import Any

from .errors import WebhookError

_MAX_CLOCK_DIFFERENCE = 300


@dataclass(frozen=True)
class Event:
    id: str
    type: str
    timestamp: datetime
    data: dict[str, Any]


def verify_webhook(secret: str, headers: Mapping[str, str], body: bytes) -> list[Event]:
    """Return the events of a request, or raise WebhookError. `secret` is "whsec_...", and `body` is raw."""
    key = base64.b64decode(secret.strip().removeprefix("whsec_"), validate=True)
    if not key:
        raise ValueError("secret is empty")
    fields = {name.lower(): value for name, value in headers.items()}
    message_id, timestamp, signatures = (fields.get(f"webhook-{name}", "")
                                         for name in ("id", "timestamp", "signature"))
    digest = hmac.digest(key, f"{message_id}.{timestamp}.".encode(errors="replace") + body, "sha256")
    if not any(hmac.compare_digest(b"v1," + base64.b64encode(digest), signature)
               for signature in signatures.encode(errors="replace").split()):
        raise WebhookError("webhook-signature has no signature of this body under secret")
    if abs(time.time() - int(timestamp)) > _MAX_CLOCK_DIFFERENCE:
        raise WebhookError(f"webhook-timestamp is {timestamp}, expected a time within "
                           f"{_MAX_CLOCK_DIFFERENCE} s of {time.time():.0f}")
    return [Event(event["id"], event["type"], datetime.fromisoformat(event["timestamp"]), event["data"])
            for event in json.loads(body)["data"]["events"]]
