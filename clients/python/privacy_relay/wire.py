"""The protobuf messages of protocol.md. scripts/generate_python_messages.py writes this file."""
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
    worker_pool: str = ""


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
    accepts_redirect: bool = False
    has_thumbnails: bool = False
    is_probe: bool = False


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
    accepts_redirect: bool = False
    creator_id: int = 0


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
    accepts_redirect: bool = False


@dataclass
class CellRedirect:
    cell_id: int = 0
    controller_addresses: tuple[str, ...] = ()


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
    is_authoritative: bool = False
    redirect: CellRedirect | None = None


@dataclass
class Ping:
    stream_id: int = 0
    token: str = ""
    stream_token: bytes = b""
    sends_hedges: bool = False
    probe_number: int = 0
    send_microseconds: int = 0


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
    has_frame_stamps: bool = False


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
    "cXVlbmNliAEBQg8KDV9lbmRfc2VxdWVuY2UiuwEKDVJlbGF5RW5kcG9pbnQSGAoHYWRkcmVzcxgBIAEoCVIHYWRkcmVzcxIbCglu"
    "b2RlX25hbWUYAiABKAlSCG5vZGVOYW1lEiUKDmZhaWx1cmVfZG9tYWluGAMgASgJUg1mYWlsdXJlRG9tYWluEhIKBHpvbmUYBCAB"
    "KAlSBHpvbmUSFwoHZGlza19pZBgFIAEoBlIGZGlza0lkEh8KC3dvcmtlcl9wb29sGB4gASgJUgp3b3JrZXJQb29sIpoCCglQbGFj"
    "ZW1lbnQSGwoJc3RyZWFtX2lkGAEgASgGUghzdHJlYW1JZBIdCgpjcmVhdG9yX2lkGAIgASgGUgljcmVhdG9ySWQSHgoKZ2VuZXJh"
    "dGlvbhgDIAEoBFIKZ2VuZXJhdGlvbhI7CgdwcmltYXJ5GAQgASgLMiEucHJpdmFjeV9yZWxheS53aXJlLlJlbGF5RW5kcG9pbnRS"
    "B3ByaW1hcnkSOwoHc3RhbmRieRgFIAEoCzIhLnByaXZhY3lfcmVsYXkud2lyZS5SZWxheUVuZHBvaW50UgdzdGFuZGJ5EiYKDGVu"
    "ZF9zZXF1ZW5jZRgGIAEoBEgAUgtlbmRTZXF1ZW5jZYgBAUIPCg1fZW5kX3NlcXVlbmNlIpsDCgxBZG1pdFJlcXVlc3QSHQoKcmVx"
    "dWVzdF9pZBgBIAEoBlIJcmVxdWVzdElkEhQKBXRva2VuGAIgASgJUgV0b2tlbhIdCgpjcmVhdG9yX2lkGAMgASgGUgljcmVhdG9y"
    "SWQSKgoRZnJhbWVzX3Blcl9zZWNvbmQYBCABKAFSD2ZyYW1lc1BlclNlY29uZBIoChBieXRlc19wZXJfc2Vjb25kGAUgASgBUg5i"
    "eXRlc1BlclNlY29uZBIlCg5oYXNfdGh1bWJuYWlscxgoIAEoCFINaGFzVGh1bWJuYWlscxIZCghpc19wcm9iZRgpIAEoCFIHaXNQ"
    "cm9iZRI3CgZmb3JtYXQYBiABKA4yHy5wcml2YWN5X3JlbGF5LndpcmUuRnJhbWVGb3JtYXRSBmZvcm1hdBISCgR6b25lGAcgASgJ"
    "UgR6b25lEicKD2FjY2VwdHNfcGVuZGluZxgVIAEoCFIOYWNjZXB0c1BlbmRpbmcSKQoQYWNjZXB0c19yZWRpcmVjdBgeIAEoCFIP"
    "YWNjZXB0c1JlZGlyZWN0IoEDCg1SZXN1bWVSZXF1ZXN0Eh0KCnJlcXVlc3RfaWQYASABKAZSCXJlcXVlc3RJZBIUCgV0b2tlbhgC"
    "IAEoCVIFdG9rZW4SFgoGdGlja2V0GAMgASgMUgZ0aWNrZXQSKwoRZmFpbGVkX2dlbmVyYXRpb24YBCABKARSEGZhaWxlZEdlbmVy"
    "YXRpb24SJgoMZW5kX3NlcXVlbmNlGAUgASgESABSC2VuZFNlcXVlbmNliAEBEiEKDHN0cmVhbV90b2tlbhgGIAEoDFILc3RyZWFt"
    "VG9rZW4SJwoPdW51c2FibGVfcmVsYXlzGAcgAygJUg51bnVzYWJsZVJlbGF5cxInCg9hY2NlcHRzX3BlbmRpbmcYFSABKAhSDmFj"
    "Y2VwdHNQZW5kaW5nEikKEGFjY2VwdHNfcmVkaXJlY3QYHiABKAhSD2FjY2VwdHNSZWRpcmVjdBIdCgpjcmVhdG9yX2lkGB8gASgG"
    "UgljcmVhdG9ySWRCDwoNX2VuZF9zZXF1ZW5jZSLhAgoNTG9jYXRlUmVxdWVzdBIdCgpyZXF1ZXN0X2lkGAEgASgGUglyZXF1ZXN0"
    "SWQSFAoFdG9rZW4YAiABKAlSBXRva2VuEh0KCmNyZWF0b3JfaWQYAyABKAZSCWNyZWF0b3JJZBIbCglzdHJlYW1faWQYBCABKAZS"
    "CHN0cmVhbUlkEiEKDHN0cmVhbV90b2tlbhgFIAEoDFILc3RyZWFtVG9rZW4SLAoScHJldmlvdXNfc3RyZWFtX2lkGAYgASgGUhBw"
    "cmV2aW91c1N0cmVhbUlkEhcKB3dhaXRfbXMYByABKARSBndhaXRNcxIvChR3YWl0X3N0YXJ0X3N0cmVhbV9pZBgIIAEoBlIRd2Fp"
    "dFN0YXJ0U3RyZWFtSWQSGQoId2F0Y2hfbXMYFCABKA1SB3dhdGNoTXMSKQoQYWNjZXB0c19yZWRpcmVjdBgeIAEoCFIPYWNjZXB0"
    "c1JlZGlyZWN0IloKDENlbGxSZWRpcmVjdBIXCgdjZWxsX2lkGAEgASgNUgZjZWxsSWQSMQoUY29udHJvbGxlcl9hZGRyZXNzZXMY"
    "AiADKAlSE2NvbnRyb2xsZXJBZGRyZXNzZXMiuwMKEVBsYWNlbWVudFJlc3BvbnNlEh0KCnJlcXVlc3RfaWQYASABKAZSCXJlcXVl"
    "c3RJZBIvCgVlcnJvchgCIAEoCzIZLnByaXZhY3lfcmVsYXkud2lyZS5FcnJvclIFZXJyb3ISOwoJcGxhY2VtZW50GAMgASgLMh0u"
    "cHJpdmFjeV9yZWxheS53aXJlLlBsYWNlbWVudFIJcGxhY2VtZW50EhYKBnRpY2tldBgEIAEoDFIGdGlja2V0EiEKDHN0cmVhbV90"
    "b2tlbhgFIAEoDFILc3RyZWFtVG9rZW4SKgoRc2tpcHBlZF9zdHJlYW1faWQYByABKAZSD3NraXBwZWRTdHJlYW1JZBIkCg5sYXN0"
    "X3N0cmVhbV9pZBgIIAEoBlIMbGFzdFN0cmVhbUlkEh0KCmlzX3BlbmRpbmcYFSABKAhSCWlzUGVuZGluZxIpChBpc19hdXRob3Jp"
    "dGF0aXZlGBYgASgIUg9pc0F1dGhvcml0YXRpdmUSPAoIcmVkaXJlY3QYHiABKAsyIC5wcml2YWN5X3JlbGF5LndpcmUuQ2VsbFJl"
    "ZGlyZWN0UghyZWRpcmVjdEoECAYQByLPAQoEUGluZxIbCglzdHJlYW1faWQYASABKAZSCHN0cmVhbUlkEhQKBXRva2VuGAIgASgJ"
    "UgV0b2tlbhIhCgxzdHJlYW1fdG9rZW4YAyABKAxSC3N0cmVhbVRva2VuEiEKDHNlbmRzX2hlZGdlcxgEIAEoCFILc2VuZHNIZWRn"
    "ZXMSIQoMcHJvYmVfbnVtYmVyGAUgASgNUgtwcm9iZU51bWJlchIrChFzZW5kX21pY3Jvc2Vjb25kcxgGIAEoBFIQc2VuZE1pY3Jv"
    "c2Vjb25kcyLgAQoEUG9uZxIZCghpc19yZWFkeRgBIAEoCFIHaXNSZWFkeRIdCgpoYXNfc3RyZWFtGAIgASgIUgloYXNTdHJlYW0S"
    "JQoOYWNjZXB0c19oZWRnZXMYAyABKAhSDWFjY2VwdHNIZWRnZXMSIQoMcHJvYmVfbnVtYmVyGAQgASgNUgtwcm9iZU51bWJlchIX"
    "Cgdpc19ncmF5GAUgASgIUgZpc0dyYXkSOwoJcGxhY2VtZW50GAYgASgLMh0ucHJpdmFjeV9yZWxheS53aXJlLlBsYWNlbWVudFIJ"
    "cGxhY2VtZW50IqMCCgtQdWJsaXNoT3BlbhIUCgV0b2tlbhgBIAEoCVIFdG9rZW4SHQoKY3JlYXRvcl9pZBgCIAEoBlIJY3JlYXRv"
    "cklkEhsKCXN0cmVhbV9pZBgDIAEoBlIIc3RyZWFtSWQSFAoFZXBvY2gYBCABKA1SBWVwb2NoEiUKDmZpcnN0X3NlcXVlbmNlGAUg"
    "ASgEUg1maXJzdFNlcXVlbmNlEhkKCGlzX2VuZGVkGAYgASgIUgdpc0VuZGVkEiEKDHN0cmVhbV90b2tlbhgHIAEoDFILc3RyZWFt"
    "VG9rZW4SHQoKaXNfaGVkZ2luZxgIIAEoCFIJaXNIZWRnaW5nEigKEGhhc19mcmFtZV9zdGFtcHMYCSABKAhSDmhhc0ZyYW1lU3Rh"
    "bXBzIvQBCg1QdWJsaXNoVXBkYXRlEjsKCXBsYWNlbWVudBgBIAEoCzIdLnByaXZhY3lfcmVsYXkud2lyZS5QbGFjZW1lbnRSCXBs"
    "YWNlbWVudBI4CghyZWRpcmVjdBgCIAEoDjIcLnByaXZhY3lfcmVsYXkud2lyZS5SZWRpcmVjdFIIcmVkaXJlY3QSGQoIaXNfZW5k"
    "ZWQYAyABKAhSB2lzRW5kZWQSJgoPaXNfZW5kX3JlY29yZGVkGAUgASgIUg1pc0VuZFJlY29yZGVkEiMKDW9taXRfcGF5bG9hZHMY"
    "BCABKAhSDG9taXRQYXlsb2Fkc0oECAYQByIOCgxQdWJsaXNoTW92ZWQiLwoKUHVibGlzaEVuZBIhCgxlbmRfc2VxdWVuY2UYASAB"
    "KARSC2VuZFNlcXVlbmNlIu0CCglTdWJzY3JpYmUSJwoPc3Vic2NyaXB0aW9uX2lkGAEgASgNUg5zdWJzY3JpcHRpb25JZBIUCgV0"
    "b2tlbhgCIAEoCVIFdG9rZW4SHQoKY3JlYXRvcl9pZBgDIAEoBlIJY3JlYXRvcklkEhsKCXN0cmVhbV9pZBgEIAEoBlIIc3RyZWFt"
    "SWQSKgoOZmlyc3Rfc2VxdWVuY2UYBSABKARIAFINZmlyc3RTZXF1ZW5jZYgBARIZCghpc193YXRjaBgGIAEoCFIHaXNXYXRjaBIb"
    "Cglpc19yZXN1bWUYByABKAhSCGlzUmVzdW1lEiEKDHN0cmVhbV90b2tlbhgIIAEoDFILc3RyZWFtVG9rZW4SFwoHd2FpdF9tcxgJ"
    "IAEoBFIGd2FpdE1zEjIKFWFjY2VwdHNfaGVkZ2VkX2ZyYW1lcxgKIAEoCFITYWNjZXB0c0hlZGdlZEZyYW1lc0IRCg9fZmlyc3Rf"
    "c2VxdWVuY2UiNgoLVW5zdWJzY3JpYmUSJwoPc3Vic2NyaXB0aW9uX2lkGAEgASgNUg5zdWJzY3JpcHRpb25JZCK2BAoSU3Vic2Ny"
    "aXB0aW9uVXBkYXRlEicKD3N1YnNjcmlwdGlvbl9pZBgBIAEoDVIOc3Vic2NyaXB0aW9uSWQSLwoFZXJyb3IYAiABKAsyGS5wcml2"
    "YWN5X3JlbGF5LndpcmUuRXJyb3JSBWVycm9yEjsKCXBsYWNlbWVudBgDIAEoCzIdLnByaXZhY3lfcmVsYXkud2lyZS5QbGFjZW1l"
    "bnRSCXBsYWNlbWVudBIUCgVlcG9jaBgEIAEoDVIFZXBvY2gSMAoUZXBvY2hfZmlyc3Rfc2VxdWVuY2UYBSABKARSEmVwb2NoRmly"
    "c3RTZXF1ZW5jZRIjCg1pc19zdXBlcnNlZGVkGAYgASgIUgxpc1N1cGVyc2VkZWQSKAoNbmV4dF9zZXF1ZW5jZRgHIAEoBEgAUgxu"
    "ZXh0U2VxdWVuY2WIAQESJgoMZW5kX3NlcXVlbmNlGAggASgESAFSC2VuZFNlcXVlbmNliAEBEh8KC2lzX3JlcGxhY2VkGAkgASgI"
    "Ugppc1JlcGxhY2VkEioKEWZyYW1lc19wZXJfc2Vjb25kGAogASgBUg9mcmFtZXNQZXJTZWNvbmQSNwoGZm9ybWF0GAsgASgOMh8u"
    "cHJpdmFjeV9yZWxheS53aXJlLkZyYW1lRm9ybWF0UgZmb3JtYXQSIQoMc3RyZWFtX3Rva2VuGAwgASgMUgtzdHJlYW1Ub2tlbkIQ"
    "Cg5fbmV4dF9zZXF1ZW5jZUIPCg1fZW5kX3NlcXVlbmNlKpMCCglFcnJvckNvZGUSFQoRRVJST1JfVU5TUEVDSUZJRUQQABINCglN"
    "QUxGT1JNRUQQARINCglPVkVSU0laRUQQAhIXChNVTlNVUFBPUlRFRF9WRVJTSU9OEAMSEAoMVU5BVVRIT1JJWkVEEAQSDgoKTk9U"
    "X0xFQURFUhAFEg8KC1VOQVZBSUxBQkxFEAYSDwoLTk9fQ0FQQUNJVFkQBxISCg5VTktOT1dOX1NUUkVBTRAIEg8KC1NUQUxFX0VQ"
    "T0NIEAkSEwoPU1RSRUFNX1JFUExBQ0VEEAoSEwoPU0xPV19TVUJTQ1JJQkVSEAsSFQoRU1RSRUFNX1RFUk1JTkFURUQQDBIOCgpX"
    "Uk9OR19DRUxMEA0qQwoLRnJhbWVGb3JtYXQSGgoWRlJBTUVfRk9STUFUX1NZTlRIRVRJQxAAEhgKFEZSQU1FX0ZPUk1BVF9QSUNU"
    "VVJFEAEqTAoIUmVkaXJlY3QSEQoNUkVESVJFQ1RfTk9ORRAAEhUKEVJFRElSRUNUX0dSQUNFRlVMEAESFgoSUkVESVJFQ1RfSU1N"
    "RURJQVRFEAJiBnByb3RvMw=="
)
