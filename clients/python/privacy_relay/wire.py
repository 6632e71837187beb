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


@dataclass
class PlacementResponse:
    request_id: int = 0
    error: Error | None = None
    placement: Placement | None = None
    ticket: bytes = b""
    stream_token: bytes = b""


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
    "a2VuGAYgASgMUgtzdHJlYW1Ub2tlbkIPCg1fZW5kX3NlcXVlbmNlIqMBCg1Mb2NhdGVSZXF1ZXN0Eh0KCnJlcXVlc3RfaWQYASAB"
    "KAZSCXJlcXVlc3RJZBIUCgV0b2tlbhgCIAEoCVIFdG9rZW4SHQoKY3JlYXRvcl9pZBgDIAEoBlIJY3JlYXRvcklkEhsKCXN0cmVh"
    "bV9pZBgEIAEoBlIIc3RyZWFtSWQSIQoMc3RyZWFtX3Rva2VuGAUgASgMUgtzdHJlYW1Ub2tlbiLbAQoRUGxhY2VtZW50UmVzcG9u"
    "c2USHQoKcmVxdWVzdF9pZBgBIAEoBlIJcmVxdWVzdElkEi8KBWVycm9yGAIgASgLMhkucHJpdmFjeV9yZWxheS53aXJlLkVycm9y"
    "UgVlcnJvchI7CglwbGFjZW1lbnQYAyABKAsyHS5wcml2YWN5X3JlbGF5LndpcmUuUGxhY2VtZW50UglwbGFjZW1lbnQSFgoGdGlj"
    "a2V0GAQgASgMUgZ0aWNrZXQSIQoMc3RyZWFtX3Rva2VuGAUgASgMUgtzdHJlYW1Ub2tlbiJcCgRQaW5nEhsKCXN0cmVhbV9pZBgB"
    "IAEoBlIIc3RyZWFtSWQSFAoFdG9rZW4YAiABKAlSBXRva2VuEiEKDHN0cmVhbV90b2tlbhgDIAEoDFILc3RyZWFtVG9rZW4iQAoE"
    "UG9uZxIZCghpc19yZWFkeRgBIAEoCFIHaXNSZWFkeRIdCgpoYXNfc3RyZWFtGAIgASgIUgloYXNTdHJlYW0i2gEKC1B1Ymxpc2hP"
    "cGVuEhQKBXRva2VuGAEgASgJUgV0b2tlbhIdCgpjcmVhdG9yX2lkGAIgASgGUgljcmVhdG9ySWQSGwoJc3RyZWFtX2lkGAMgASgG"
    "UghzdHJlYW1JZBIUCgVlcG9jaBgEIAEoDVIFZXBvY2gSJQoOZmlyc3Rfc2VxdWVuY2UYBSABKARSDWZpcnN0U2VxdWVuY2USGQoI"
    "aXNfZW5kZWQYBiABKAhSB2lzRW5kZWQSIQoMc3RyZWFtX3Rva2VuGAcgASgMUgtzdHJlYW1Ub2tlbiL0AQoNUHVibGlzaFVwZGF0"
    "ZRI7CglwbGFjZW1lbnQYASABKAsyHS5wcml2YWN5X3JlbGF5LndpcmUuUGxhY2VtZW50UglwbGFjZW1lbnQSOAoIcmVkaXJlY3QY"
    "AiABKA4yHC5wcml2YWN5X3JlbGF5LndpcmUuUmVkaXJlY3RSCHJlZGlyZWN0EhkKCGlzX2VuZGVkGAMgASgIUgdpc0VuZGVkEiYK"
    "D2lzX2VuZF9yZWNvcmRlZBgFIAEoCFINaXNFbmRSZWNvcmRlZBIjCg1vbWl0X3BheWxvYWRzGAQgASgIUgxvbWl0UGF5bG9hZHNK"
    "BAgGEAciDgoMUHVibGlzaE1vdmVkIi8KClB1Ymxpc2hFbmQSIQoMZW5kX3NlcXVlbmNlGAEgASgEUgtlbmRTZXF1ZW5jZSKgAgoJ"
    "U3Vic2NyaWJlEicKD3N1YnNjcmlwdGlvbl9pZBgBIAEoDVIOc3Vic2NyaXB0aW9uSWQSFAoFdG9rZW4YAiABKAlSBXRva2VuEh0K"
    "CmNyZWF0b3JfaWQYAyABKAZSCWNyZWF0b3JJZBIbCglzdHJlYW1faWQYBCABKAZSCHN0cmVhbUlkEioKDmZpcnN0X3NlcXVlbmNl"
    "GAUgASgESABSDWZpcnN0U2VxdWVuY2WIAQESGQoIaXNfd2F0Y2gYBiABKAhSB2lzV2F0Y2gSGwoJaXNfcmVzdW1lGAcgASgIUghp"
    "c1Jlc3VtZRIhCgxzdHJlYW1fdG9rZW4YCCABKAxSC3N0cmVhbVRva2VuQhEKD19maXJzdF9zZXF1ZW5jZSI2CgtVbnN1YnNjcmli"
    "ZRInCg9zdWJzY3JpcHRpb25faWQYASABKA1SDnN1YnNjcmlwdGlvbklkIrYEChJTdWJzY3JpcHRpb25VcGRhdGUSJwoPc3Vic2Ny"
    "aXB0aW9uX2lkGAEgASgNUg5zdWJzY3JpcHRpb25JZBIvCgVlcnJvchgCIAEoCzIZLnByaXZhY3lfcmVsYXkud2lyZS5FcnJvclIF"
    "ZXJyb3ISOwoJcGxhY2VtZW50GAMgASgLMh0ucHJpdmFjeV9yZWxheS53aXJlLlBsYWNlbWVudFIJcGxhY2VtZW50EhQKBWVwb2No"
    "GAQgASgNUgVlcG9jaBIwChRlcG9jaF9maXJzdF9zZXF1ZW5jZRgFIAEoBFISZXBvY2hGaXJzdFNlcXVlbmNlEiMKDWlzX3N1cGVy"
    "c2VkZWQYBiABKAhSDGlzU3VwZXJzZWRlZBIoCg1uZXh0X3NlcXVlbmNlGAcgASgESABSDG5leHRTZXF1ZW5jZYgBARImCgxlbmRf"
    "c2VxdWVuY2UYCCABKARIAVILZW5kU2VxdWVuY2WIAQESHwoLaXNfcmVwbGFjZWQYCSABKAhSCmlzUmVwbGFjZWQSKgoRZnJhbWVz"
    "X3Blcl9zZWNvbmQYCiABKAFSD2ZyYW1lc1BlclNlY29uZBI3CgZmb3JtYXQYCyABKA4yHy5wcml2YWN5X3JlbGF5LndpcmUuRnJh"
    "bWVGb3JtYXRSBmZvcm1hdBIhCgxzdHJlYW1fdG9rZW4YDCABKAxSC3N0cmVhbVRva2VuQhAKDl9uZXh0X3NlcXVlbmNlQg8KDV9l"
    "bmRfc2VxdWVuY2Uq7AEKCUVycm9yQ29kZRIVChFFUlJPUl9VTlNQRUNJRklFRBAAEg0KCU1BTEZPUk1FRBABEg0KCU9WRVJTSVpF"
    "RBACEhcKE1VOU1VQUE9SVEVEX1ZFUlNJT04QAxIQCgxVTkFVVEhPUklaRUQQBBIOCgpOT1RfTEVBREVSEAUSDwoLVU5BVkFJTEFC"
    "TEUQBhIPCgtOT19DQVBBQ0lUWRAHEhIKDlVOS05PV05fU1RSRUFNEAgSDwoLU1RBTEVfRVBPQ0gQCRITCg9TVFJFQU1fUkVQTEFD"
    "RUQQChITCg9TTE9XX1NVQlNDUklCRVIQCypDCgtGcmFtZUZvcm1hdBIaChZGUkFNRV9GT1JNQVRfU1lOVEhFVElDEAASGAoURlJB"
    "TUVfRk9STUFUX1BJQ1RVUkUQASpMCghSZWRpcmVjdBIRCg1SRURJUkVDVF9OT05FEAASFQoRUkVESVJFQ1RfR1JBQ0VGVUwQARIW"
    "ChJSRURJUkVDVF9JTU1FRElBVEUQAmIGcHJvdG8z"
)
