"""The exceptions of this package. An invalid argument raises ValueError."""
import enum


class ErrorCode(enum.IntEnum):
    ERROR_UNSPECIFIED = 0
    MALFORMED = 1
    OVERSIZED = 2
    UNSUPPORTED_VERSION = 3
    UNAUTHORIZED = 4
    NOT_LEADER = 5
    UNAVAILABLE = 6
    NO_CAPACITY = 7
    UNKNOWN_STREAM = 8
    STALE_EPOCH = 9
    STREAM_REPLACED = 10
    SLOW_SUBSCRIBER = 11
    STREAM_TERMINATED = 12
    WRONG_CELL = 13

    @classmethod
    def _missing_(cls, value: object) -> "ErrorCode":
        return cls.ERROR_UNSPECIFIED


class ClientError(Exception):
    """The base class of this package's exceptions."""


class RelayError(ClientError):
    """A refusal by a relay or controller. A timeout or connection failure has the code UNAVAILABLE."""

    def __init__(self, code: ErrorCode, description: str, retry_after: float = 0,
                 end_sequence: int | None = None) -> None:
        super().__init__(f"{code.name}: {description}")
        self.code = code
        self.retry_after = retry_after  # In seconds; 0 if the server named no delay.
        self.end_sequence = end_sequence  # The frame count of a stream that cannot resume because it ended.


class ApiError(ClientError):
    """A failed HTTP request. `status` is the HTTP status; after 503 a write may still be applied."""

    def __init__(self, status: int, description: str) -> None:
        super().__init__(f"HTTP {status}: {description}")
        self.status = status


FaceError = ApiError


class VersionConflictError(ApiError):
    """`expected_version` was not the current version."""

    def __init__(self, description: str, current_version: int) -> None:
        super().__init__(409, f"{description} (the current version is {current_version})")
        self.current_version = current_version


class RefusalError(ApiError):
    """A photograph or a guest is refused. `cause` is one of backend-api.md, such as "blurred"."""

    def __init__(self, description: str, cause: str, photograph_index: int | None) -> None:
        super().__init__(422, description)
        self.cause = cause
        self.photograph_index = photograph_index


class WebhookError(ClientError):
    """A webhook request is not from the cluster, or is too old."""
