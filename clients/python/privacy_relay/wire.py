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
    "cm1hdFIGZm9ybWF0EhIKBHpvbmUYByABKAlSBHpvbmUi5QEKDVJlc3VtZVJlcXVlc3QSHQoKcmVxdWVzdF9pZBgBIAEoBlIJcmVx"
    "dWVzdElkEhQKBXRva2VuGAIgASgJUgV0b2tlbhIWCgZ0aWNrZXQYAyABKAxSBnRpY2tldBIrChFmYWlsZWRfZ2VuZXJhdGlvbhgE"
    "IAEoBFIQZmFpbGVkR2VuZXJhdGlvbhImCgxlbmRfc2VxdWVuY2UYBSABKARIAFILZW5kU2VxdWVuY2WIAQESIQoMc3RyZWFtX3Rv"
    "a2VuGAYgASgMUgtzdHJlYW1Ub2tlbkIPCg1fZW5kX3NlcXVlbmNlIuoBCg1Mb2NhdGVSZXF1ZXN0Eh0KCnJlcXVlc3RfaWQYASAB"
    "KAZSCXJlcXVlc3RJZBIUCgV0b2tlbhgCIAEoCVIFdG9rZW4SHQoKY3JlYXRvcl9pZBgDIAEoBlIJY3JlYXRvcklkEhsKCXN0cmVh"
    "bV9pZBgEIAEoBlIIc3RyZWFtSWQSIQoMc3RyZWFtX3Rva2VuGAUgASgMUgtzdHJlYW1Ub2tlbhIsChJwcmV2aW91c19zdHJlYW1f"
    "aWQYBiABKAZSEHByZXZpb3VzU3RyZWFtSWQSFwoHd2FpdF9tcxgHIAEoBFIGd2FpdE1zIpACChFQbGFjZW1lbnRSZXNwb25zZRId"
    "CgpyZXF1ZXN0X2lkGAEgASgGUglyZXF1ZXN0SWQSLwoFZXJyb3IYAiABKAsyGS5wcml2YWN5X3JlbGF5LndpcmUuRXJyb3JSBWVy"
    "cm9yEjsKCXBsYWNlbWVudBgDIAEoCzIdLnByaXZhY3lfcmVsYXkud2lyZS5QbGFjZW1lbnRSCXBsYWNlbWVudBIWCgZ0aWNrZXQY"
    "BCABKAxSBnRpY2tldBIhCgxzdHJlYW1fdG9rZW4YBSABKAxSC3N0cmVhbVRva2VuEjMKFXVuc3RvcmVkX3JlcGxhY2VtZW50cxgG"
    "IAEoDFIUdW5zdG9yZWRSZXBsYWNlbWVudHMiXAoEUGluZxIbCglzdHJlYW1faWQYASABKAZSCHN0cmVhbUlkEhQKBXRva2VuGAIg"
    "ASgJUgV0b2tlbhIhCgxzdHJlYW1fdG9rZW4YAyABKAxSC3N0cmVhbVRva2VuIkAKBFBvbmcSGQoIaXNfcmVhZHkYASABKAhSB2lz"
    "UmVhZHkSHQoKaGFzX3N0cmVhbRgCIAEoCFIJaGFzU3RyZWFtItoBCgtQdWJsaXNoT3BlbhIUCgV0b2tlbhgBIAEoCVIFdG9rZW4S"
    "HQoKY3JlYXRvcl9pZBgCIAEoBlIJY3JlYXRvcklkEhsKCXN0cmVhbV9pZBgDIAEoBlIIc3RyZWFtSWQSFAoFZXBvY2gYBCABKA1S"
    "BWVwb2NoEiUKDmZpcnN0X3NlcXVlbmNlGAUgASgEUg1maXJzdFNlcXVlbmNlEhkKCGlzX2VuZGVkGAYgASgIUgdpc0VuZGVkEiEK"
    "DHN0cmVhbV90b2tlbhgHIAEoDFILc3RyZWFtVG9rZW4i9AEKDVB1Ymxpc2hVcGRhdGUSOwoJcGxhY2VtZW50GAEgASgLMh0ucHJp"
    "dmFjeV9yZWxheS53aXJlLlBsYWNlbWVudFIJcGxhY2VtZW50EjgKCHJlZGlyZWN0GAIgASgOMhwucHJpdmFjeV9yZWxheS53aXJl"
    "LlJlZGlyZWN0UghyZWRpcmVjdBIZCghpc19lbmRlZBgDIAEoCFIHaXNFbmRlZBImCg9pc19lbmRfcmVjb3JkZWQYBSABKAhSDWlz"
    "RW5kUmVjb3JkZWQSIwoNb21pdF9wYXlsb2FkcxgEIAEoCFIMb21pdFBheWxvYWRzSgQIBhAHIg4KDFB1Ymxpc2hNb3ZlZCIvCgpQ"
    "dWJsaXNoRW5kEiEKDGVuZF9zZXF1ZW5jZRgBIAEoBFILZW5kU2VxdWVuY2UiuQIKCVN1YnNjcmliZRInCg9zdWJzY3JpcHRpb25f"
    "aWQYASABKA1SDnN1YnNjcmlwdGlvbklkEhQKBXRva2VuGAIgASgJUgV0b2tlbhIdCgpjcmVhdG9yX2lkGAMgASgGUgljcmVhdG9y"
    "SWQSGwoJc3RyZWFtX2lkGAQgASgGUghzdHJlYW1JZBIqCg5maXJzdF9zZXF1ZW5jZRgFIAEoBEgAUg1maXJzdFNlcXVlbmNliAEB"
    "EhkKCGlzX3dhdGNoGAYgASgIUgdpc1dhdGNoEhsKCWlzX3Jlc3VtZRgHIAEoCFIIaXNSZXN1bWUSIQoMc3RyZWFtX3Rva2VuGAgg"
    "ASgMUgtzdHJlYW1Ub2tlbhIXCgd3YWl0X21zGAkgASgEUgZ3YWl0TXNCEQoPX2ZpcnN0X3NlcXVlbmNlIjYKC1Vuc3Vic2NyaWJl"
    "EicKD3N1YnNjcmlwdGlvbl9pZBgBIAEoDVIOc3Vic2NyaXB0aW9uSWQitgQKElN1YnNjcmlwdGlvblVwZGF0ZRInCg9zdWJzY3Jp"
    "cHRpb25faWQYASABKA1SDnN1YnNjcmlwdGlvbklkEi8KBWVycm9yGAIgASgLMhkucHJpdmFjeV9yZWxheS53aXJlLkVycm9yUgVl"
    "cnJvchI7CglwbGFjZW1lbnQYAyABKAsyHS5wcml2YWN5X3JlbGF5LndpcmUuUGxhY2VtZW50UglwbGFjZW1lbnQSFAoFZXBvY2gY"
    "BCABKA1SBWVwb2NoEjAKFGVwb2NoX2ZpcnN0X3NlcXVlbmNlGAUgASgEUhJlcG9jaEZpcnN0U2VxdWVuY2USIwoNaXNfc3VwZXJz"
    "ZWRlZBgGIAEoCFIMaXNTdXBlcnNlZGVkEigKDW5leHRfc2VxdWVuY2UYByABKARIAFIMbmV4dFNlcXVlbmNliAEBEiYKDGVuZF9z"
    "ZXF1ZW5jZRgIIAEoBEgBUgtlbmRTZXF1ZW5jZYgBARIfCgtpc19yZXBsYWNlZBgJIAEoCFIKaXNSZXBsYWNlZBIqChFmcmFtZXNf"
    "cGVyX3NlY29uZBgKIAEoAVIPZnJhbWVzUGVyU2Vjb25kEjcKBmZvcm1hdBgLIAEoDjIfLnByaXZhY3lfcmVsYXkud2lyZS5GcmFt"
    "ZUZvcm1hdFIGZm9ybWF0EiEKDHN0cmVhbV90b2tlbhgMIAEoDFILc3RyZWFtVG9rZW5CEAoOX25leHRfc2VxdWVuY2VCDwoNX2Vu"
    "ZF9zZXF1ZW5jZSrsAQoJRXJyb3JDb2RlEhUKEUVSUk9SX1VOU1BFQ0lGSUVEEAASDQoJTUFMRk9STUVEEAESDQoJT1ZFUlNJWkVE"
    "EAISFwoTVU5TVVBQT1JURURfVkVSU0lPThADEhAKDFVOQVVUSE9SSVpFRBAEEg4KCk5PVF9MRUFERVIQBRIPCgtVTkFWQUlMQUJM"
    "RRAGEg8KC05PX0NBUEFDSVRZEAcSEgoOVU5LTk9XTl9TVFJFQU0QCBIPCgtTVEFMRV9FUE9DSBAJEhMKD1NUUkVBTV9SRVBMQUNF"
    "RBAKEhMKD1NMT1dfU1VCU0NSSUJFUhALKkMKC0ZyYW1lRm9ybWF0EhoKFkZSQU1FX0ZPUk1BVF9TWU5USEVUSUMQABIYChRGUkFN"
    "RV9GT1JNQVRfUElDVFVSRRABKkwKCFJlZGlyZWN0EhEKDVJFRElSRUNUX05PTkUQABIVChFSRURJUkVDVF9HUkFDRUZVTBABEhYK"
    "ElJFRElSRUNUX0lNTUVESUFURRACYgZwcm90bzM="
)
