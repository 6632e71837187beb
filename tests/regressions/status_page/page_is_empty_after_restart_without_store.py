"""A controller that restarts during an outage of the store serves an empty status page.

Its /v1/overview answers, but a 503 from another request discards every response.
--control: the store keeps running.
"""

from selenium.webdriver.common.by import By

from harness.browser import create_browser
from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.operations import kill_nodes
from harness.variant import Variant

VARIANTS = [Variant(seconds=25, core_count=2)]
CONTROLLER = "controller-0"


def wait_for_dashboard(cluster, browser, timeout):
    address = f"{cluster.hosts[CONTROLLER]}:{cluster.http_ports[CONTROLLER]}"
    browser.get("about:blank")
    browser.get(f"https://{address}/#token={cluster.create_token('admin')}")
    wait_until(browser.find_element(By.ID, "dashboard").is_displayed, timeout, "a visible dashboard")


def main():
    with LocalCluster(2, 2) as cluster, create_browser(cluster) as browser:
        wait_for_dashboard(cluster, browser, 30)
        kill_nodes(cluster, [CONTROLLER] + ([] if IS_CONTROL else cluster.list_nodes("store")))
        cluster.start_node(CONTROLLER)
        wait_until(
            lambda: cluster.request_http(CONTROLLER, "GET", "/v1/overview")[0] == 200,
            30,
            "status 200 from /v1/overview",
        )
        try:
            wait_for_dashboard(cluster, browser, 10)
        except TimeoutError:
            print("the page shows:", browser.find_element(By.TAG_NAME, "body").text)
            return True
        return False


if __name__ == "__main__":
    run_main(main)
