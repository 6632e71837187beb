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
    replaced_stream_id: int = 0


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
    "X21zGAcgASgEUgZ3YWl0TXMivgIKEVBsYWNlbWVudFJlc3BvbnNlEh0KCnJlcXVlc3RfaWQYASABKAZSCXJlcXVlc3RJZBIvCgVl"
    "cnJvchgCIAEoCzIZLnByaXZhY3lfcmVsYXkud2lyZS5FcnJvclIFZXJyb3ISOwoJcGxhY2VtZW50GAMgASgLMh0ucHJpdmFjeV9y"
    "ZWxheS53aXJlLlBsYWNlbWVudFIJcGxhY2VtZW50EhYKBnRpY2tldBgEIAEoDFIGdGlja2V0EiEKDHN0cmVhbV90b2tlbhgFIAEo"
    "DFILc3RyZWFtVG9rZW4SMwoVdW5zdG9yZWRfcmVwbGFjZW1lbnRzGAYgASgMUhR1bnN0b3JlZFJlcGxhY2VtZW50cxIsChJyZXBs"
    "YWNlZF9zdHJlYW1faWQYByABKAZSEHJlcGxhY2VkU3RyZWFtSWQiXAoEUGluZxIbCglzdHJlYW1faWQYASABKAZSCHN0cmVhbUlk"
    "EhQKBXRva2VuGAIgASgJUgV0b2tlbhIhCgxzdHJlYW1fdG9rZW4YAyABKAxSC3N0cmVhbVRva2VuIkAKBFBvbmcSGQoIaXNfcmVh"
    "ZHkYASABKAhSB2lzUmVhZHkSHQoKaGFzX3N0cmVhbRgCIAEoCFIJaGFzU3RyZWFtItoBCgtQdWJsaXNoT3BlbhIUCgV0b2tlbhgB"
    "IAEoCVIFdG9rZW4SHQoKY3JlYXRvcl9pZBgCIAEoBlIJY3JlYXRvcklkEhsKCXN0cmVhbV9pZBgDIAEoBlIIc3RyZWFtSWQSFAoF"
    "ZXBvY2gYBCABKA1SBWVwb2NoEiUKDmZpcnN0X3NlcXVlbmNlGAUgASgEUg1maXJzdFNlcXVlbmNlEhkKCGlzX2VuZGVkGAYgASgI"
    "Ugdpc0VuZGVkEiEKDHN0cmVhbV90b2tlbhgHIAEoDFILc3RyZWFtVG9rZW4i9AEKDVB1Ymxpc2hVcGRhdGUSOwoJcGxhY2VtZW50"
    "GAEgASgLMh0ucHJpdmFjeV9yZWxheS53aXJlLlBsYWNlbWVudFIJcGxhY2VtZW50EjgKCHJlZGlyZWN0GAIgASgOMhwucHJpdmFj"
    "eV9yZWxheS53aXJlLlJlZGlyZWN0UghyZWRpcmVjdBIZCghpc19lbmRlZBgDIAEoCFIHaXNFbmRlZBImCg9pc19lbmRfcmVjb3Jk"
    "ZWQYBSABKAhSDWlzRW5kUmVjb3JkZWQSIwoNb21pdF9wYXlsb2FkcxgEIAEoCFIMb21pdFBheWxvYWRzSgQIBhAHIg4KDFB1Ymxp"
    "c2hNb3ZlZCIvCgpQdWJsaXNoRW5kEiEKDGVuZF9zZXF1ZW5jZRgBIAEoBFILZW5kU2VxdWVuY2UiuQIKCVN1YnNjcmliZRInCg9z"
    "dWJzY3JpcHRpb25faWQYASABKA1SDnN1YnNjcmlwdGlvbklkEhQKBXRva2VuGAIgASgJUgV0b2tlbhIdCgpjcmVhdG9yX2lkGAMg"
    "ASgGUgljcmVhdG9ySWQSGwoJc3RyZWFtX2lkGAQgASgGUghzdHJlYW1JZBIqCg5maXJzdF9zZXF1ZW5jZRgFIAEoBEgAUg1maXJz"
    "dFNlcXVlbmNliAEBEhkKCGlzX3dhdGNoGAYgASgIUgdpc1dhdGNoEhsKCWlzX3Jlc3VtZRgHIAEoCFIIaXNSZXN1bWUSIQoMc3Ry"
    "ZWFtX3Rva2VuGAggASgMUgtzdHJlYW1Ub2tlbhIXCgd3YWl0X21zGAkgASgEUgZ3YWl0TXNCEQoPX2ZpcnN0X3NlcXVlbmNlIjYK"
    "C1Vuc3Vic2NyaWJlEicKD3N1YnNjcmlwdGlvbl9pZBgBIAEoDVIOc3Vic2NyaXB0aW9uSWQitgQKElN1YnNjcmlwdGlvblVwZGF0"
    "ZRInCg9zdWJzY3JpcHRpb25faWQYASABKA1SDnN1YnNjcmlwdGlvbklkEi8KBWVycm9yGAIgASgLMhkucHJpdmFjeV9yZWxheS53"
    "aXJlLkVycm9yUgVlcnJvchI7CglwbGFjZW1lbnQYAyABKAsyHS5wcml2YWN5X3JlbGF5LndpcmUuUGxhY2VtZW50UglwbGFjZW1l"
    "bnQSFAoFZXBvY2gYBCABKA1SBWVwb2NoEjAKFGVwb2NoX2ZpcnN0X3NlcXVlbmNlGAUgASgEUhJlcG9jaEZpcnN0U2VxdWVuY2US"
    "IwoNaXNfc3VwZXJzZWRlZBgGIAEoCFIMaXNTdXBlcnNlZGVkEigKDW5leHRfc2VxdWVuY2UYByABKARIAFIMbmV4dFNlcXVlbmNl"
    "iAEBEiYKDGVuZF9zZXF1ZW5jZRgIIAEoBEgBUgtlbmRTZXF1ZW5jZYgBARIfCgtpc19yZXBsYWNlZBgJIAEoCFIKaXNSZXBsYWNl"
    "ZBIqChFmcmFtZXNfcGVyX3NlY29uZBgKIAEoAVIPZnJhbWVzUGVyU2Vjb25kEjcKBmZvcm1hdBgLIAEoDjIfLnByaXZhY3lfcmVs"
    "YXkud2lyZS5GcmFtZUZvcm1hdFIGZm9ybWF0EiEKDHN0cmVhbV90b2tlbhgMIAEoDFILc3RyZWFtVG9rZW5CEAoOX25leHRfc2Vx"
    "dWVuY2VCDwoNX2VuZF9zZXF1ZW5jZSrsAQoJRXJyb3JDb2RlEhUKEUVSUk9SX1VOU1BFQ0lGSUVEEAASDQoJTUFMRk9STUVEEAES"
    "DQoJT1ZFUlNJWkVEEAISFwoTVU5TVVBQT1JURURfVkVSU0lPThADEhAKDFVOQVVUSE9SSVpFRBAEEg4KCk5PVF9MRUFERVIQBRIP"
    "CgtVTkFWQUlMQUJMRRAGEg8KC05PX0NBUEFDSVRZEAcSEgoOVU5LTk9XTl9TVFJFQU0QCBIPCgtTVEFMRV9FUE9DSBAJEhMKD1NU"
    "UkVBTV9SRVBMQUNFRBAKEhMKD1NMT1dfU1VCU0NSSUJFUhALKkMKC0ZyYW1lRm9ybWF0EhoKFkZSQU1FX0ZPUk1BVF9TWU5USEVU"
    "SUMQABIYChRGUkFNRV9GT1JNQVRfUElDVFVSRRABKkwKCFJlZGlyZWN0EhEKDVJFRElSRUNUX05PTkUQABIVChFSRURJUkVDVF9H"
    "UkFDRUZVTBABEhYKElJFRElSRUNUX0lNTUVESUFURRACYgZwcm90bzM="
)
