"""An Undo from the status page that waits in a paused controller removes a force-black that was acknowledged
later.

Creator 1 is forced to black. The controller that serves the page is paused, and the operator confirms "Undo
force black" in Chromium. The page moves to another controller, where the operator repeats the Undo with
success. The browser is closed. Later, `admin force-black 1` exits with 0. The paused controller resumes,
executes the first Undo, and the creator is visible. Needs chromium, chromedriver and python3-selenium.

--control: the same pause, but no Undo is confirmed on the paused controller's page.
"""

import json
import random
import signal
import time

from selenium.webdriver.common.by import By

from harness.browser import create_browser
from harness.case import run_main
from harness.clock import get_time, wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.load import Load
from harness.outcome import require_success
from harness.summaries import format_summary, list_frames
from harness.variant import Variant

VARIANTS = [Variant(seconds=100, core_count=2)]


MAX_ROUND_COUNT = 4


def find_undo_button(browser):
    return wait_until(
        lambda: browser.find_elements(By.CSS_SELECTOR, "#overrides button"), 20, "an Undo button"
    )[0]


def list_overrides(cluster):
    return json.loads(cluster.run_command("admin", "overrides", "--json").stdout)


def run_round(cluster):
    """Return the times of the acknowledgment of force-black and of the end of the pause."""
    leader = wait_until(cluster.find_leader, 15, "an elected leader")
    paused = [name for name in cluster.list_nodes("controller") if name != leader][-1]
    with create_browser(cluster) as browser:
        address = f"{cluster.hosts[paused]}:{cluster.http_ports[paused]}"
        browser.get(f"https://{address}/#token={cluster.create_token('admin')}")
        button = find_undo_button(browser)
        time.sleep(2 + random.random())
        if not IS_CONTROL:
            button.click()
        confirm_button = browser.find_element(By.ID, "confirm")
        cluster.signal_node(paused, signal.SIGSTOP)
        if not IS_CONTROL:
            confirm_button.click()
        wait_until(
            lambda: address not in browser.current_url, 30, "the move of the page to another controller"
        )
        find_undo_button(browser).click()
        browser.find_element(By.ID, "confirm").click()
        wait_until(
            lambda: "done" in browser.find_element(By.ID, "outcome-text").text, 20, "a successful Undo"
        )
    time.sleep(2)
    print("admin force-black 1:", require_success(cluster.time_command("admin", "force-black", 1)))
    acknowledgment_time = get_time()
    time.sleep(3)
    cluster.signal_node(paused, signal.SIGCONT)
    return acknowledgment_time, get_time()


def main():
    with LocalCluster(3, 3) as cluster:
        load = Load(cluster, [1], frames_per_second=10)
        time.sleep(2)
        require_success(cluster.time_command("admin", "force-black", 1))
        # The Undo is not sent if the page's polling has taken all open connections between the pause and the
        # click.
        for _ in range(1 if IS_CONTROL else MAX_ROUND_COUNT):
            acknowledgment_time, resume_time = run_round(cluster)
            time.sleep(6)
            if not (overrides := list_overrides(cluster)):
                break
        records = load.stop_streams()
    print(
        "from the acknowledgment to the end of the pause:",
        format_summary(records, acknowledgment_time, resume_time),
    )
    print("after the pause:", format_summary(records, resume_time), "\noverrides:", overrides)
    return not overrides or any(
        outcome == "ok" for _, outcome, _ in list_frames(records, acknowledgment_time)
    )


if __name__ == "__main__":
    run_main(main)
