"""asyncio client of privacy-relay. It implements protocol.md and backend-api.md."""
from .backend import Audit, CreatorStreams, StreamInfo
from .cluster import Cell, Cluster, Token
from .errors import (ApiError, ClientError, ErrorCode, FaceError, RefusalError, RelayError,
                     VersionConflictError, WebhookError)
from .faces import Face, FaceRegistry, Guest
from .frames import BlackReason, Frame, encode_frame
from .publisher import Publisher
from .subscriber import Subscriber
from .webhooks import Event, verify_webhook

__all__ = [
    "ApiError", "Audit", "BlackReason", "Cell", "ClientError", "Cluster", "CreatorStreams", "ErrorCode",
    "Event", "Face", "FaceError", "FaceRegistry", "Frame", "Guest", "Publisher", "RefusalError", "RelayError",
    "StreamInfo", "Subscriber", "Token", "VersionConflictError", "WebhookError", "encode_frame",
    "verify_webhook",
]
