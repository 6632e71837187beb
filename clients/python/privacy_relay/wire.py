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
    "ZHNfaGVkZ2VzGAQgASgIUgtzZW5kc0hlZGdlcxIhCgxwcm9iZV9udW1iZXIYBSABKA1SC3Byb2JlTnVtYmVyIqMBCgRQb25nEhkK"
    "CGlzX3JlYWR5GAEgASgIUgdpc1JlYWR5Eh0KCmhhc19zdHJlYW0YAiABKAhSCWhhc1N0cmVhbRIlCg5hY2NlcHRzX2hlZGdlcxgD"
    "IAEoCFINYWNjZXB0c0hlZGdlcxIhCgxwcm9iZV9udW1iZXIYBCABKA1SC3Byb2JlTnVtYmVyEhcKB2lzX2dyYXkYBSABKAhSBmlz"
    "R3JheSL5AQoLUHVibGlzaE9wZW4SFAoFdG9rZW4YASABKAlSBXRva2VuEh0KCmNyZWF0b3JfaWQYAiABKAZSCWNyZWF0b3JJZBIb"
    "CglzdHJlYW1faWQYAyABKAZSCHN0cmVhbUlkEhQKBWVwb2NoGAQgASgNUgVlcG9jaBIlCg5maXJzdF9zZXF1ZW5jZRgFIAEoBFIN"
    "Zmlyc3RTZXF1ZW5jZRIZCghpc19lbmRlZBgGIAEoCFIHaXNFbmRlZBIhCgxzdHJlYW1fdG9rZW4YByABKAxSC3N0cmVhbVRva2Vu"
    "Eh0KCmlzX2hlZGdpbmcYCCABKAhSCWlzSGVkZ2luZyL0AQoNUHVibGlzaFVwZGF0ZRI7CglwbGFjZW1lbnQYASABKAsyHS5wcml2"
    "YWN5X3JlbGF5LndpcmUuUGxhY2VtZW50UglwbGFjZW1lbnQSOAoIcmVkaXJlY3QYAiABKA4yHC5wcml2YWN5X3JlbGF5LndpcmUu"
    "UmVkaXJlY3RSCHJlZGlyZWN0EhkKCGlzX2VuZGVkGAMgASgIUgdpc0VuZGVkEiYKD2lzX2VuZF9yZWNvcmRlZBgFIAEoCFINaXNF"
    "bmRSZWNvcmRlZBIjCg1vbWl0X3BheWxvYWRzGAQgASgIUgxvbWl0UGF5bG9hZHNKBAgGEAciDgoMUHVibGlzaE1vdmVkIi8KClB1"
    "Ymxpc2hFbmQSIQoMZW5kX3NlcXVlbmNlGAEgASgEUgtlbmRTZXF1ZW5jZSLtAgoJU3Vic2NyaWJlEicKD3N1YnNjcmlwdGlvbl9p"
    "ZBgBIAEoDVIOc3Vic2NyaXB0aW9uSWQSFAoFdG9rZW4YAiABKAlSBXRva2VuEh0KCmNyZWF0b3JfaWQYAyABKAZSCWNyZWF0b3JJ"
    "ZBIbCglzdHJlYW1faWQYBCABKAZSCHN0cmVhbUlkEioKDmZpcnN0X3NlcXVlbmNlGAUgASgESABSDWZpcnN0U2VxdWVuY2WIAQES"
    "GQoIaXNfd2F0Y2gYBiABKAhSB2lzV2F0Y2gSGwoJaXNfcmVzdW1lGAcgASgIUghpc1Jlc3VtZRIhCgxzdHJlYW1fdG9rZW4YCCAB"
    "KAxSC3N0cmVhbVRva2VuEhcKB3dhaXRfbXMYCSABKARSBndhaXRNcxIyChVhY2NlcHRzX2hlZGdlZF9mcmFtZXMYCiABKAhSE2Fj"
    "Y2VwdHNIZWRnZWRGcmFtZXNCEQoPX2ZpcnN0X3NlcXVlbmNlIjYKC1Vuc3Vic2NyaWJlEicKD3N1YnNjcmlwdGlvbl9pZBgBIAEo"
    "DVIOc3Vic2NyaXB0aW9uSWQitgQKElN1YnNjcmlwdGlvblVwZGF0ZRInCg9zdWJzY3JpcHRpb25faWQYASABKA1SDnN1YnNjcmlw"
    "dGlvbklkEi8KBWVycm9yGAIgASgLMhkucHJpdmFjeV9yZWxheS53aXJlLkVycm9yUgVlcnJvchI7CglwbGFjZW1lbnQYAyABKAsy"
    "HS5wcml2YWN5X3JlbGF5LndpcmUuUGxhY2VtZW50UglwbGFjZW1lbnQSFAoFZXBvY2gYBCABKA1SBWVwb2NoEjAKFGVwb2NoX2Zp"
    "cnN0X3NlcXVlbmNlGAUgASgEUhJlcG9jaEZpcnN0U2VxdWVuY2USIwoNaXNfc3VwZXJzZWRlZBgGIAEoCFIMaXNTdXBlcnNlZGVk"
    "EigKDW5leHRfc2VxdWVuY2UYByABKARIAFIMbmV4dFNlcXVlbmNliAEBEiYKDGVuZF9zZXF1ZW5jZRgIIAEoBEgBUgtlbmRTZXF1"
    "ZW5jZYgBARIfCgtpc19yZXBsYWNlZBgJIAEoCFIKaXNSZXBsYWNlZBIqChFmcmFtZXNfcGVyX3NlY29uZBgKIAEoAVIPZnJhbWVz"
    "UGVyU2Vjb25kEjcKBmZvcm1hdBgLIAEoDjIfLnByaXZhY3lfcmVsYXkud2lyZS5GcmFtZUZvcm1hdFIGZm9ybWF0EiEKDHN0cmVh"
    "bV90b2tlbhgMIAEoDFILc3RyZWFtVG9rZW5CEAoOX25leHRfc2VxdWVuY2VCDwoNX2VuZF9zZXF1ZW5jZSrsAQoJRXJyb3JDb2Rl"
    "EhUKEUVSUk9SX1VOU1BFQ0lGSUVEEAASDQoJTUFMRk9STUVEEAESDQoJT1ZFUlNJWkVEEAISFwoTVU5TVVBQT1JURURfVkVSU0lP"
    "ThADEhAKDFVOQVVUSE9SSVpFRBAEEg4KCk5PVF9MRUFERVIQBRIPCgtVTkFWQUlMQUJMRRAGEg8KC05PX0NBUEFDSVRZEAcSEgoO"
    "VU5LTk9XTl9TVFJFQU0QCBIPCgtTVEFMRV9FUE9DSBAJEhMKD1NUUkVBTV9SRVBMQUNFRBAKEhMKD1NMT1dfU1VCU0NSSUJFUhAL"
    "KkMKC0ZyYW1lRm9ybWF0EhoKFkZSQU1FX0ZPUk1BVF9TWU5USEVUSUMQABIYChRGUkFNRV9GT1JNQVRfUElDVFVSRRABKkwKCFJl"
    "ZGlyZWN0EhEKDVJFRElSRUNUX05PTkUQABIVChFSRURJUkVDVF9HUkFDRUZVTBABEhYKElJFRElSRUNUX0lNTUVESUFURRACYgZw"
    "cm90bzM="
)
