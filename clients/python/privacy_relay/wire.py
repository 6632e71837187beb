"""The protobuf messages of docs/protocol.md. scripts/generate_python_messages.py writes this file."""
from __future__ import annotations

from dataclasses import dataclass


@dataclass
class Error:
    code: int = 0
    description: str = ""
    retry_after_ms: int = 0
    stream_id: int = 0
    end_sequence: int | None = None


@dataclass
class RelayEndpoint:
    address: str = ""
    node_name: str = ""
    failure_domain: str = ""
    zone: str = ""
    disk_id: int = 0


@dataclass
class Placement:
    stream_id: int = 0
    creator_id: int = 0
    generation: int = 0
    primary: RelayEndpoint | None = None
    standby: RelayEndpoint | None = None
    end_sequence: int | None = None


@dataclass
class AdmitRequest:
    request_id: int = 0
    token: str = ""
    creator_id: int = 0
    frames_per_second: float = 0
    bytes_per_second: float = 0
    format: int = 0
    zone: str = ""


@dataclass
class ResumeRequest:
    request_id: int = 0
    token: str = ""
    ticket: bytes = b""
    failed_generation: int = 0
    end_sequence: int | None = None
    stream_token: bytes = b""
    unusable_relays: tuple[str, ...] = ()


@dataclass
class LocateRequest:
    request_id: int = 0
    token: str = ""
    creator_id: int = 0
    stream_id: int = 0
    stream_token: bytes = b""
    previous_stream_id: int = 0
    wait_ms: int = 0
    wait_start_stream_id: int = 0
    watch_ms: int = 0


@dataclass
class PlacementResponse:
    request_id: int = 0
    error: Error | None = None
    placement: Placement | None = None
    ticket: bytes = b""
    stream_token: bytes = b""
    skipped_stream_id: int = 0
    last_stream_id: int = 0


@dataclass
class Ping:
    stream_id: int = 0
    token: str = ""
    stream_token: bytes = b""
    sends_hedges: bool = False
    probe_number: int = 0


@dataclass
class Pong:
    is_ready: bool = False
    has_stream: bool = False
    accepts_hedges: bool = False
    probe_number: int = 0
    is_gray: bool = False


@dataclass
class PublishOpen:
    token: str = ""
    creator_id: int = 0
    stream_id: int = 0
    epoch: int = 0
    first_sequence: int = 0
    is_ended: bool = False
    stream_token: bytes = b""
    is_hedging: bool = False


@dataclass
class PublishUpdate:
    placement: Placement | None = None
    redirect: int = 0
    is_ended: bool = False
    omit_payloads: bool = False
    is_end_recorded: bool = False


@dataclass
class PublishMoved:
    pass


@dataclass
class PublishEnd:
    end_sequence: int = 0


@dataclass
class Subscribe:
    subscription_id: int = 0
    token: str = ""
    creator_id: int = 0
    stream_id: int = 0
    first_sequence: int | None = None
    is_watch: bool = False
    is_resume: bool = False
    stream_token: bytes = b""
    wait_ms: int = 0
    accepts_hedged_frames: bool = False


@dataclass
class Unsubscribe:
    subscription_id: int = 0


@dataclass
class SubscriptionUpdate:
    subscription_id: int = 0
    error: Error | None = None
    placement: Placement | None = None
    epoch: int = 0
    epoch_first_sequence: int = 0
    is_superseded: bool = False
    next_sequence: int | None = None
    end_sequence: int | None = None
    is_replaced: bool = False
    frames_per_second: float = 0
    format: int = 0
    stream_token: bytes = b""


