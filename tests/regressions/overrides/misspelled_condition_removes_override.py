"""An override DELETE with a misspelled expected_version, or with If-Match, removes a later force-black.

The client reads the version, another administrator sets force-black again, and the client's conditional
removal follows. It must be refused, as the face API refuses the same requests.
--control: the parameter is spelled correctly.
"""

import http.client

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.operations import run_checked
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=10)]


PATH = "/v1/creators/7/black"


def main():
    with LocalCluster(2, 2) as cluster:

        def get_overrides():
            return cluster.request_http("controller-0", "GET", "/v1/overrides")[1]

        has_fault = False
        for name in (
            ["expected_version"] if IS_CONTROL else ["expectedVersion", "expected-version", "If-Match"]
        ):
            run_checked(cluster, "admin", "force-black", 7)
            outdated_version = get_overrides()["version"]
            run_checked(cluster, "admin", "force-black", 7)
            statuses = []
            for path, token in (
                (PATH, cluster.create_token("admin")),
                ("/v1/faces/7", cluster.create_token("face", 7)),
            ):
                connection = http.client.HTTPSConnection(
                    cluster.host, cluster.http_ports["controller-0"], timeout=10, context=cluster.tls_context
                )
                query, headers = (
                    ("", {name: f'"{outdated_version}"'})
                    if name == "If-Match"
                    else (f"?{name}={outdated_version}", {})
                )
                connection.request(
                    "DELETE", path + query, None, {"Authorization": f"Bearer {token}", **headers}
                )
                statuses.append(connection.getresponse().status)
            is_removed = not get_overrides()["overrides"]
            print(f"{name}: override status {statuses[0]}, removed {is_removed}; face status {statuses[1]}")
            require_condition(
                is_removed or statuses[0] in (400, 409, 412, 428), f"the refusal has status {statuses[0]}"
            )
            has_fault |= is_removed
    return has_fault


if __name__ == "__main__":
    run_main(main)
