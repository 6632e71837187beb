"""The packaged scrape configuration and alert rules, in a real Prometheus."""
import json
import re
import shutil
import subprocess
import urllib.parse
import urllib.request

import pytest

from api_support import validate_response
from cluster import SOURCE_DIRECTORY, start_child, wait_until
from store_members import kill_members, replace_disk

PACKAGED_DIRECTORY = SOURCE_DIRECTORY / "packaging/prometheus"
RULES = (PACKAGED_DIRECTORY / "alerts.yml").read_text()


class Prometheus:
    """Intervals, windows and hold times are shortened; the expressions are unchanged."""

    def __init__(self, cluster, directory):
        configuration = (PACKAGED_DIRECTORY / "prometheus.yml").read_text()
        for index, controller in enumerate(cluster.controllers):
            configuration = configuration.replace(f"127.0.0.1:711{index}/", f"{controller.http_address}/")
        (directory / "prometheus.yml").write_text(configuration.replace("15s", "1s"))
        (directory / "alerts.yml").write_text(re.sub(r"for: \w+", "for: 1s", RULES).replace("[1m]", "[4s]"))
        shutil.copy(cluster.key_directory / "ca.crt", directory)
        log_path = directory / "prometheus.log"
        with log_path.open("w") as log:
            cluster.processes.append(start_child(
                ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data",
                 "--web.listen-address=127.0.0.1:0"], cwd=directory, stderr=log))
        self.address = wait_until(lambda: re.search(r'"Listening on" address=(\S+)', log_path.read_text()))[1]

    def run_query(self, expression):
        url = f"http://{self.address}/api/v1/query?" + urllib.parse.urlencode({"query": expression})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=5) as response:
            return json.load(response)["data"]["result"]

    def get_firing_alerts(self):
        return {series["metric"]["alertname"] for series in self.run_query('ALERTS{alertstate="firing"}')}

    def wait_for_alerts(self, *names):
        wait_until(lambda: set(names) <= self.get_firing_alerts(), 40, f"alerts {names}")


def test_alerts_follow_faults_of_a_real_cluster(cluster, tmp_path):
    cluster.start_command("publish", "--creator", 1, "--synthetic")
    prometheus = Prometheus(cluster, tmp_path)
    wait_until(lambda: len(prometheus.run_query("up == 1")) == len(cluster.nodes), 40)
    for metric in set(re.findall(r"privacy_relay_\w+", RULES)) - {"privacy_relay_events_dropped_total"}:
        wait_until(lambda: prometheus.run_query(metric), description=metric)
    wait_until(lambda: prometheus.run_query("rate(privacy_relay_verified_frames_total[4s]) > 0"))
    wait_until(lambda: not prometheus.get_firing_alerts(), description="no alert on a healthy cluster")
    path = "/v1/scrape-targets"
    validate_response("GET", path, cluster.controllers[0].send_request("GET", path))
    wait_until(lambda: prometheus.run_query("0 < privacy_relay:pool_load:ratio < 1"))
    for panel in json.loads((SOURCE_DIRECTORY / "packaging/grafana/dashboard.json").read_text())["panels"]:
        for target in panel["targets"]:
            expression = target["expr"].replace("$__rate_interval", "1m")
            # This cluster has neither gateways nor webhooks. test_kubernetes.py has gateways.
            wait_until(lambda: prometheus.run_query(expression) or re.search("gateway|events", expression),
                       description=expression)

    for worker in cluster.workers:
        worker.set_fault("echo")
    prometheus.wait_for_alerts("BlackFrames", "ManyWorkersQuarantined", "CapacityLow")
    for worker in cluster.workers:
        worker.set_fault("none")
    wait_until(lambda: not prometheus.get_firing_alerts(), 60, "alerts resolve")
    cluster.workers[0].kill()
    prometheus.wait_for_alerts("NodeMissing")

    cluster.run_command("face", "register", "--creator", 2, "-", input="f" * 16)
    kill_members(cluster.stores)
    for member in cluster.stores:
        replace_disk(member)
    cluster.stores[0].start()
    prometheus.wait_for_alerts("StoreUnavailable", "StoreRefusesWrites", "StoreMemberNotVoting", "NodeDown")
    for member in cluster.stores[1:]:
        member.start()
    prometheus.wait_for_alerts("RegistryAlarm")

    for controller in cluster.controllers:
        controller.kill()
    prometheus.wait_for_alerts("NoAdmissionLeader")
    cluster.relays[0].kill()  # The other relay is then no majority of its lease group.
    prometheus.wait_for_alerts("RelayWithoutLease")