FILE_DESCRIPTOR_BASE64 = (
    "Cgp3aXJlLnByb3RvEhJwcml2YWN5X3JlbGF5LndpcmUi2AEKBUVycm9yEjEKBGNvZGUYASABKA4yHS5wcml2YWN5X3JlbGF5Lndp"
    "cmUuRXJyb3JDb2RlUgRjb2RlEiAKC2Rlc2NyaXB0aW9uGAIgASgJUgtkZXNjcmlwdGlvbhIkCg5yZXRyeV9hZnRlcl9tcxgDIAEo"
    "DVIMcmV0cnlBZnRlck1zEhsKCXN0cmVhbV9pZBgEIAEoBlIIc3RyZWFtSWQSJgoMZW5kX3NlcXVlbmNlGAUgASgESABSC2VuZFNl"
    "cXVlbmNliAEBQg8KDV9lbmRfc2VxdWVuY2UimgEKDVJlbGF5RW5kcG9pbnQSGAoHYWRkcmVzcxgBIAEoCVIHYWRkcmVzcxIbCglu"
    "b2RlX25hbWUYAiABKAlSCG5vZGVOYW1lEiUKDmZhaWx1cmVfZG9tYWluGAMgASgJUg1mYWlsdXJlRG9tYWluEhIKBHpvbmUYBCAB"
    "KAlSBHpvbmUSFwoHZGlza19pZBgFIAEoBlIGZGlza0lkIpoCCglQbGFjZW1lbnQSGwoJc3RyZWFtX2lkGAEgASgGUghzdHJlYW1J"
    "ZBIdCgpjcmVhdG9yX2lkGAIgASgGUgljcmVhdG9ySWQSHgoKZ2VuZXJhdGlvbhgDIAEoBFIKZ2VuZXJhdGlvbhI7CgdwcmltYXJ5"
    "GAQgASgLMiEucHJpdmFjeV9yZWxheS53aXJlLlJlbGF5RW5kcG9pbnRSB3ByaW1hcnkSOwoHc3RhbmRieRgFIAEoCzIhLnByaXZh"
    "Y3lfcmVsYXkud2lyZS5SZWxheUVuZHBvaW50UgdzdGFuZGJ5EiYKDGVuZF9zZXF1ZW5jZRgGIAEoBEgAUgtlbmRTZXF1ZW5jZYgB"
    "AUIPCg1fZW5kX3NlcXVlbmNlIoUCCgxBZG1pdFJlcXVlc3QSHQoKcmVxdWVzdF9pZBgBIAEoBlIJcmVxdWVzdElkEhQKBXRva2Vu"
    "GAIgASgJUgV0b2tlbhIdCgpjcmVhdG9yX2lkGAMgASgGUgljcmVhdG9ySWQSKgoRZnJhbWVzX3Blcl9zZWNvbmQYBCABKAFSD2Zy"
    "YW1lc1BlclNlY29uZBIoChBieXRlc19wZXJfc2Vjb25kGAUgASgBUg5ieXRlc1BlclNlY29uZBI3CgZmb3JtYXQYBiABKA4yHy5w"
    "cml2YWN5X3JlbGF5LndpcmUuRnJhbWVGb3JtYXRSBmZvcm1hdBISCgR6b25lGAcgASgJUgR6b25lIo4CCg1SZXN1bWVSZXF1ZXN0"
    "Eh0KCnJlcXVlc3RfaWQYASABKAZSCXJlcXVlc3RJZBIUCgV0b2tlbhgCIAEoCVIFdG9rZW4SFgoGdGlja2V0GAMgASgMUgZ0aWNr"
    "ZXQSKwoRZmFpbGVkX2dlbmVyYXRpb24YBCABKARSEGZhaWxlZEdlbmVyYXRpb24SJgoMZW5kX3NlcXVlbmNlGAUgASgESABSC2Vu"
    "ZFNlcXVlbmNliAEBEiEKDHN0cmVhbV90b2tlbhgGIAEoDFILc3RyZWFtVG9rZW4SJwoPdW51c2FibGVfcmVsYXlzGAcgAygJUg51"
    "bnVzYWJsZVJlbGF5c0IPCg1fZW5kX3NlcXVlbmNlIrYCCg1Mb2NhdGVSZXF1ZXN0Eh0KCnJlcXVlc3RfaWQYASABKAZSCXJlcXVl"
    "c3RJZBIUCgV0b2tlbhgCIAEoCVIFdG9rZW4SHQoKY3JlYXRvcl9pZBgDIAEoBlIJY3JlYXRvcklkEhsKCXN0cmVhbV9pZBgEIAEo"
    "BlIIc3RyZWFtSWQSIQoMc3RyZWFtX3Rva2VuGAUgASgMUgtzdHJlYW1Ub2tlbhIsChJwcmV2aW91c19zdHJlYW1faWQYBiABKAZS"
    "EHByZXZpb3VzU3RyZWFtSWQSFwoHd2FpdF9tcxgHIAEoBFIGd2FpdE1zEi8KFHdhaXRfc3RhcnRfc3RyZWFtX2lkGAggASgGUhF3"
    "YWl0U3RhcnRTdHJlYW1JZBIZCgh3YXRjaF9tcxgUIAEoDVIHd2F0Y2hNcyKzAgoRUGxhY2VtZW50UmVzcG9uc2USHQoKcmVxdWVz"
    "dF9pZBgBIAEoBlIJcmVxdWVzdElkEi8KBWVycm9yGAIgASgLMhkucHJpdmFjeV9yZWxheS53aXJlLkVycm9yUgVlcnJvchI7Cglw"
    "bGFjZW1lbnQYAyABKAsyHS5wcml2YWN5X3JlbGF5LndpcmUuUGxhY2VtZW50UglwbGFjZW1lbnQSFgoGdGlja2V0GAQgASgMUgZ0"
    "aWNrZXQSIQoMc3RyZWFtX3Rva2VuGAUgASgMUgtzdHJlYW1Ub2tlbhIqChFza2lwcGVkX3N0cmVhbV9pZBgHIAEoBlIPc2tpcHBl"
    "ZFN0cmVhbUlkEiQKDmxhc3Rfc3RyZWFtX2lkGAggASgGUgxsYXN0U3RyZWFtSWRKBAgGEAciogEKBFBpbmcSGwoJc3RyZWFtX2lk"
    "GAEgASgGUghzdHJlYW1JZBIUCgV0b2tlbhgCIAEoCVIFdG9rZW4SIQoMc3RyZWFtX3Rva2VuGAMgASgMUgtzdHJlYW1Ub2tlbhIh"
    "CgxzZW5kc19oZWRnZXMYBCABKAhSC3NlbmRzSGVkZ2VzEiEKDHByb2JlX251bWJlchgFIAEoDVILcHJvYmVOdW1iZXIiowEKBFBv"
    "bmcSGQoIaXNfcmVhZHkYASABKAhSB2lzUmVhZHkSHQoKaGFzX3N0cmVhbRgCIAEoCFIJaGFzU3RyZWFtEiUKDmFjY2VwdHNfaGVk"
    "Z2VzGAMgASgIUg1hY2NlcHRzSGVkZ2VzEiEKDHByb2JlX251bWJlchgEIAEoDVILcHJvYmVOdW1iZXISFwoHaXNfZ3JheRgFIAEo"
    "CFIGaXNHcmF5IvkBCgtQdWJsaXNoT3BlbhIUCgV0b2tlbhgBIAEoCVIFdG9rZW4SHQoKY3JlYXRvcl9pZBgCIAEoBlIJY3JlYXRv"
    "cklkEhsKCXN0cmVhbV9pZBgDIAEoBlIIc3RyZWFtSWQSFAoFZXBvY2gYBCABKA1SBWVwb2NoEiUKDmZpcnN0X3NlcXVlbmNlGAUg"
    "ASgEUg1maXJzdFNlcXVlbmNlEhkKCGlzX2VuZGVkGAYgASgIUgdpc0VuZGVkEiEKDHN0cmVhbV90b2tlbhgHIAEoDFILc3RyZWFt"
    "VG9rZW4SHQoKaXNfaGVkZ2luZxgIIAEoCFIJaXNIZWRnaW5nIvQBCg1QdWJsaXNoVXBkYXRlEjsKCXBsYWNlbWVudBgBIAEoCzId"
    "LnByaXZhY3lfcmVsYXkud2lyZS5QbGFjZW1lbnRSCXBsYWNlbWVudBI4CghyZWRpcmVjdBgCIAEoDjIcLnByaXZhY3lfcmVsYXku"
    "d2lyZS5SZWRpcmVjdFIIcmVkaXJlY3QSGQoIaXNfZW5kZWQYAyABKAhSB2lzRW5kZWQSJgoPaXNfZW5kX3JlY29yZGVkGAUgASgI"
    "Ug1pc0VuZFJlY29yZGVkEiMKDW9taXRfcGF5bG9hZHMYBCABKAhSDG9taXRQYXlsb2Fkc0oECAYQByIOCgxQdWJsaXNoTW92ZWQi"
    "LwoKUHVibGlzaEVuZBIhCgxlbmRfc2VxdWVuY2UYASABKARSC2VuZFNlcXVlbmNlIu0CCglTdWJzY3JpYmUSJwoPc3Vic2NyaXB0"
    "aW9uX2lkGAEgASgNUg5zdWJzY3JpcHRpb25JZBIUCgV0b2tlbhgCIAEoCVIFdG9rZW4SHQoKY3JlYXRvcl9pZBgDIAEoBlIJY3Jl"
    "YXRvcklkEhsKCXN0cmVhbV9pZBgEIAEoBlIIc3RyZWFtSWQSKgoOZmlyc3Rfc2VxdWVuY2UYBSABKARIAFINZmlyc3RTZXF1ZW5j"
    "ZYgBARIZCghpc193YXRjaBgGIAEoCFIHaXNXYXRjaBIbCglpc19yZXN1bWUYByABKAhSCGlzUmVzdW1lEiEKDHN0cmVhbV90b2tl"
    "bhgIIAEoDFILc3RyZWFtVG9rZW4SFwoHd2FpdF9tcxgJIAEoBFIGd2FpdE1zEjIKFWFjY2VwdHNfaGVkZ2VkX2ZyYW1lcxgKIAEo"
    "CFITYWNjZXB0c0hlZGdlZEZyYW1lc0IRCg9fZmlyc3Rfc2VxdWVuY2UiNgoLVW5zdWJzY3JpYmUSJwoPc3Vic2NyaXB0aW9uX2lk"
    "GAEgASgNUg5zdWJzY3JpcHRpb25JZCK2BAoSU3Vic2NyaXB0aW9uVXBkYXRlEicKD3N1YnNjcmlwdGlvbl9pZBgBIAEoDVIOc3Vi"
    "c2NyaXB0aW9uSWQSLwoFZXJyb3IYAiABKAsyGS5wcml2YWN5X3JlbGF5LndpcmUuRXJyb3JSBWVycm9yEjsKCXBsYWNlbWVudBgD"
    "IAEoCzIdLnByaXZhY3lfcmVsYXkud2lyZS5QbGFjZW1lbnRSCXBsYWNlbWVudBIUCgVlcG9jaBgEIAEoDVIFZXBvY2gSMAoUZXBv"
    "Y2hfZmlyc3Rfc2VxdWVuY2UYBSABKARSEmVwb2NoRmlyc3RTZXF1ZW5jZRIjCg1pc19zdXBlcnNlZGVkGAYgASgIUgxpc1N1cGVy"
    "c2VkZWQSKAoNbmV4dF9zZXF1ZW5jZRgHIAEoBEgAUgxuZXh0U2VxdWVuY2WIAQESJgoMZW5kX3NlcXVlbmNlGAggASgESAFSC2Vu"
    "ZFNlcXVlbmNliAEBEh8KC2lzX3JlcGxhY2VkGAkgASgIUgppc1JlcGxhY2VkEioKEWZyYW1lc19wZXJfc2Vjb25kGAogASgBUg9m"
    "cmFtZXNQZXJTZWNvbmQSNwoGZm9ybWF0GAsgASgOMh8ucHJpdmFjeV9yZWxheS53aXJlLkZyYW1lRm9ybWF0UgZmb3JtYXQSIQoM"
    "c3RyZWFtX3Rva2VuGAwgASgMUgtzdHJlYW1Ub2tlbkIQCg5fbmV4dF9zZXF1ZW5jZUIPCg1fZW5kX3NlcXVlbmNlKuwBCglFcnJv"
    "ckNvZGUSFQoRRVJST1JfVU5TUEVDSUZJRUQQABINCglNQUxGT1JNRUQQARINCglPVkVSU0laRUQQAhIXChNVTlNVUFBPUlRFRF9W"
    "RVJTSU9OEAMSEAoMVU5BVVRIT1JJWkVEEAQSDgoKTk9UX0xFQURFUhAFEg8KC1VOQVZBSUxBQkxFEAYSDwoLTk9fQ0FQQUNJVFkQ"
    "BxISCg5VTktOT1dOX1NUUkVBTRAIEg8KC1NUQUxFX0VQT0NIEAkSEwoPU1RSRUFNX1JFUExBQ0VEEAoSEwoPU0xPV19TVUJTQ1JJ"
    "QkVSEAsqQwoLRnJhbWVGb3JtYXQSGgoWRlJBTUVfRk9STUFUX1NZTlRIRVRJQxAAEhgKFEZSQU1FX0ZPUk1BVF9QSUNUVVJFEAEq"
    "TAoIUmVkaXJlY3QSEQoNUkVESVJFQ1RfTk9ORRAAEhUKEVJFRElSRUNUX0dSQUNFRlVMEAESFgoSUkVESVJFQ1RfSU1NRURJQVRF"
    "EAJiBnByb3RvMw=="
)
