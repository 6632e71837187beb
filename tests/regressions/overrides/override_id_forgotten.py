"""A repeated PUT with the same override_id sets a removed force-black again after over 1,024 later IDs.

--control: there are only 100 later IDs.
"""

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.variant import Variant

VARIANTS = [Variant(seconds=25)]


def send_request(cluster, method, path):
    status, body = cluster.request_http("controller-0", method, path, timeout=10)
    if status != 200:
        raise RuntimeError(f"{method} {path} returned status {status}")
    return body


def main():
    with LocalCluster(2, 2) as cluster:
        send_request(cluster, "PUT", "/v1/creators/42/black?override_id=1")
        version = send_request(cluster, "GET", "/v1/overrides")["version"]
        send_request(cluster, "DELETE", f"/v1/creators/42/black?expected_version={version}")
        for index in range(100 if IS_CONTROL else 1200):
            send_request(cluster, "PUT", f"/v1/creators/{100 + index}/black?override_id={index + 2}")
        response = send_request(cluster, "PUT", "/v1/creators/42/black?override_id=1")
        is_set = any(
            entry["target"] == "42" for entry in send_request(cluster, "GET", "/v1/overrides")["overrides"]
        )
        print("the removed override is set again:", is_set, response)
        return is_set or response["is_set"]


if __name__ == "__main__":
    run_main(main)
