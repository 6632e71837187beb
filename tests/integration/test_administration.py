"""The administration API, `admin` and `status` against a real cluster."""
import json
import re

import pytest

from api_support import SPECIFICATION, validate_response
from cluster import wait_until
from controller_support import (get_worker_states, list_admin_records, read_black_reasons,
                                start_admitted_publisher, wait_for_output)

# The backend's own operations are validated in test_backend_*.py.
OPERATIONS = [(method.upper(), path) for path, item in SPECIFICATION["paths"].items()
              for method in item if method != "parameters" and
              (path == "/v1/faces/{creator}" or "security" not in item[method])]


def get_example_path(path):
    name = "relay-0" if path.startswith("/v1/relays") else "worker-0"
    return path.format(creator=7, name=name, role="worker")


@pytest.mark.sanitized
def test_every_operation_follows_the_specification(cluster):
    start_admitted_publisher(cluster, 7)
    leader = cluster.find_leader()
    for method, path in OPERATIONS:
        is_face = path == "/v1/faces/{creator}"
        token = cluster.issue_token("face", 7) if is_face else cluster.issue_token("admin")
        body = {("PUT", "/v1/faces/{creator}"): b"f" * 16, ("POST", "/v1/faces/import"): {"faces": []},
                ("POST", "/v1/shards/hints"): {"owners": [0] * 1024, "epochs": [0] * 1024}}.get(
            (method, path))
        response = leader.send_request(method, get_example_path(path), body, token=token)
        if "428" in SPECIFICATION["paths"][path][method.lower()]["responses"]:
            assert response.status == 428, (method, path, response)
            validate_response(method, path, response)
            query = f"?expected_version={leader.get_json('/v1/overrides')['version']}"
            response = leader.send_request(method, get_example_path(path) + query, token=token)
        expected_status = 307 if is_face and method == "DELETE" else 409 if path == "/v1/lost-relays" else 200
        if (method, path) == ("POST", "/v1/shards/move"):
            expected_status = 400  # The cluster has no other cell.
        assert response.status == expected_status, (method, path, response)
        validate_response(method, path, response)
        for other_token in (None, cluster.issue_token("publish", 7)):
            response = leader.send_request(method, get_example_path(path), body, token=other_token)
            assert response.status == (403 if other_token else 401), (method, path, response)
            validate_response(method, path, response)


def test_removal_needs_the_current_version_and_only_a_new_override_has_an_undo_version(shared_cluster):
    controller = shared_cluster.controllers[0]

    def change_override(method, query=""):
        return controller.send_request(method, "/v1/creators/7/black" + query,
                                       token=shared_cluster.issue_token("admin"))

    undo_version = change_override("PUT").json()["undo_version"]
    assert "undo_version" not in change_override("PUT").json()
    version = controller.get_json("/v1/overrides")["version"]
    for query, expected_status in [("", 428), (f"?expected_version={undo_version}", 412),
                                   (f"?expectedVersion={version}", 400),
                                   (f"?expected_version={version}&override_id=1", 400)]:
        assert change_override("DELETE", query).status == expected_status, query
        assert controller.get_json("/v1/overrides")["overrides"], query
    assert change_override("DELETE", f"?expected_version={version}").status == 200
    wait_until(lambda: list_admin_records(shared_cluster, "overrides") == [])


@pytest.mark.parametrize("arguments, expected", [
    (["admin", "quarantine-worker", "worker 9/?"], "none of the connected workers is named worker 9/?"),
    (["admin", "drain-relay", "worker-0"], "none of the connected relays is named worker-0"),
    (["admin", "force-black", "seven"], "must be a decimal integer"),
    (["admin", "workers", "--token", "invalid"], "token"),
])
def test_invalid_command_names_its_cause(shared_cluster, arguments, expected):
    result = shared_cluster.run_command(*arguments, check=False)
    assert result.returncode == 1 and expected in result.stderr
    assert list_admin_records(shared_cluster, "overrides") == []


