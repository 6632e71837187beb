"""Tokens that are signed without the product."""

import base64
import hmac
import json


def create_jwt(cluster, claims, media_type="JWT"):
    def encode_segment(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=")

    key = bytes.fromhex((cluster.directory / f"keys/token-{claims['action']}.secret").read_text().strip())
    body = b".".join(
        encode_segment(json.dumps(part).encode()) for part in ({"alg": "HS256", "typ": media_type}, claims)
    )
    return (body + b"." + encode_segment(hmac.digest(key, body, "sha256"))).decode()
