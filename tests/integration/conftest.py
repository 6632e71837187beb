"""Fixtures that start real clusters. PRIVACY_RELAY_BINARY selects the executable."""
import contextlib
import fcntl
import os
import shutil

import pytest

from cluster import Cluster

MIN_CORE_COUNT_FOR_CONCURRENT_DETECTION = 8


@pytest.fixture(autouse=True)
def reserve_cores(request, tmp_path_factory):
    """With few cores, no test of another pytest process runs beside one that is marked `cpu_intensive`."""
    is_exclusive = (request.node.get_closest_marker("cpu_intensive") and
                    len(os.sched_getaffinity(0)) < MIN_CORE_COUNT_FOR_CONCURRENT_DETECTION)
    directory = tmp_path_factory.getbasetemp()
    run_directory = directory.parent if hasattr(request.config, "workerinput") else directory
    with (run_directory / "cores.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX if is_exclusive else fcntl.LOCK_SH)
        yield


@contextlib.contextmanager
def create_cluster_factory(tmp_path_factory):
    with contextlib.ExitStack() as stack:
        def start_cluster(**options):
            cluster = Cluster(tmp_path_factory.mktemp("cluster"), **options)
            # etcd preallocates 128 MB for each member. Logs are kept.
            stack.callback(shutil.rmtree, cluster.directory / "data", ignore_errors=True)
            stack.callback(cluster.stop)
            cluster.start()
            return cluster
        yield start_cluster


@pytest.fixture
def start_cluster(tmp_path_factory):
    """A function that takes the options of Cluster and returns a ready cluster."""
    with create_cluster_factory(tmp_path_factory) as factory:
        yield factory


@pytest.fixture
def cluster(start_cluster):
    """3 stores, 3 controllers, 2 relays and 4 workers for one test."""
    return start_cluster()


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """Like `cluster`, but shared by the tests of a module, which must leave it healthy."""
    with create_cluster_factory(tmp_path_factory) as factory:
        yield factory()


@pytest.fixture
def receiver(tmp_path):
    """A receiver of webhooks. Its `settings` are for a cluster."""
    from webhook_receiver import WebhookReceiver  # It imports a test module, which pytest must see first.
    with contextlib.closing(WebhookReceiver(tmp_path)) as receiver:
        yield receiver