@pytest.mark.parametrize("alert, series, healthy_values, faulty_values", [
    ("RelaySelfTestFailed", ["canary_self_test_failures_total"], ["2x40"], ["2+1x40"]),
    ("EventsDropped", ["events_dropped_total"], ["2x40"], ["2+1x40"]),
    ("StoreRefusesWrites", ['store_is_writable{cell="0"}', 'store_is_writable{cell="1"}'], ["1x40", "1x40"],
     ["1x40", "0x40"]),
    ("RelayEjected", ["relay_ejected"], ["0x40"], ["1x40"]),
    ("RegistryWaits", ["registry_waits"], ["0x40"], ["1x40"]),
    ("StreamsShed", ["shed_streams"], ["0x40"], ["3x40"]),
    ("StoreNearQuota", ["store_database_bytes", "store_quota_bytes"], ["7x40", "10x40"], ["9x40", "10x40"]),
    ("StoreDiskLow", ["store_free_bytes", "store_required_free_bytes"], ["13x40", "10x40"],
     ["12x40", "10x40"]),
    ("StoreErasureOverdue", ["store_erasure_timestamp_seconds", "store_erasure_period_seconds"],
     ["-3000x40", "3600x40"], ["-4300x40", "3600x40"]),
    ("ChangeRecordIncomplete", ["change_record_dropped_writes_total"], ["2x40"], ["2+1x40"]),
    ("ChangeRecordIncomplete", ["change_record_file_failed"], ["0x40"], ["1x40"]),
    ("RelayStateFileFailing", ["state_file_failing"], ["0x40"], ["1x40"]),
    ("AuditLogIncomplete", ["audit_file_failed"], ["0x40"], ["1x40"]),
    ("AuditLogIncomplete", ["audit_uncopied_blocks_total"], ["2x40"], ["2+1x40"]),
    ("CertificateExpiresSoon", ["certificate_expiry_timestamp_seconds"], ["9000000x40"], ["900000x40"]),
    ("HighFrameDelay", [f'frame_delay_seconds_bucket{{le="{bound}"}}' for bound in ("0.1", "0.125", "+Inf")],
     ["0+999x40", "0+1000x40", "0+1000x40"], ["0+900x40", "0+1000x40", "0+1000x40"]),
])
def test_remaining_alerts_on_synthetic_series(alert, series, healthy_values, faulty_values, tmp_path):
    def make_case(values, expected_samples):
        return {"interval": "15s",
                "input_series": [{"series": f"privacy_relay_{name}", "values": value}
                                 for name, value in zip(series, values)],
                "promql_expr_test": [{"expr": f'count(ALERTS{{alertname="{alert}",alertstate="firing"}})',
                                      "eval_time": "8m", "exp_samples": expected_samples}]}

    (tmp_path / "test.json").write_text(json.dumps({
        "rule_files": [str(PACKAGED_DIRECTORY / "alerts.yml")],
        "tests": [make_case(healthy_values, []), make_case(faulty_values, [{"labels": "{}", "value": 1}])]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.json"], check=True)


def test_runbook_has_a_section_for_each_alert():
    runbook = (SOURCE_DIRECTORY / "docs/guides/runbook.md").read_text()
    assert [name for name in re.findall(r"alert: (\w+)", RULES) if f"## {name}\n" not in runbook] == []


def test_one_cell_without_a_leader_raises_the_alert(tmp_path):
    series = {'up{job="privacy-relay",cell="0"}': "1x9", 'up{job="privacy-relay",cell="1"}': "0x9",
              'privacy_relay_is_leader{cell="0"}': "1x9"}
    (tmp_path / "test.json").write_text(json.dumps({
        "rule_files": [str(PACKAGED_DIRECTORY / "alerts.yml")],
        "tests": [{"interval": "15s",
                   "input_series": [{"series": name, "values": values} for name, values in series.items()],
                   "promql_expr_test": [{"expr": 'count by (cell) (ALERTS{alertname="NoAdmissionLeader"})',
                                         "eval_time": "2m",
                                         "exp_samples": [{"labels": '{cell="1"}', "value": 1}]}]}]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.json"], check=True)
