"""Canaries alone quarantine an idle faulty worker on every relay within 2 s (P3)."""
import signal
import time

import pytest

from cluster import wait_until
from controller_support import get_worker_states, start_admitted_publisher, wait_for_output

QUARANTINE_LIMIT_SECONDS = 2
WORKER_COUNT = 6


def count_healthy_workers(cluster):
    """Return the set of the relays' counts of healthy workers."""
    return {relay.get_metric("healthy_workers") for relay in cluster.relays}


def measure_quarantine(cluster, workers, mode, **parameters):
    """Return the seconds from the injection of the fault until every relay has excluded `workers`."""
    wait_until(lambda: count_healthy_workers(cluster) == {WORKER_COUNT})
    start_time = time.monotonic()
    for worker in workers:
        worker.set_fault(mode, **parameters)
    wait_until(lambda: count_healthy_workers(cluster) == {WORKER_COUNT - len(workers)})
    duration = time.monotonic() - start_time
    print(f"{len(workers)} workers with fault {mode} were quarantined after {duration:.3f} s")
    return duration


@pytest.fixture
def idle_cluster(start_cluster):
    return start_cluster(relays=5, workers=WORKER_COUNT)


def test_every_fault_mode_is_quarantined_and_readmitted(idle_cluster):
    faults = [("echo", {}), ("stale", {}), ("garbage", {}), ("bit_flip", {}), ("skip_face", {}),
              ("wrong_reference", {}), ("stall", {}), ("slow", {"delay_ms": 400})]
    for index, (mode, parameters) in enumerate(faults):
        worker = idle_cluster.workers[index % WORKER_COUNT]
        assert measure_quarantine(idle_cluster, [worker], mode, **parameters) < QUARANTINE_LIMIT_SECONDS
        assert worker.send_request("GET", "/healthz").status == 200
        wait_until(lambda: get_worker_states(idle_cluster.controllers[0])[worker.name] == "quarantined")
        assert worker.get_json("/debug/stats")["real_frame_count"] == 0
        worker.set_fault("none")


@pytest.mark.parametrize("failure", ["kill", "pause"])
def test_quarantine_needs_no_leader(idle_cluster, failure):
    leader = idle_cluster.find_leader()
    # Without the store no successor can be elected.
    for store in idle_cluster.stores:
        store.pause()
    getattr(leader, failure)()
    assert measure_quarantine(idle_cluster, idle_cluster.workers[:1], "echo") < QUARANTINE_LIMIT_SECONDS
    followers = [controller for controller in idle_cluster.controllers if controller is not leader]
    assert not any(controller.get_json("/v1/status")["is_leader"] for controller in followers)


def test_quarantine_needs_no_controller(idle_cluster):
    for controller in idle_cluster.controllers:
        controller.kill()
    for mode, worker in zip(["echo", "stall"], idle_cluster.workers):
        assert measure_quarantine(idle_cluster, [worker], mode) < QUARANTINE_LIMIT_SECONDS
        worker.set_fault("none")


def test_every_worker_can_be_quarantined(idle_cluster):
    assert measure_quarantine(idle_cluster, idle_cluster.workers, "skip_face") < QUARANTINE_LIMIT_SECONDS
    wait_until(lambda: set(get_worker_states(idle_cluster.find_leader()).values()) == {"quarantined"})
    status = idle_cluster.find_leader().get_json("/v1/status")
    assert (status["ready_relay_count"], status["is_admitting"]) == (5, False)
    for worker in idle_cluster.workers:
        worker.set_fault("none")
    wait_until(lambda: idle_cluster.find_leader().get_json("/v1/status")["is_admitting"])
    start_admitted_publisher(idle_cluster, 1)
    wait_for_output(idle_cluster, 1, None)


@pytest.mark.parametrize("partitioned_role", ["relay", "worker"])
def test_frames_that_a_partition_holds_are_never_delivered(start_cluster, partitioned_role):
    cluster = start_cluster(relays=1, workers=1, failure_domains=1)
    [worker] = cluster.workers
    node = cluster.get_node(f"{partitioned_role}-0")
    publisher = start_admitted_publisher(cluster, 1)
    wait_for_output(cluster, 1, None)
    node.set_partitioned(True)
    time.sleep(QUARANTINE_LIMIT_SECONDS)
    publisher.send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    frame_count = worker.get_json("/debug/stats")["real_frame_count"]
    node.set_partitioned(False)
    wait_until(lambda: cluster.find_leader().get_json("/v1/status")["is_admitting"])
    wait_until(lambda: count_healthy_workers(cluster) == {1})
    time.sleep(1)
    assert worker.get_json("/debug/stats")["real_frame_count"] == frame_count
