"""A correct HS256 token is refused, with a wrong cause, if its header's `typ` is not "JWT".

"application/jwt" is the same media type (RFC 7515, section 4.1.9), and "at+jwt" is that of an access token
(RFC 9068).
--control uses "JWT".
"""

import time

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.outcome import require_condition
from harness.tokens import create_jwt
from harness.variant import Variant

VARIANTS = [Variant(seconds=5)]


def main():
    with LocalCluster(relay_count=1, worker_count=1) as cluster:
        claims, refusal_count = {"action": "admin", "sub": "*", "exp": int(time.time()) + 600}, 0
        require_condition(
            cluster.request_http("controller-0", "GET", "/v1/status", token=create_jwt(cluster, claims))[0]
            == 200,
            "a token of type JWT is refused",
        )
        for media_type in ["JWT"] if IS_CONTROL else ["application/jwt", "at+jwt"]:
            status, body = cluster.request_http(
                "controller-0", "GET", "/v1/status", token=create_jwt(cluster, claims, media_type)
            )
            print(f"typ {media_type}: {status} {body.get('error', '')}")
            refusal_count += status != 200
        return refusal_count > 0


if __name__ == "__main__":
    run_main(main)
