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
    "dWVuY2UimwIKDUxvY2F0ZVJlcXVlc3QSHQoKcmVxdWVzdF9pZBgBIAEoBlIJcmVxdWVzdElkEhQKBXRva2VuGAIgASgJUgV0b2tl"
    "bhIdCgpjcmVhdG9yX2lkGAMgASgGUgljcmVhdG9ySWQSGwoJc3RyZWFtX2lkGAQgASgGUghzdHJlYW1JZBIhCgxzdHJlYW1fdG9r"
    "ZW4YBSABKAxSC3N0cmVhbVRva2VuEiwKEnByZXZpb3VzX3N0cmVhbV9pZBgGIAEoBlIQcHJldmlvdXNTdHJlYW1JZBIXCgd3YWl0"
    "X21zGAcgASgEUgZ3YWl0TXMSLwoUd2FpdF9zdGFydF9zdHJlYW1faWQYCCABKAZSEXdhaXRTdGFydFN0cmVhbUlkIuICChFQbGFj"
    "ZW1lbnRSZXNwb25zZRIdCgpyZXF1ZXN0X2lkGAEgASgGUglyZXF1ZXN0SWQSLwoFZXJyb3IYAiABKAsyGS5wcml2YWN5X3JlbGF5"
    "LndpcmUuRXJyb3JSBWVycm9yEjsKCXBsYWNlbWVudBgDIAEoCzIdLnByaXZhY3lfcmVsYXkud2lyZS5QbGFjZW1lbnRSCXBsYWNl"
    "bWVudBIWCgZ0aWNrZXQYBCABKAxSBnRpY2tldBIhCgxzdHJlYW1fdG9rZW4YBSABKAxSC3N0cmVhbVRva2VuEjMKFXVuc3RvcmVk"
    "X3JlcGxhY2VtZW50cxgGIAEoDFIUdW5zdG9yZWRSZXBsYWNlbWVudHMSKgoRc2tpcHBlZF9zdHJlYW1faWQYByABKAZSD3NraXBw"
    "ZWRTdHJlYW1JZBIkCg5sYXN0X3N0cmVhbV9pZBgIIAEoBlIMbGFzdFN0cmVhbUlkIlwKBFBpbmcSGwoJc3RyZWFtX2lkGAEgASgG"
    "UghzdHJlYW1JZBIUCgV0b2tlbhgCIAEoCVIFdG9rZW4SIQoMc3RyZWFtX3Rva2VuGAMgASgMUgtzdHJlYW1Ub2tlbiJACgRQb25n"
    "EhkKCGlzX3JlYWR5GAEgASgIUgdpc1JlYWR5Eh0KCmhhc19zdHJlYW0YAiABKAhSCWhhc1N0cmVhbSLaAQoLUHVibGlzaE9wZW4S"
    "FAoFdG9rZW4YASABKAlSBXRva2VuEh0KCmNyZWF0b3JfaWQYAiABKAZSCWNyZWF0b3JJZBIbCglzdHJlYW1faWQYAyABKAZSCHN0"
    "cmVhbUlkEhQKBWVwb2NoGAQgASgNUgVlcG9jaBIlCg5maXJzdF9zZXF1ZW5jZRgFIAEoBFINZmlyc3RTZXF1ZW5jZRIZCghpc19l"
    "bmRlZBgGIAEoCFIHaXNFbmRlZBIhCgxzdHJlYW1fdG9rZW4YByABKAxSC3N0cmVhbVRva2VuIvQBCg1QdWJsaXNoVXBkYXRlEjsK"
    "CXBsYWNlbWVudBgBIAEoCzIdLnByaXZhY3lfcmVsYXkud2lyZS5QbGFjZW1lbnRSCXBsYWNlbWVudBI4CghyZWRpcmVjdBgCIAEo"
    "DjIcLnByaXZhY3lfcmVsYXkud2lyZS5SZWRpcmVjdFIIcmVkaXJlY3QSGQoIaXNfZW5kZWQYAyABKAhSB2lzRW5kZWQSJgoPaXNf"
    "ZW5kX3JlY29yZGVkGAUgASgIUg1pc0VuZFJlY29yZGVkEiMKDW9taXRfcGF5bG9hZHMYBCABKAhSDG9taXRQYXlsb2Fkc0oECAYQ"
    "ByIOCgxQdWJsaXNoTW92ZWQiLwoKUHVibGlzaEVuZBIhCgxlbmRfc2VxdWVuY2UYASABKARSC2VuZFNlcXVlbmNlIrkCCglTdWJz"
    "Y3JpYmUSJwoPc3Vic2NyaXB0aW9uX2lkGAEgASgNUg5zdWJzY3JpcHRpb25JZBIUCgV0b2tlbhgCIAEoCVIFdG9rZW4SHQoKY3Jl"
    "YXRvcl9pZBgDIAEoBlIJY3JlYXRvcklkEhsKCXN0cmVhbV9pZBgEIAEoBlIIc3RyZWFtSWQSKgoOZmlyc3Rfc2VxdWVuY2UYBSAB"
    "KARIAFINZmlyc3RTZXF1ZW5jZYgBARIZCghpc193YXRjaBgGIAEoCFIHaXNXYXRjaBIbCglpc19yZXN1bWUYByABKAhSCGlzUmVz"
    "dW1lEiEKDHN0cmVhbV90b2tlbhgIIAEoDFILc3RyZWFtVG9rZW4SFwoHd2FpdF9tcxgJIAEoBFIGd2FpdE1zQhEKD19maXJzdF9z"
    "ZXF1ZW5jZSI2CgtVbnN1YnNjcmliZRInCg9zdWJzY3JpcHRpb25faWQYASABKA1SDnN1YnNjcmlwdGlvbklkIrYEChJTdWJzY3Jp"
    "cHRpb25VcGRhdGUSJwoPc3Vic2NyaXB0aW9uX2lkGAEgASgNUg5zdWJzY3JpcHRpb25JZBIvCgVlcnJvchgCIAEoCzIZLnByaXZh"
    "Y3lfcmVsYXkud2lyZS5FcnJvclIFZXJyb3ISOwoJcGxhY2VtZW50GAMgASgLMh0ucHJpdmFjeV9yZWxheS53aXJlLlBsYWNlbWVu"
    "dFIJcGxhY2VtZW50EhQKBWVwb2NoGAQgASgNUgVlcG9jaBIwChRlcG9jaF9maXJzdF9zZXF1ZW5jZRgFIAEoBFISZXBvY2hGaXJz"
    "dFNlcXVlbmNlEiMKDWlzX3N1cGVyc2VkZWQYBiABKAhSDGlzU3VwZXJzZWRlZBIoCg1uZXh0X3NlcXVlbmNlGAcgASgESABSDG5l"
    "eHRTZXF1ZW5jZYgBARImCgxlbmRfc2VxdWVuY2UYCCABKARIAVILZW5kU2VxdWVuY2WIAQESHwoLaXNfcmVwbGFjZWQYCSABKAhS"
    "CmlzUmVwbGFjZWQSKgoRZnJhbWVzX3Blcl9zZWNvbmQYCiABKAFSD2ZyYW1lc1BlclNlY29uZBI3CgZmb3JtYXQYCyABKA4yHy5w"
    "cml2YWN5X3JlbGF5LndpcmUuRnJhbWVGb3JtYXRSBmZvcm1hdBIhCgxzdHJlYW1fdG9rZW4YDCABKAxSC3N0cmVhbVRva2VuQhAK"
    "Dl9uZXh0X3NlcXVlbmNlQg8KDV9lbmRfc2VxdWVuY2Uq7AEKCUVycm9yQ29kZRIVChFFUlJPUl9VTlNQRUNJRklFRBAAEg0KCU1B"
    "TEZPUk1FRBABEg0KCU9WRVJTSVpFRBACEhcKE1VOU1VQUE9SVEVEX1ZFUlNJT04QAxIQCgxVTkFVVEhPUklaRUQQBBIOCgpOT1Rf"
    "TEVBREVSEAUSDwoLVU5BVkFJTEFCTEUQBhIPCgtOT19DQVBBQ0lUWRAHEhIKDlVOS05PV05fU1RSRUFNEAgSDwoLU1RBTEVfRVBP"
    "Q0gQCRITCg9TVFJFQU1fUkVQTEFDRUQQChITCg9TTE9XX1NVQlNDUklCRVIQCypDCgtGcmFtZUZvcm1hdBIaChZGUkFNRV9GT1JN"
    "QVRfU1lOVEhFVElDEAASGAoURlJBTUVfRk9STUFUX1BJQ1RVUkUQASpMCghSZWRpcmVjdBIRCg1SRURJUkVDVF9OT05FEAASFQoR"
    "UkVESVJFQ1RfR1JBQ0VGVUwQARIWChJSRURJUkVDVF9JTU1FRElBVEUQAmIGcHJvdG8z"
)
