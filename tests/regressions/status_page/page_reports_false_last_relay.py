"""The page of a follower that is cut off from the relays says that a drained relay "keeps its streams, and
new streams are refused", although two other relays are ready.

--control: no partition.
"""

import time

from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from harness.browser import create_browser
from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster, create_pairs
from harness.environment import IS_CONTROL
from harness.operations import wait_for_admission
from harness.variant import Variant

VARIANTS = [Variant(seconds=20, core_count=2)]


def main():
    with LocalCluster(3, 2, is_routed=True) as cluster:
        leader = cluster.find_leader()
        follower = next(name for name in cluster.list_nodes("controller") if name != leader)
        cluster.host = cluster.hosts[follower]  # The only address that the browser may reach.
        with create_browser(cluster) as browser:
            if not IS_CONTROL:
                cluster.set_blocked_pairs(create_pairs([follower], cluster.list_nodes("relay")))
            time.sleep(3)
            address = f"{cluster.host}:{cluster.http_ports[follower]}"
            browser.get(f"https://{address}/#token={cluster.create_token('admin')}")
            selector = 'button[aria-label="Drain relay-0"]'
            buttons = wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, selector), 15, selector)
            buttons[0].send_keys(Keys.ENTER)
            browser.find_element(By.ID, "confirm").click()
            outcome = browser.find_element(By.ID, "outcome-text")
            wait_until(lambda: outcome.text and "in progress" not in outcome.text, 35, "an outcome")
            wait_for_admission(cluster)
            print("a new stream was admitted, and the page says:", outcome.text)
            return "new streams are refused" in outcome.text


if __name__ == "__main__":
    run_main(main)
