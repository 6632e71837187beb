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
    wait_start_stream_id: int = 0


@dataclass
class PlacementResponse:
    request_id: int = 0
    error: Error | None = None
    placement: Placement | None = None
    ticket: bytes = b""
    stream_token: bytes = b""
    unstored_replacements: bytes = b""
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
    "dWVuY2UimwIKDUxvY2F0ZVJlcXVlc3QSHQoKcmVxdWVzdF9pZBgBIAEoBlIJcmVxdWVzdElkEhQKBXRva2VuGAIgASgJUgV0b2tl"
    "bhIdCgpjcmVhdG9yX2lkGAMgASgGUgljcmVhdG9ySWQSGwoJc3RyZWFtX2lkGAQgASgGUghzdHJlYW1JZBIhCgxzdHJlYW1fdG9r"
    "ZW4YBSABKAxSC3N0cmVhbVRva2VuEiwKEnByZXZpb3VzX3N0cmVhbV9pZBgGIAEoBlIQcHJldmlvdXNTdHJlYW1JZBIXCgd3YWl0"
    "X21zGAcgASgEUgZ3YWl0TXMSLwoUd2FpdF9zdGFydF9zdHJlYW1faWQYCCABKAZSEXdhaXRTdGFydFN0cmVhbUlkIuICChFQbGFj"
    "ZW1lbnRSZXNwb25zZRIdCgpyZXF1ZXN0X2lkGAEgASgGUglyZXF1ZXN0SWQSLwoFZXJyb3IYAiABKAsyGS5wcml2YWN5X3JlbGF5"
    "LndpcmUuRXJyb3JSBWVycm9yEjsKCXBsYWNlbWVudBgDIAEoCzIdLnByaXZhY3lfcmVsYXkud2lyZS5QbGFjZW1lbnRSCXBsYWNl"
    "bWVudBIWCgZ0aWNrZXQYBCABKAxSBnRpY2tldBIhCgxzdHJlYW1fdG9rZW4YBSABKAxSC3N0cmVhbVRva2VuEjMKFXVuc3RvcmVk"
    "X3JlcGxhY2VtZW50cxgGIAEoDFIUdW5zdG9yZWRSZXBsYWNlbWVudHMSKgoRc2tpcHBlZF9zdHJlYW1faWQYByABKAZSD3NraXBw"
    "ZWRTdHJlYW1JZBIkCg5sYXN0X3N0cmVhbV9pZBgIIAEoBlIMbGFzdFN0cmVhbUlkIqIBCgRQaW5nEhsKCXN0cmVhbV9pZBgBIAEo"
    "BlIIc3RyZWFtSWQSFAoFdG9rZW4YAiABKAlSBXRva2VuEiEKDHN0cmVhbV90b2tlbhgDIAEoDFILc3RyZWFtVG9rZW4SIQoMc2Vu"
    "ZHNfaGVkZ2VzGAQgASgIUgtzZW5kc0hlZGdlcxIhCgxwcm9iZV9udW1iZXIYBSABKA1SC3Byb2JlTnVtYmVyIooBCgRQb25nEhkK"
    "CGlzX3JlYWR5GAEgASgIUgdpc1JlYWR5Eh0KCmhhc19zdHJlYW0YAiABKAhSCWhhc1N0cmVhbRIlCg5hY2NlcHRzX2hlZGdlcxgD"
    "IAEoCFINYWNjZXB0c0hlZGdlcxIhCgxwcm9iZV9udW1iZXIYBCABKA1SC3Byb2JlTnVtYmVyIvkBCgtQdWJsaXNoT3BlbhIUCgV0"
    "b2tlbhgBIAEoCVIFdG9rZW4SHQoKY3JlYXRvcl9pZBgCIAEoBlIJY3JlYXRvcklkEhsKCXN0cmVhbV9pZBgDIAEoBlIIc3RyZWFt"
    "SWQSFAoFZXBvY2gYBCABKA1SBWVwb2NoEiUKDmZpcnN0X3NlcXVlbmNlGAUgASgEUg1maXJzdFNlcXVlbmNlEhkKCGlzX2VuZGVk"
    "GAYgASgIUgdpc0VuZGVkEiEKDHN0cmVhbV90b2tlbhgHIAEoDFILc3RyZWFtVG9rZW4SHQoKaXNfaGVkZ2luZxgIIAEoCFIJaXNI"
    "ZWRnaW5nIvQBCg1QdWJsaXNoVXBkYXRlEjsKCXBsYWNlbWVudBgBIAEoCzIdLnByaXZhY3lfcmVsYXkud2lyZS5QbGFjZW1lbnRS"
    "CXBsYWNlbWVudBI4CghyZWRpcmVjdBgCIAEoDjIcLnByaXZhY3lfcmVsYXkud2lyZS5SZWRpcmVjdFIIcmVkaXJlY3QSGQoIaXNf"
    "ZW5kZWQYAyABKAhSB2lzRW5kZWQSJgoPaXNfZW5kX3JlY29yZGVkGAUgASgIUg1pc0VuZFJlY29yZGVkEiMKDW9taXRfcGF5bG9h"
    "ZHMYBCABKAhSDG9taXRQYXlsb2Fkc0oECAYQByIOCgxQdWJsaXNoTW92ZWQiLwoKUHVibGlzaEVuZBIhCgxlbmRfc2VxdWVuY2UY"
    "ASABKARSC2VuZFNlcXVlbmNlIu0CCglTdWJzY3JpYmUSJwoPc3Vic2NyaXB0aW9uX2lkGAEgASgNUg5zdWJzY3JpcHRpb25JZBIU"
    "CgV0b2tlbhgCIAEoCVIFdG9rZW4SHQoKY3JlYXRvcl9pZBgDIAEoBlIJY3JlYXRvcklkEhsKCXN0cmVhbV9pZBgEIAEoBlIIc3Ry"
    "ZWFtSWQSKgoOZmlyc3Rfc2VxdWVuY2UYBSABKARIAFINZmlyc3RTZXF1ZW5jZYgBARIZCghpc193YXRjaBgGIAEoCFIHaXNXYXRj"
    "aBIbCglpc19yZXN1bWUYByABKAhSCGlzUmVzdW1lEiEKDHN0cmVhbV90b2tlbhgIIAEoDFILc3RyZWFtVG9rZW4SFwoHd2FpdF9t"
    "cxgJIAEoBFIGd2FpdE1zEjIKFWFjY2VwdHNfaGVkZ2VkX2ZyYW1lcxgKIAEoCFITYWNjZXB0c0hlZGdlZEZyYW1lc0IRCg9fZmly"
    "c3Rfc2VxdWVuY2UiNgoLVW5zdWJzY3JpYmUSJwoPc3Vic2NyaXB0aW9uX2lkGAEgASgNUg5zdWJzY3JpcHRpb25JZCK2BAoSU3Vi"
    "c2NyaXB0aW9uVXBkYXRlEicKD3N1YnNjcmlwdGlvbl9pZBgBIAEoDVIOc3Vic2NyaXB0aW9uSWQSLwoFZXJyb3IYAiABKAsyGS5w"
    "cml2YWN5X3JlbGF5LndpcmUuRXJyb3JSBWVycm9yEjsKCXBsYWNlbWVudBgDIAEoCzIdLnByaXZhY3lfcmVsYXkud2lyZS5QbGFj"
    "ZW1lbnRSCXBsYWNlbWVudBIUCgVlcG9jaBgEIAEoDVIFZXBvY2gSMAoUZXBvY2hfZmlyc3Rfc2VxdWVuY2UYBSABKARSEmVwb2No"
    "Rmlyc3RTZXF1ZW5jZRIjCg1pc19zdXBlcnNlZGVkGAYgASgIUgxpc1N1cGVyc2VkZWQSKAoNbmV4dF9zZXF1ZW5jZRgHIAEoBEgA"
    "UgxuZXh0U2VxdWVuY2WIAQESJgoMZW5kX3NlcXVlbmNlGAggASgESAFSC2VuZFNlcXVlbmNliAEBEh8KC2lzX3JlcGxhY2VkGAkg"
    "ASgIUgppc1JlcGxhY2VkEioKEWZyYW1lc19wZXJfc2Vjb25kGAogASgBUg9mcmFtZXNQZXJTZWNvbmQSNwoGZm9ybWF0GAsgASgO"
    "Mh8ucHJpdmFjeV9yZWxheS53aXJlLkZyYW1lRm9ybWF0UgZmb3JtYXQSIQoMc3RyZWFtX3Rva2VuGAwgASgMUgtzdHJlYW1Ub2tl"
    "bkIQCg5fbmV4dF9zZXF1ZW5jZUIPCg1fZW5kX3NlcXVlbmNlKuwBCglFcnJvckNvZGUSFQoRRVJST1JfVU5TUEVDSUZJRUQQABIN"
    "CglNQUxGT1JNRUQQARINCglPVkVSU0laRUQQAhIXChNVTlNVUFBPUlRFRF9WRVJTSU9OEAMSEAoMVU5BVVRIT1JJWkVEEAQSDgoK"
    "Tk9UX0xFQURFUhAFEg8KC1VOQVZBSUxBQkxFEAYSDwoLTk9fQ0FQQUNJVFkQBxISCg5VTktOT1dOX1NUUkVBTRAIEg8KC1NUQUxF"
    "X0VQT0NIEAkSEwoPU1RSRUFNX1JFUExBQ0VEEAoSEwoPU0xPV19TVUJTQ1JJQkVSEAsqQwoLRnJhbWVGb3JtYXQSGgoWRlJBTUVf"
    "Rk9STUFUX1NZTlRIRVRJQxAAEhgKFEZSQU1FX0ZPUk1BVF9QSUNUVVJFEAEqTAoIUmVkaXJlY3QSEQoNUkVESVJFQ1RfTk9ORRAA"
    "EhUKEVJFRElSRUNUX0dSQUNFRlVMEAESFgoSUkVESVJFQ1RfSU1NRURJQVRFEAJiBnByb3RvMw=="
)
