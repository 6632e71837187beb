"""One write by a controller of the previous release erases the override IDs that upgraded ones stored.

A repeated PUT then sets a removed override again.
--control: an upgraded controller makes that write.
"""

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL, find_release_binary
from harness.operations import list_forced_creators
from harness.outcome import require_condition
from harness.variant import Variant

VARIANTS = [Variant(seconds=10)]


def main():
    previous_binary = find_release_binary("c7dc7ce")

    def select_previous_release(cluster):
        cluster.commands["controller-2"][0] = previous_binary

    with LocalCluster(2, 2, prepare_directory=select_previous_release) as cluster:
        def send_request(method, path, index=0, expected_statuses=(200,)):
            status, body = cluster.request_http(f"controller-{index}", method, path, timeout=15)
            require_condition(status in expected_statuses, f"{method} {path} returned {status}: {body}")
            return body

        send_request("PUT", "/v1/creators/42/black?override_id=1")
        version = send_request("GET", "/v1/overrides")["version"]
        send_request("DELETE", f"/v1/creators/42/black?expected_version={version}")
        send_request("PUT", "/v1/creators/43/black", 1 if IS_CONTROL else 2)
        # The controller may not have read the other's write yet.
        send_request("GET", "/v1/overrides?linearizable=true")
        print(send_request("PUT", "/v1/creators/42/black?override_id=1", expected_statuses=(200, 409)))
        return 42 in list_forced_creators(cluster)


if __name__ == "__main__":
    run_main(main)
