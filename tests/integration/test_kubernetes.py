"""The Helm chart, in a real API server and as plain processes."""
import json
import os
import re
import shutil
import subprocess
import sys

import pytest
import yaml

from cluster import BINARY, SOURCE_DIRECTORY
from video_support import MODEL_DIRECTORY, requires_model

PROGRAM_DIRECTORY = SOURCE_DIRECTORY / "build/kubernetes/bin"
CHART_DIRECTORY = SOURCE_DIRECTORY / "packaging/helm/privacy-relay"
DASHBOARD = (SOURCE_DIRECTORY / "packaging/grafana/dashboard.json").read_text()
RULES = (SOURCE_DIRECTORY / "packaging/prometheus/alerts.yml").read_text()

pytestmark = pytest.mark.skipif(not PROGRAM_DIRECTORY.exists(), reason="run `make build/kubernetes`")


def test_autoscalers_read_the_rule_that_the_chart_installs():
    arguments = [CHART_DIRECTORY, "--set", "image=test,monitoring.enabled=true"]
    subprocess.run([PROGRAM_DIRECTORY / "helm", "lint", "--strict", *arguments], check=True)
    text = subprocess.check_output([PROGRAM_DIRECTORY / "helm", "template", *arguments])
    objects = {(item["kind"], item["metadata"]["name"].removeprefix("release-name")): item
               for item in yaml.safe_load_all(text)}
    assert objects["PrometheusRule", ""]["spec"] == yaml.safe_load(RULES)
    assert objects["ConfigMap", "-dashboard"]["data"]["privacy-relay.json"] == DASHBOARD
    adapter = yaml.safe_load((SOURCE_DIRECTORY / "packaging/prometheus/adapter-values.yaml").read_text())
    [rule] = adapter["rules"]["external"]
    assert f"record: {rule['seriesQuery'].partition('{')[0]}\n" in RULES
    [metric] = objects["HorizontalPodAutoscaler", "-worker-a"]["spec"]["metrics"]
    assert metric["external"]["metric"]["name"] == rule["name"]["as"]


@requires_model
@pytest.mark.cpu_intensive
@pytest.mark.skipif(os.geteuid() != 0, reason="pods need root, to run as another user")
def test_pods_of_the_manual_carry_a_broadcast(tmp_path):
    (tmp_path / "packaging").symlink_to(SOURCE_DIRECTORY / "packaging")
    (tmp_path / "models").symlink_to(MODEL_DIRECTORY)
    # A lower detection size and frame rate let two cores carry the stream.
    (tmp_path / "values.yaml").write_text(json.dumps({"enroller": {"replicas": 1}, "config": {
        "worker": {"slot_count": 1}, "video": {"detection_height": 180},
        "gateway": {"max_frames_per_second": 5}}}))
    environment = {"PATH": f"{BINARY.parent}:{PROGRAM_DIRECTORY}:/usr/sbin:/usr/bin", "HOME": tmp_path,
                   "IMAGE": "privacy-relay", "PRIVACY_RELAY_BINARY": BINARY}
    subprocess.run(["unshare", "--net", "--pid", "--mount-proc", "--kill-child", sys.executable,
                    SOURCE_DIRECTORY / "tests/integration/kubernetes_pilot.py"],
                   cwd=tmp_path, env=environment, stdin=subprocess.DEVNULL, timeout=400, check=True)
    for directory in tmp_path / "default.etcd", *tmp_path.glob("live-store-?"):
        shutil.rmtree(directory)
    metrics = set(re.findall(r"(?m)^\w+", (tmp_path / "metrics.txt").read_text()))
    # The metrics of events exist only with a receiver.
    assert set(re.findall(r"privacy_relay_(?!events)\w+", DASHBOARD + RULES)) <= metrics