@pytest.mark.parametrize("arguments, expected", [
    (["publsh"], "not expected: publsh"),
    (["admin", "wrokers"], "not expected: wrokers"),
    (["publish", "--craetor", "1"], "not expected: --craetor"),
    (["controller", "--index", "-1"], "--index: Value -1"),
])
def test_usage_error_names_the_argument(shared_cluster, arguments, expected):
    result = shared_cluster.run_command(*arguments, check=False)
    assert result.returncode != 0 and expected in result.stderr


def test_streams_are_listed_in_pages_by_the_leader(shared_cluster):
    for creator in (1, 2, 3):
        start_admitted_publisher(shared_cluster, creator, "--fps", 5)
    leader = shared_cluster.find_leader()
    first_page = leader.get_json("/v1/streams?limit=2")
    second_page = leader.get_json(f"/v1/streams?limit=2&after={first_page['next_after']}")
    streams = first_page["streams"] + second_page["streams"]
    assert [stream["creator_id"] for stream in streams] == ["1", "2", "3"]
    assert second_page["next_after"] is None
    token = shared_cluster.issue_token("admin")
    assert leader.send_request("GET", "/v1/streams?limit=0", token=token).status == 400
    follower = next(controller for controller in shared_cluster.controllers if controller is not leader)
    assert follower.send_request("GET", "/v1/streams", token=token).status == 421
    assert len(shared_cluster.run_command("admin", "streams").stdout.splitlines()) == 4


def test_status_reports_unreachable_controllers(cluster):
    assert re.search(r"workers: +4 healthy", cluster.run_command("status").stdout)
    assert cluster.find_leader().drain() == 0
    cluster.find_leader()
    status = json.loads(cluster.run_command("status", "--json").stdout)
    assert sum("error" in controller for controller in status["controllers"]) == 1
    assert status["leader"]["term"] >= 2
    for controller in cluster.controllers:
        controller.kill()
    result = cluster.run_command("status", check=False)
    assert result.returncode == 1 and "no controller reports that it is the leader" in result.stderr


def test_overrides_take_effect_and_survive_a_restart_of_every_controller(start_cluster):
    cluster = start_cluster(relays=3, workers=4)
    for creator in (1, 2, 3):
        start_admitted_publisher(cluster, creator)
    overrides = [("force-black", 1), ("quarantine-worker", "worker-0"), ("drain-worker", "worker-1"),
                 ("drain-relay", "relay-2")]

    def get_excluded_frame_counts():
        return [worker.get_json("/debug/stats")["real_frame_count"] for worker in cluster.workers[:2]]

    def wait_for_effects():
        wait_for_output(cluster, 1, "forced")
        wait_until(lambda: not cluster.get_node("relay-2").is_ready())
        wait_until(lambda: all("relay-2" not in (stream["primary"], stream["standby"])
                               for stream in list_admin_records(cluster, "streams")))
        for controller in cluster.controllers:
            wait_until(lambda: list(get_worker_states(controller).values())
                       == ["quarantined", "draining", "healthy", "healthy"])
        wait_for_output(cluster, 3, None)
        counts = get_excluded_frame_counts()
        assert None in read_black_reasons(cluster, 2, frame_count=15)
        assert counts == get_excluded_frame_counts()

    for override in overrides:
        cluster.run_command("admin", *override)
    wait_for_effects()
    for controller in cluster.controllers:
        controller.kill()
    for controller in cluster.controllers:
        controller.start()
    wait_until(lambda: cluster.find_leader().get_json("/v1/status")["stream_count"] == 3)
    wait_for_effects()
    assert len(list_admin_records(cluster, "overrides")) == 4

    for override in overrides:
        assert cluster.run_command("admin", *override, "--undo").stdout.endswith(": removed\n")
        assert cluster.run_command("admin", *override, "--undo").stdout.endswith(": was not set\n")
    wait_for_output(cluster, 1, None)
    leader = cluster.find_leader()
    wait_until(lambda: set(get_worker_states(leader).values()) == {"healthy"})
    wait_until(lambda: leader.get_json("/v1/status")["ready_relay_count"] == 3)
    assert cluster.get_node("relay-2").is_ready()
