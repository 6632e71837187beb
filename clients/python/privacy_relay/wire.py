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


@dataclass
class PlacementResponse:
    request_id: int = 0
    error: Error | None = None
    placement: Placement | None = None
    ticket: bytes = b""
    stream_token: bytes = b""
    unstored_replacements: bytes = b""


@dataclass
class Ping:
    stream_id: int = 0
    token: str = ""
    stream_token: bytes = b""


@dataclass
class Pong:
    is_ready: bool = False
    has_stream: bool = False


@dataclass
class PublishOpen:
    token: str = ""
    creator_id: int = 0
    stream_id: int = 0
    epoch: int = 0
    first_sequence: int = 0
    is_ended: bool = False
    stream_token: bytes = b""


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
    "cXVlbmNliAEBQg8KDV9lbmRfc2VxdWVuY2UigQEKDVJlbGF5RW5kcG9pbnQSGAoHYWRkcmVzcxgBIAEoCVIHYWRkcmVzcxIbCglu"
    "b2RlX25hbWUYAiABKAlSCG5vZGVOYW1lEiUKDmZhaWx1cmVfZG9tYWluGAMgASgJUg1mYWlsdXJlRG9tYWluEhIKBHpvbmUYBCAB"
    "KAlSBHpvbmUimgIKCVBsYWNlbWVudBIbCglzdHJlYW1faWQYASABKAZSCHN0cmVhbUlkEh0KCmNyZWF0b3JfaWQYAiABKAZSCWNy"
    "ZWF0b3JJZBIeCgpnZW5lcmF0aW9uGAMgASgEUgpnZW5lcmF0aW9uEjsKB3ByaW1hcnkYBCABKAsyIS5wcml2YWN5X3JlbGF5Lndp"
    "cmUuUmVsYXlFbmRwb2ludFIHcHJpbWFyeRI7CgdzdGFuZGJ5GAUgASgLMiEucHJpdmFjeV9yZWxheS53aXJlLlJlbGF5RW5kcG9p"
    "bnRSB3N0YW5kYnkSJgoMZW5kX3NlcXVlbmNlGAYgASgESABSC2VuZFNlcXVlbmNliAEBQg8KDV9lbmRfc2VxdWVuY2UihQIKDEFk"
    "bWl0UmVxdWVzdBIdCgpyZXF1ZXN0X2lkGAEgASgGUglyZXF1ZXN0SWQSFAoFdG9rZW4YAiABKAlSBXRva2VuEh0KCmNyZWF0b3Jf"
    "aWQYAyABKAZSCWNyZWF0b3JJZBIqChFmcmFtZXNfcGVyX3NlY29uZBgEIAEoAVIPZnJhbWVzUGVyU2Vjb25kEigKEGJ5dGVzX3Bl"
    "cl9zZWNvbmQYBSABKAFSDmJ5dGVzUGVyU2Vjb25kEjcKBmZvcm1hdBgGIAEoDjIfLnByaXZhY3lfcmVsYXkud2lyZS5GcmFtZUZv"
    "cm1hdFIGZm9ybWF0EhIKBHpvbmUYByABKAlSBHpvbmUijgIKDVJlc3VtZVJlcXVlc3QSHQoKcmVxdWVzdF9pZBgBIAEoBlIJcmVx"
    "dWVzdElkEhQKBXRva2VuGAIgASgJUgV0b2tlbhIWCgZ0aWNrZXQYAyABKAxSBnRpY2tldBIrChFmYWlsZWRfZ2VuZXJhdGlvbhgE"
    "IAEoBFIQZmFpbGVkR2VuZXJhdGlvbhImCgxlbmRfc2VxdWVuY2UYBSABKARIAFILZW5kU2VxdWVuY2WIAQESIQoMc3RyZWFtX3Rv"
    "a2VuGAYgASgMUgtzdHJlYW1Ub2tlbhInCg91bnVzYWJsZV9yZWxheXMYByADKAlSDnVudXNhYmxlUmVsYXlzQg8KDV9lbmRfc2Vx"
    "dWVuY2Ui6gEKDUxvY2F0ZVJlcXVlc3QSHQoKcmVxdWVzdF9pZBgBIAEoBlIJcmVxdWVzdElkEhQKBXRva2VuGAIgASgJUgV0b2tl"
    "bhIdCgpjcmVhdG9yX2lkGAMgASgGUgljcmVhdG9ySWQSGwoJc3RyZWFtX2lkGAQgASgGUghzdHJlYW1JZBIhCgxzdHJlYW1fdG9r"
    "ZW4YBSABKAxSC3N0cmVhbVRva2VuEiwKEnByZXZpb3VzX3N0cmVhbV9pZBgGIAEoBlIQcHJldmlvdXNTdHJlYW1JZBIXCgd3YWl0"
    "X21zGAcgASgEUgZ3YWl0TXMikAIKEVBsYWNlbWVudFJlc3BvbnNlEh0KCnJlcXVlc3RfaWQYASABKAZSCXJlcXVlc3RJZBIvCgVl"
    "cnJvchgCIAEoCzIZLnByaXZhY3lfcmVsYXkud2lyZS5FcnJvclIFZXJyb3ISOwoJcGxhY2VtZW50GAMgASgLMh0ucHJpdmFjeV9y"
    "ZWxheS53aXJlLlBsYWNlbWVudFIJcGxhY2VtZW50EhYKBnRpY2tldBgEIAEoDFIGdGlja2V0EiEKDHN0cmVhbV90b2tlbhgFIAEo"
    "DFILc3RyZWFtVG9rZW4SMwoVdW5zdG9yZWRfcmVwbGFjZW1lbnRzGAYgASgMUhR1bnN0b3JlZFJlcGxhY2VtZW50cyJcCgRQaW5n"
    "EhsKCXN0cmVhbV9pZBgBIAEoBlIIc3RyZWFtSWQSFAoFdG9rZW4YAiABKAlSBXRva2VuEiEKDHN0cmVhbV90b2tlbhgDIAEoDFIL"
    "c3RyZWFtVG9rZW4iQAoEUG9uZxIZCghpc19yZWFkeRgBIAEoCFIHaXNSZWFkeRIdCgpoYXNfc3RyZWFtGAIgASgIUgloYXNTdHJl"
    "YW0i2gEKC1B1Ymxpc2hPcGVuEhQKBXRva2VuGAEgASgJUgV0b2tlbhIdCgpjcmVhdG9yX2lkGAIgASgGUgljcmVhdG9ySWQSGwoJ"
    "c3RyZWFtX2lkGAMgASgGUghzdHJlYW1JZBIUCgVlcG9jaBgEIAEoDVIFZXBvY2gSJQoOZmlyc3Rfc2VxdWVuY2UYBSABKARSDWZp"
    "cnN0U2VxdWVuY2USGQoIaXNfZW5kZWQYBiABKAhSB2lzRW5kZWQSIQoMc3RyZWFtX3Rva2VuGAcgASgMUgtzdHJlYW1Ub2tlbiL0"
    "AQoNUHVibGlzaFVwZGF0ZRI7CglwbGFjZW1lbnQYASABKAsyHS5wcml2YWN5X3JlbGF5LndpcmUuUGxhY2VtZW50UglwbGFjZW1l"
    "bnQSOAoIcmVkaXJlY3QYAiABKA4yHC5wcml2YWN5X3JlbGF5LndpcmUuUmVkaXJlY3RSCHJlZGlyZWN0EhkKCGlzX2VuZGVkGAMg"
    "ASgIUgdpc0VuZGVkEiYKD2lzX2VuZF9yZWNvcmRlZBgFIAEoCFINaXNFbmRSZWNvcmRlZBIjCg1vbWl0X3BheWxvYWRzGAQgASgI"
    "UgxvbWl0UGF5bG9hZHNKBAgGEAciDgoMUHVibGlzaE1vdmVkIi8KClB1Ymxpc2hFbmQSIQoMZW5kX3NlcXVlbmNlGAEgASgEUgtl"
    "bmRTZXF1ZW5jZSK5AgoJU3Vic2NyaWJlEicKD3N1YnNjcmlwdGlvbl9pZBgBIAEoDVIOc3Vic2NyaXB0aW9uSWQSFAoFdG9rZW4Y"
    "AiABKAlSBXRva2VuEh0KCmNyZWF0b3JfaWQYAyABKAZSCWNyZWF0b3JJZBIbCglzdHJlYW1faWQYBCABKAZSCHN0cmVhbUlkEioK"
    "DmZpcnN0X3NlcXVlbmNlGAUgASgESABSDWZpcnN0U2VxdWVuY2WIAQESGQoIaXNfd2F0Y2gYBiABKAhSB2lzV2F0Y2gSGwoJaXNf"
    "cmVzdW1lGAcgASgIUghpc1Jlc3VtZRIhCgxzdHJlYW1fdG9rZW4YCCABKAxSC3N0cmVhbVRva2VuEhcKB3dhaXRfbXMYCSABKARS"
    "BndhaXRNc0IRCg9fZmlyc3Rfc2VxdWVuY2UiNgoLVW5zdWJzY3JpYmUSJwoPc3Vic2NyaXB0aW9uX2lkGAEgASgNUg5zdWJzY3Jp"
    "cHRpb25JZCK2BAoSU3Vic2NyaXB0aW9uVXBkYXRlEicKD3N1YnNjcmlwdGlvbl9pZBgBIAEoDVIOc3Vic2NyaXB0aW9uSWQSLwoF"
    "ZXJyb3IYAiABKAsyGS5wcml2YWN5X3JlbGF5LndpcmUuRXJyb3JSBWVycm9yEjsKCXBsYWNlbWVudBgDIAEoCzIdLnByaXZhY3lf"
    "cmVsYXkud2lyZS5QbGFjZW1lbnRSCXBsYWNlbWVudBIUCgVlcG9jaBgEIAEoDVIFZXBvY2gSMAoUZXBvY2hfZmlyc3Rfc2VxdWVu"
    "Y2UYBSABKARSEmVwb2NoRmlyc3RTZXF1ZW5jZRIjCg1pc19zdXBlcnNlZGVkGAYgASgIUgxpc1N1cGVyc2VkZWQSKAoNbmV4dF9z"
    "ZXF1ZW5jZRgHIAEoBEgAUgxuZXh0U2VxdWVuY2WIAQESJgoMZW5kX3NlcXVlbmNlGAggASgESAFSC2VuZFNlcXVlbmNliAEBEh8K"
    "C2lzX3JlcGxhY2VkGAkgASgIUgppc1JlcGxhY2VkEioKEWZyYW1lc19wZXJfc2Vjb25kGAogASgBUg9mcmFtZXNQZXJTZWNvbmQS"
    "NwoGZm9ybWF0GAsgASgOMh8ucHJpdmFjeV9yZWxheS53aXJlLkZyYW1lRm9ybWF0UgZmb3JtYXQSIQoMc3RyZWFtX3Rva2VuGAwg"
    "ASgMUgtzdHJlYW1Ub2tlbkIQCg5fbmV4dF9zZXF1ZW5jZUIPCg1fZW5kX3NlcXVlbmNlKuwBCglFcnJvckNvZGUSFQoRRVJST1Jf"
    "VU5TUEVDSUZJRUQQABINCglNQUxGT1JNRUQQARINCglPVkVSU0laRUQQAhIXChNVTlNVUFBPUlRFRF9WRVJTSU9OEAMSEAoMVU5B"
    "VVRIT1JJWkVEEAQSDgoKTk9UX0xFQURFUhAFEg8KC1VOQVZBSUxBQkxFEAYSDwoLTk9fQ0FQQUNJVFkQBxISCg5VTktOT1dOX1NU"
    "UkVBTRAIEg8KC1NUQUxFX0VQT0NIEAkSEwoPU1RSRUFNX1JFUExBQ0VEEAoSEwoPU0xPV19TVUJTQ1JJQkVSEAsqQwoLRnJhbWVG"
    "b3JtYXQSGgoWRlJBTUVfRk9STUFUX1NZTlRIRVRJQxAAEhgKFEZSQU1FX0ZPUk1BVF9QSUNUVVJFEAEqTAoIUmVkaXJlY3QSEQoN"
    "UkVESVJFQ1RfTk9ORRAAEhUKEVJFRElSRUNUX0dSQUNFRlVMEAESFgoSUkVESVJFQ1RfSU1NRURJQVRFEAJiBnByb3RvMw=="
)
