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
    is_authoritative: bool = False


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
    "IAEoBlIRd2FpdFN0YXJ0U3RyZWFtSWQSGQoId2F0Y2hfbXMYFCABKA1SB3dhdGNoTXMi/QIKEVBsYWNlbWVudFJlc3BvbnNlEh0K"
    "CnJlcXVlc3RfaWQYASABKAZSCXJlcXVlc3RJZBIvCgVlcnJvchgCIAEoCzIZLnByaXZhY3lfcmVsYXkud2lyZS5FcnJvclIFZXJy"
    "b3ISOwoJcGxhY2VtZW50GAMgASgLMh0ucHJpdmFjeV9yZWxheS53aXJlLlBsYWNlbWVudFIJcGxhY2VtZW50EhYKBnRpY2tldBgE"
    "IAEoDFIGdGlja2V0EiEKDHN0cmVhbV90b2tlbhgFIAEoDFILc3RyZWFtVG9rZW4SKgoRc2tpcHBlZF9zdHJlYW1faWQYByABKAZS"
    "D3NraXBwZWRTdHJlYW1JZBIkCg5sYXN0X3N0cmVhbV9pZBgIIAEoBlIMbGFzdFN0cmVhbUlkEh0KCmlzX3BlbmRpbmcYFSABKAhS"
    "CWlzUGVuZGluZxIpChBpc19hdXRob3JpdGF0aXZlGBYgASgIUg9pc0F1dGhvcml0YXRpdmVKBAgGEAcizwEKBFBpbmcSGwoJc3Ry"
    "ZWFtX2lkGAEgASgGUghzdHJlYW1JZBIUCgV0b2tlbhgCIAEoCVIFdG9rZW4SIQoMc3RyZWFtX3Rva2VuGAMgASgMUgtzdHJlYW1U"
    "b2tlbhIhCgxzZW5kc19oZWRnZXMYBCABKAhSC3NlbmRzSGVkZ2VzEiEKDHByb2JlX251bWJlchgFIAEoDVILcHJvYmVOdW1iZXIS"
    "KwoRc2VuZF9taWNyb3NlY29uZHMYBiABKARSEHNlbmRNaWNyb3NlY29uZHMi4AEKBFBvbmcSGQoIaXNfcmVhZHkYASABKAhSB2lz"
    "UmVhZHkSHQoKaGFzX3N0cmVhbRgCIAEoCFIJaGFzU3RyZWFtEiUKDmFjY2VwdHNfaGVkZ2VzGAMgASgIUg1hY2NlcHRzSGVkZ2Vz"
    "EiEKDHByb2JlX251bWJlchgEIAEoDVILcHJvYmVOdW1iZXISFwoHaXNfZ3JheRgFIAEoCFIGaXNHcmF5EjsKCXBsYWNlbWVudBgG"
    "IAEoCzIdLnByaXZhY3lfcmVsYXkud2lyZS5QbGFjZW1lbnRSCXBsYWNlbWVudCL5AQoLUHVibGlzaE9wZW4SFAoFdG9rZW4YASAB"
    "KAlSBXRva2VuEh0KCmNyZWF0b3JfaWQYAiABKAZSCWNyZWF0b3JJZBIbCglzdHJlYW1faWQYAyABKAZSCHN0cmVhbUlkEhQKBWVw"
    "b2NoGAQgASgNUgVlcG9jaBIlCg5maXJzdF9zZXF1ZW5jZRgFIAEoBFINZmlyc3RTZXF1ZW5jZRIZCghpc19lbmRlZBgGIAEoCFIH"
    "aXNFbmRlZBIhCgxzdHJlYW1fdG9rZW4YByABKAxSC3N0cmVhbVRva2VuEh0KCmlzX2hlZGdpbmcYCCABKAhSCWlzSGVkZ2luZyL0"
    "AQoNUHVibGlzaFVwZGF0ZRI7CglwbGFjZW1lbnQYASABKAsyHS5wcml2YWN5X3JlbGF5LndpcmUuUGxhY2VtZW50UglwbGFjZW1l"
    "bnQSOAoIcmVkaXJlY3QYAiABKA4yHC5wcml2YWN5X3JlbGF5LndpcmUuUmVkaXJlY3RSCHJlZGlyZWN0EhkKCGlzX2VuZGVkGAMg"
    "ASgIUgdpc0VuZGVkEiYKD2lzX2VuZF9yZWNvcmRlZBgFIAEoCFINaXNFbmRSZWNvcmRlZBIjCg1vbWl0X3BheWxvYWRzGAQgASgI"
    "UgxvbWl0UGF5bG9hZHNKBAgGEAciDgoMUHVibGlzaE1vdmVkIi8KClB1Ymxpc2hFbmQSIQoMZW5kX3NlcXVlbmNlGAEgASgEUgtl"
    "bmRTZXF1ZW5jZSLtAgoJU3Vic2NyaWJlEicKD3N1YnNjcmlwdGlvbl9pZBgBIAEoDVIOc3Vic2NyaXB0aW9uSWQSFAoFdG9rZW4Y"
    "AiABKAlSBXRva2VuEh0KCmNyZWF0b3JfaWQYAyABKAZSCWNyZWF0b3JJZBIbCglzdHJlYW1faWQYBCABKAZSCHN0cmVhbUlkEioK"
    "DmZpcnN0X3NlcXVlbmNlGAUgASgESABSDWZpcnN0U2VxdWVuY2WIAQESGQoIaXNfd2F0Y2gYBiABKAhSB2lzV2F0Y2gSGwoJaXNf"
    "cmVzdW1lGAcgASgIUghpc1Jlc3VtZRIhCgxzdHJlYW1fdG9rZW4YCCABKAxSC3N0cmVhbVRva2VuEhcKB3dhaXRfbXMYCSABKARS"
    "BndhaXRNcxIyChVhY2NlcHRzX2hlZGdlZF9mcmFtZXMYCiABKAhSE2FjY2VwdHNIZWRnZWRGcmFtZXNCEQoPX2ZpcnN0X3NlcXVl"
    "bmNlIjYKC1Vuc3Vic2NyaWJlEicKD3N1YnNjcmlwdGlvbl9pZBgBIAEoDVIOc3Vic2NyaXB0aW9uSWQitgQKElN1YnNjcmlwdGlv"
    "blVwZGF0ZRInCg9zdWJzY3JpcHRpb25faWQYASABKA1SDnN1YnNjcmlwdGlvbklkEi8KBWVycm9yGAIgASgLMhkucHJpdmFjeV9y"
    "ZWxheS53aXJlLkVycm9yUgVlcnJvchI7CglwbGFjZW1lbnQYAyABKAsyHS5wcml2YWN5X3JlbGF5LndpcmUuUGxhY2VtZW50Uglw"
    "bGFjZW1lbnQSFAoFZXBvY2gYBCABKA1SBWVwb2NoEjAKFGVwb2NoX2ZpcnN0X3NlcXVlbmNlGAUgASgEUhJlcG9jaEZpcnN0U2Vx"
    "dWVuY2USIwoNaXNfc3VwZXJzZWRlZBgGIAEoCFIMaXNTdXBlcnNlZGVkEigKDW5leHRfc2VxdWVuY2UYByABKARIAFIMbmV4dFNl"
    "cXVlbmNliAEBEiYKDGVuZF9zZXF1ZW5jZRgIIAEoBEgBUgtlbmRTZXF1ZW5jZYgBARIfCgtpc19yZXBsYWNlZBgJIAEoCFIKaXNS"
    "ZXBsYWNlZBIqChFmcmFtZXNfcGVyX3NlY29uZBgKIAEoAVIPZnJhbWVzUGVyU2Vjb25kEjcKBmZvcm1hdBgLIAEoDjIfLnByaXZh"
    "Y3lfcmVsYXkud2lyZS5GcmFtZUZvcm1hdFIGZm9ybWF0EiEKDHN0cmVhbV90b2tlbhgMIAEoDFILc3RyZWFtVG9rZW5CEAoOX25l"
    "eHRfc2VxdWVuY2VCDwoNX2VuZF9zZXF1ZW5jZSqDAgoJRXJyb3JDb2RlEhUKEUVSUk9SX1VOU1BFQ0lGSUVEEAASDQoJTUFMRk9S"
    "TUVEEAESDQoJT1ZFUlNJWkVEEAISFwoTVU5TVVBQT1JURURfVkVSU0lPThADEhAKDFVOQVVUSE9SSVpFRBAEEg4KCk5PVF9MRUFE"
    "RVIQBRIPCgtVTkFWQUlMQUJMRRAGEg8KC05PX0NBUEFDSVRZEAcSEgoOVU5LTk9XTl9TVFJFQU0QCBIPCgtTVEFMRV9FUE9DSBAJ"
    "EhMKD1NUUkVBTV9SRVBMQUNFRBAKEhMKD1NMT1dfU1VCU0NSSUJFUhALEhUKEVNUUkVBTV9URVJNSU5BVEVEEAwqQwoLRnJhbWVG"
    "b3JtYXQSGgoWRlJBTUVfRk9STUFUX1NZTlRIRVRJQxAAEhgKFEZSQU1FX0ZPUk1BVF9QSUNUVVJFEAEqTAoIUmVkaXJlY3QSEQoN"
    "UkVESVJFQ1RfTk9ORRAAEhUKEVJFRElSRUNUX0dSQUNFRlVMEAESFgoSUkVESVJFQ1RfSU1NRURJQVRFEAJiBnByb3RvMw=="
)
