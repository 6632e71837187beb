"""asyncio client of privacy-relay. It implements docs/protocol.md and docs/backend-api.md."""
from .backend import Audit, CreatorStreams, StreamInfo
from .cluster import Cluster, Token
from .errors import ApiError, ClientError, ErrorCode, FaceError, RefusalError, RelayError, VersionConflictError
from .faces import Face, FaceRegistry, Guest
from .frames import BlackReason, Frame, encode_frame
from .publisher import Publisher
from .subscriber import Subscriber

__all__ = [
    "ApiError", "Audit", "BlackReason", "ClientError", "Cluster", "CreatorStreams", "ErrorCode", "Face",
    "FaceError", "FaceRegistry", "Frame", "Guest", "Publisher", "RefusalError", "RelayError", "StreamInfo",
    "Subscriber", "Token", "VersionConflictError", "encode_frame",
]
