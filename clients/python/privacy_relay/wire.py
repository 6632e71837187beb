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
    accepts_pending: bool = False


@dataclass
class ResumeRequest:
    request_id: int = 0
    token: str = ""
    ticket: bytes = b""
    failed_generation: int = 0
    end_sequence: int | None = None
    stream_token: bytes = b""
    unusable_relays: tuple[str, ...] = ()
    accepts_pending: bool = False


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
    is_pending: bool = False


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
    placement: Placement | None = None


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
    "AUIPCg1fZW5kX3NlcXVlbmNlIq4CCgxBZG1pdFJlcXVlc3QSHQoKcmVxdWVzdF9pZBgBIAEoBlIJcmVxdWVzdElkEhQKBXRva2Vu"
    "GAIgASgJUgV0b2tlbhIdCgpjcmVhdG9yX2lkGAMgASgGUgljcmVhdG9ySWQSKgoRZnJhbWVzX3Blcl9zZWNvbmQYBCABKAFSD2Zy"
    "YW1lc1BlclNlY29uZBIoChBieXRlc19wZXJfc2Vjb25kGAUgASgBUg5ieXRlc1BlclNlY29uZBI3CgZmb3JtYXQYBiABKA4yHy5w"
    "cml2YWN5X3JlbGF5LndpcmUuRnJhbWVGb3JtYXRSBmZvcm1hdBISCgR6b25lGAcgASgJUgR6b25lEicKD2FjY2VwdHNfcGVuZGlu"
    "ZxgVIAEoCFIOYWNjZXB0c1BlbmRpbmcitwIKDVJlc3VtZVJlcXVlc3QSHQoKcmVxdWVzdF9pZBgBIAEoBlIJcmVxdWVzdElkEhQK"
    "BXRva2VuGAIgASgJUgV0b2tlbhIWCgZ0aWNrZXQYAyABKAxSBnRpY2tldBIrChFmYWlsZWRfZ2VuZXJhdGlvbhgEIAEoBFIQZmFp"
    "bGVkR2VuZXJhdGlvbhImCgxlbmRfc2VxdWVuY2UYBSABKARIAFILZW5kU2VxdWVuY2WIAQESIQoMc3RyZWFtX3Rva2VuGAYgASgM"
    "UgtzdHJlYW1Ub2tlbhInCg91bnVzYWJsZV9yZWxheXMYByADKAlSDnVudXNhYmxlUmVsYXlzEicKD2FjY2VwdHNfcGVuZGluZxgV"
    "IAEoCFIOYWNjZXB0c1BlbmRpbmdCDwoNX2VuZF9zZXF1ZW5jZSK2AgoNTG9jYXRlUmVxdWVzdBIdCgpyZXF1ZXN0X2lkGAEgASgG"
    "UglyZXF1ZXN0SWQSFAoFdG9rZW4YAiABKAlSBXRva2VuEh0KCmNyZWF0b3JfaWQYAyABKAZSCWNyZWF0b3JJZBIbCglzdHJlYW1f"
    "aWQYBCABKAZSCHN0cmVhbUlkEiEKDHN0cmVhbV90b2tlbhgFIAEoDFILc3RyZWFtVG9rZW4SLAoScHJldmlvdXNfc3RyZWFtX2lk"
    "GAYgASgGUhBwcmV2aW91c1N0cmVhbUlkEhcKB3dhaXRfbXMYByABKARSBndhaXRNcxIvChR3YWl0X3N0YXJ0X3N0cmVhbV9pZBgI"
    "IAEoBlIRd2FpdFN0YXJ0U3RyZWFtSWQSGQoId2F0Y2hfbXMYFCABKA1SB3dhdGNoTXMi0gIKEVBsYWNlbWVudFJlc3BvbnNlEh0K"
    "CnJlcXVlc3RfaWQYASABKAZSCXJlcXVlc3RJZBIvCgVlcnJvchgCIAEoCzIZLnByaXZhY3lfcmVsYXkud2lyZS5FcnJvclIFZXJy"
    "b3ISOwoJcGxhY2VtZW50GAMgASgLMh0ucHJpdmFjeV9yZWxheS53aXJlLlBsYWNlbWVudFIJcGxhY2VtZW50EhYKBnRpY2tldBgE"
    "IAEoDFIGdGlja2V0EiEKDHN0cmVhbV90b2tlbhgFIAEoDFILc3RyZWFtVG9rZW4SKgoRc2tpcHBlZF9zdHJlYW1faWQYByABKAZS"
    "D3NraXBwZWRTdHJlYW1JZBIkCg5sYXN0X3N0cmVhbV9pZBgIIAEoBlIMbGFzdFN0cmVhbUlkEh0KCmlzX3BlbmRpbmcYFSABKAhS"
    "CWlzUGVuZGluZ0oECAYQByKiAQoEUGluZxIbCglzdHJlYW1faWQYASABKAZSCHN0cmVhbUlkEhQKBXRva2VuGAIgASgJUgV0b2tl"
    "bhIhCgxzdHJlYW1fdG9rZW4YAyABKAxSC3N0cmVhbVRva2VuEiEKDHNlbmRzX2hlZGdlcxgEIAEoCFILc2VuZHNIZWRnZXMSIQoM"
    "cHJvYmVfbnVtYmVyGAUgASgNUgtwcm9iZU51bWJlciLgAQoEUG9uZxIZCghpc19yZWFkeRgBIAEoCFIHaXNSZWFkeRIdCgpoYXNf"
    "c3RyZWFtGAIgASgIUgloYXNTdHJlYW0SJQoOYWNjZXB0c19oZWRnZXMYAyABKAhSDWFjY2VwdHNIZWRnZXMSIQoMcHJvYmVfbnVt"
    "YmVyGAQgASgNUgtwcm9iZU51bWJlchIXCgdpc19ncmF5GAUgASgIUgZpc0dyYXkSOwoJcGxhY2VtZW50GAYgASgLMh0ucHJpdmFj"
    "eV9yZWxheS53aXJlLlBsYWNlbWVudFIJcGxhY2VtZW50IvkBCgtQdWJsaXNoT3BlbhIUCgV0b2tlbhgBIAEoCVIFdG9rZW4SHQoK"
    "Y3JlYXRvcl9pZBgCIAEoBlIJY3JlYXRvcklkEhsKCXN0cmVhbV9pZBgDIAEoBlIIc3RyZWFtSWQSFAoFZXBvY2gYBCABKA1SBWVw"
    "b2NoEiUKDmZpcnN0X3NlcXVlbmNlGAUgASgEUg1maXJzdFNlcXVlbmNlEhkKCGlzX2VuZGVkGAYgASgIUgdpc0VuZGVkEiEKDHN0"
    "cmVhbV90b2tlbhgHIAEoDFILc3RyZWFtVG9rZW4SHQoKaXNfaGVkZ2luZxgIIAEoCFIJaXNIZWRnaW5nIvQBCg1QdWJsaXNoVXBk"
    "YXRlEjsKCXBsYWNlbWVudBgBIAEoCzIdLnByaXZhY3lfcmVsYXkud2lyZS5QbGFjZW1lbnRSCXBsYWNlbWVudBI4CghyZWRpcmVj"
    "dBgCIAEoDjIcLnByaXZhY3lfcmVsYXkud2lyZS5SZWRpcmVjdFIIcmVkaXJlY3QSGQoIaXNfZW5kZWQYAyABKAhSB2lzRW5kZWQS"
    "JgoPaXNfZW5kX3JlY29yZGVkGAUgASgIUg1pc0VuZFJlY29yZGVkEiMKDW9taXRfcGF5bG9hZHMYBCABKAhSDG9taXRQYXlsb2Fk"
    "c0oECAYQByIOCgxQdWJsaXNoTW92ZWQiLwoKUHVibGlzaEVuZBIhCgxlbmRfc2VxdWVuY2UYASABKARSC2VuZFNlcXVlbmNlIu0C"
    "CglTdWJzY3JpYmUSJwoPc3Vic2NyaXB0aW9uX2lkGAEgASgNUg5zdWJzY3JpcHRpb25JZBIUCgV0b2tlbhgCIAEoCVIFdG9rZW4S"
    "HQoKY3JlYXRvcl9pZBgDIAEoBlIJY3JlYXRvcklkEhsKCXN0cmVhbV9pZBgEIAEoBlIIc3RyZWFtSWQSKgoOZmlyc3Rfc2VxdWVu"
    "Y2UYBSABKARIAFINZmlyc3RTZXF1ZW5jZYgBARIZCghpc193YXRjaBgGIAEoCFIHaXNXYXRjaBIbCglpc19yZXN1bWUYByABKAhS"
    "CGlzUmVzdW1lEiEKDHN0cmVhbV90b2tlbhgIIAEoDFILc3RyZWFtVG9rZW4SFwoHd2FpdF9tcxgJIAEoBFIGd2FpdE1zEjIKFWFj"
    "Y2VwdHNfaGVkZ2VkX2ZyYW1lcxgKIAEoCFITYWNjZXB0c0hlZGdlZEZyYW1lc0IRCg9fZmlyc3Rfc2VxdWVuY2UiNgoLVW5zdWJz"
    "Y3JpYmUSJwoPc3Vic2NyaXB0aW9uX2lkGAEgASgNUg5zdWJzY3JpcHRpb25JZCK2BAoSU3Vic2NyaXB0aW9uVXBkYXRlEicKD3N1"
    "YnNjcmlwdGlvbl9pZBgBIAEoDVIOc3Vic2NyaXB0aW9uSWQSLwoFZXJyb3IYAiABKAsyGS5wcml2YWN5X3JlbGF5LndpcmUuRXJy"
    "b3JSBWVycm9yEjsKCXBsYWNlbWVudBgDIAEoCzIdLnByaXZhY3lfcmVsYXkud2lyZS5QbGFjZW1lbnRSCXBsYWNlbWVudBIUCgVl"
    "cG9jaBgEIAEoDVIFZXBvY2gSMAoUZXBvY2hfZmlyc3Rfc2VxdWVuY2UYBSABKARSEmVwb2NoRmlyc3RTZXF1ZW5jZRIjCg1pc19z"
    "dXBlcnNlZGVkGAYgASgIUgxpc1N1cGVyc2VkZWQSKAoNbmV4dF9zZXF1ZW5jZRgHIAEoBEgAUgxuZXh0U2VxdWVuY2WIAQESJgoM"
    "ZW5kX3NlcXVlbmNlGAggASgESAFSC2VuZFNlcXVlbmNliAEBEh8KC2lzX3JlcGxhY2VkGAkgASgIUgppc1JlcGxhY2VkEioKEWZy"
    "YW1lc19wZXJfc2Vjb25kGAogASgBUg9mcmFtZXNQZXJTZWNvbmQSNwoGZm9ybWF0GAsgASgOMh8ucHJpdmFjeV9yZWxheS53aXJl"
    "LkZyYW1lRm9ybWF0UgZmb3JtYXQSIQoMc3RyZWFtX3Rva2VuGAwgASgMUgtzdHJlYW1Ub2tlbkIQCg5fbmV4dF9zZXF1ZW5jZUIP"
    "Cg1fZW5kX3NlcXVlbmNlKoMCCglFcnJvckNvZGUSFQoRRVJST1JfVU5TUEVDSUZJRUQQABINCglNQUxGT1JNRUQQARINCglPVkVS"
    "U0laRUQQAhIXChNVTlNVUFBPUlRFRF9WRVJTSU9OEAMSEAoMVU5BVVRIT1JJWkVEEAQSDgoKTk9UX0xFQURFUhAFEg8KC1VOQVZB"
    "SUxBQkxFEAYSDwoLTk9fQ0FQQUNJVFkQBxISCg5VTktOT1dOX1NUUkVBTRAIEg8KC1NUQUxFX0VQT0NIEAkSEwoPU1RSRUFNX1JF"
    "UExBQ0VEEAoSEwoPU0xPV19TVUJTQ1JJQkVSEAsSFQoRU1RSRUFNX1RFUk1JTkFURUQQDCpDCgtGcmFtZUZvcm1hdBIaChZGUkFN"
    "RV9GT1JNQVRfU1lOVEhFVElDEAASGAoURlJBTUVfRk9STUFUX1BJQ1RVUkUQASpMCghSZWRpcmVjdBIRCg1SRURJUkVDVF9OT05F"
    "EAASFQoRUkVESVJFQ1RfR1JBQ0VGVUwQARIWChJSRURJUkVDVF9JTU1FRElBVEUQAmIGcHJvdG8z"
)
