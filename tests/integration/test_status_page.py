"""The status page in Chromium."""
import base64
import hashlib
import signal
import socket
import struct
import subprocess

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from cluster import wait_until
from controller_support import list_admin_records, start_admitted_publisher, wait_for_output
from test_streams import create_frame, stand_in

RELAY_HELLO_TYPE = 0x0301
READ_PIXELS_SCRIPT = """
const canvas = document.getElementById("picture");
const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
return Array.from(data.filter((_, index) => index % 4 === 0));
"""


@pytest.fixture
def browser(cluster, tmp_path):
    """A browser that trusts the public key of this cluster's controllers."""
    key_path = cluster.key_directory / "controller.key"
    public_key = subprocess.run(["openssl", "pkey", "-in", key_path, "-pubout", "-outform", "DER"],
                                capture_output=True, check=True).stdout
    key_hash = base64.b64encode(hashlib.sha256(public_key).digest()).decode()
    options = webdriver.ChromeOptions()
    # Chromium's sandbox does not start as root. It resolves no name, so it reaches only the cluster.
    for argument in ("--headless", "--no-sandbox", "--disable-dev-shm-usage", "--window-size=1280,900",
                     "--no-proxy-server", "--disable-background-networking",
                     "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                     f"--user-data-dir={tmp_path / 'profile'}",
                     f"--ignore-certificate-errors-spki-list={key_hash}"):
        options.add_argument(argument)
    with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as driver:
        yield driver


def get_text(browser, element_id):
    return browser.find_element(By.ID, element_id).text


def open_page(cluster, browser, controller):
    browser.get(f"https://{controller.http_address}/#token={cluster.issue_token('admin')}")
    wait_until(lambda: get_text(browser, "verdict") == "Healthy")


def find_follower(cluster):
    leader = cluster.find_leader()
    return next(controller for controller in cluster.controllers if controller is not leader)


def find_button(browser, table_id, label):
    selector = f'#{table_id} button[aria-label="{label}"]'
    return wait_until(lambda: browser.find_elements(By.CSS_SELECTOR, selector), description=label)[0]


def press_keys(browser, *keys):
    for key in keys:
        browser.switch_to.active_element.send_keys(key)


def convert_to_pixels(frame):
    column_count, tiles = stand_in.decode_frame(frame)
    return [tiles[row // 16 * column_count + column // 16][row % 16 * 16 + column % 16]
            for row in range(16 * len(tiles) // column_count) for column in range(16 * column_count)]


def test_verdict_is_failing_while_every_relay_hangs(cluster, browser):
    open_page(cluster, browser, cluster.find_leader())
    for relay in cluster.relays:
        relay.pause()
    wait_until(lambda: get_text(browser, "verdict") == "Failing")
    assert "No relay reports" in browser.find_element(By.TAG_NAME, "body").text
    status = cluster.run_command("status").stdout
    assert "failing" in status and " 0 ready" in status
    for relay in cluster.relays:
        relay.resume()
    wait_until(lambda: get_text(browser, "verdict") == "Healthy")


def register_relay(cluster, controller, name):
    """Return a connection that has sent a RelayHello. `relay --name` would refuse a name with markup."""
    def encode_field(number, content):
        return bytes([number << 3 | 2, len(content)]) + content

    endpoint = encode_field(1, b"127.0.0.1:1") + encode_field(2, name.encode())
    hello = encode_field(1, endpoint) + struct.pack("<BdBd", 5 << 3 | 1, 1000, 6 << 3 | 1, 1000)
    host, port = controller.address.rsplit(":", 1)
    connection = cluster.create_tls_context("relay").wrap_socket(
        socket.create_connection((host, int(port))), server_hostname=host)
    connection.sendall(struct.pack("<IHH", len(hello), RELAY_HELLO_TYPE, 1) + hello)
    return connection


def test_page_shows_workers_rates_and_processed_output(cluster, browser, tmp_path):
    frame = create_frame(1)
    (tmp_path / "input").write_bytes(frame * 3000)
    cluster.start_command("publish", "--creator", 5, "--input", tmp_path / "input")
    browser.get(cluster.run_command("admin", "page-url").stdout.strip())
    wait_until(lambda: "4 healthy" in get_text(browser, "legend"))
    assert "token" not in browser.current_url

    wait_until(lambda: "verified" in get_text(browser, "picture-caption"))
    pixels = browser.execute_script(READ_PIXELS_SCRIPT)
    assert pixels == convert_to_pixels(stand_in.transform_frame(frame, None)) != convert_to_pixels(frame)
    wait_until(lambda: get_text(browser, "blank-rate") == "0" and get_text(browser, "delay") != "0.0 ms")

    cluster.workers[1].set_fault("echo")
    wait_until(lambda: get_text(browser, "workers").startswith("worker-1 quarantined: wrong"))
    assert len(browser.find_elements(By.CSS_SELECTOR, "#worker-grid .quarantined")) == 1

    cluster.run_command("admin", "force-black", 5)
    wait_until(lambda: "black (forced)" in get_text(browser, "picture-caption"))
    assert set(browser.execute_script(READ_PIXELS_SCRIPT)) == {0}
    wait_until(lambda: get_text(browser, "blank-rate") == "1,000,000")
    assert "100% of the frames are black because an administrator forced" in get_text(browser, "findings")


def test_page_needs_a_token_and_renders_names_as_text(cluster, browser):
    markup = "<b id=injected>bold</b>"
    start_admitted_publisher(cluster, 1)
    follower = find_follower(cluster)
    browser.get(f"https://{follower.http_address}/#token=invalid")
    wait_until(lambda: browser.find_element(By.ID, "login").is_displayed())
    assert "token" in get_text(browser, "error")
    assert not browser.find_element(By.ID, "dashboard").is_displayed()

    browser.find_element(By.ID, "token").send_keys(cluster.issue_token("admin") + "\n")
    with register_relay(cluster, follower, markup):
        wait_until(lambda: markup in get_text(browser, "relays"))
        assert not browser.find_elements(By.ID, "injected")
    wait_until(lambda: "verified" in get_text(browser, "picture-caption"))
    browser.find_element(By.ID, "creator").send_keys("2")
    wait_until(lambda: "creator 12 has no live stream" in get_text(browser, "picture-caption"))


def test_picture_is_cleared_as_soon_as_another_creator_is_selected(cluster, browser):
    start_admitted_publisher(cluster, 1)
    controller = cluster.controllers[0]
    open_page(cluster, browser, controller)
    wait_until(lambda: "verified" in get_text(browser, "picture-caption"))
    controller.pause()
    browser.find_element(By.ID, "creator").send_keys("2")
    assert set(browser.execute_script(READ_PIXELS_SCRIPT)) == {0}
    controller.resume()

    def is_refused():
        assert set(browser.execute_script(READ_PIXELS_SCRIPT)) == {0}
        return "creator 12 has no live stream" in get_text(browser, "picture-caption")
    wait_until(is_refused)


def test_unusable_tokens_get_a_message_and_the_form(cluster, browser):
    def wait_for_form(expected_error):
        wait_until(lambda: expected_error in get_text(browser, "error"), description=expected_error)
        assert browser.find_element(By.ID, "login").is_displayed()
        assert not browser.find_element(By.ID, "dashboard").is_displayed()

    browser.get(f"https://{cluster.controllers[0].http_address}/")
    for token, expected_error in [("\u201ctoken\u201d", "the character"), ("x" * 20_000, "20000 characters")]:
        browser.execute_script("document.getElementById('token').value = arguments[0]", token)
        press_keys(browser, Keys.ENTER)
        wait_for_form(expected_error)
        browser.refresh()
        wait_for_form("")

    token = cluster.run_command("token", "--action", "admin", "--lifetime", 5).stdout.strip()
    press_keys(browser, token, Keys.ENTER)
    wait_until(browser.find_element(By.ID, "dashboard").is_displayed)
    wait_for_form("expired")


def test_follower_shows_the_whole_cluster_and_controls_work_by_keyboard(cluster, browser):
    for creator in (71, 82):
        start_admitted_publisher(cluster, creator)
    open_page(cluster, browser, find_follower(cluster))
    wait_until(lambda: get_text(browser, "stream-count") == "2")
    assert int(get_text(browser, "room").replace(",", "")) > 0
    relay_rows = [row.split() for row in get_text(browser, "relays").splitlines()]
    assert sum(int(row[2]) for row in relay_rows) == 2

    browser.find_element(By.ID, "search").send_keys("82")
    wait_until(lambda: len(browser.find_elements(By.CSS_SELECTOR, "#streams tr")) == 1)
    button = find_button(browser, "streams", "Force black 82")
    browser.execute_script("arguments[0].focus()", button)
    frame_caption = get_text(browser, "picture-caption")
    wait_until(lambda: int(get_text(browser, "picture-caption").split()[1][:-1])
               > int(frame_caption.split()[1][:-1]) + 45, description="a refresh")
    press_keys(browser, Keys.ENTER)
    assert "creator 82" in get_text(browser, "question")
    press_keys(browser, Keys.ENTER)
    assert list_admin_records(cluster, "overrides") == [] and not get_text(browser, "outcome")

    press_keys(browser, Keys.ENTER, Keys.TAB, Keys.ENTER)
    wait_until(lambda: "force-black 82: done" in get_text(browser, "outcome"))
    wait_for_output(cluster, 82, "forced")
    find_button(browser, "overrides", "Undo force black 82")
    browser.find_element(By.ID, "undo").send_keys(Keys.ENTER)
    wait_for_output(cluster, 82, None)


def force_black(browser, creator=None):
    if creator is not None:
        browser.find_element(By.ID, "creator").send_keys(Keys.CONTROL, "a", Keys.NULL, str(creator))
    browser.find_element(By.ID, "force-black").send_keys(Keys.ENTER)
    browser.find_element(By.ID, "confirm").click()


def wait_for_outcome(browser, text):
    script = "return document.getElementById('outcome')?.innerText ?? ''"
    wait_until(lambda: text in browser.execute_script(script), description=text)


def list_override_targets(cluster):
    return sorted(entry["target"] for entry in list_admin_records(cluster, "overrides"))


def test_undo_removes_only_the_override_that_the_page_has_set(cluster, browser):
    open_page(cluster, browser, cluster.controllers[0])
    undo_button = browser.find_element(By.ID, "undo")
    cluster.run_command("admin", "force-black", 1)
    force_black(browser, 1)
    wait_for_outcome(browser, "force-black 1: done")
    assert not undo_button.is_displayed()

    force_black(browser, 2)
    wait_for_outcome(browser, "force-black 2: done")
    cluster.run_command("admin", "force-black", 2)
    undo_button.click()
    wait_for_outcome(browser, "Undo force-black 2: NOT done, because another operator has set this")

    force_black(browser, 3)
    wait_for_outcome(browser, "force-black 3: done")
    undo_button.click()
    wait_for_outcome(browser, "Undo force-black 3: done")
    assert "Undo force-black 2: NOT done" in get_text(browser, "outcome")

    find_button(browser, "overrides", "Undo force black 1").send_keys(Keys.ENTER)
    cluster.run_command("admin", "force-black", 1)
    browser.find_element(By.ID, "confirm").click()
    wait_for_outcome(browser, "Undo force-black 1: NOT done, because another operator")
    assert list_override_targets(cluster) == ["1", "2"]


def test_refused_undo_names_the_other_operator_and_stays_refused(cluster, browser):
    controller = find_follower(cluster)
    open_page(cluster, browser, controller)
    force_black(browser, 1)
    wait_for_outcome(browser, "force-black 1: done")
    force_black(browser, 3)
    wait_for_outcome(browser, "force-black 3: done")
    cluster.run_command("admin", "force-black", 9)
    browser.find_element(By.ID, "undo").click()
    wait_for_outcome(browser, "Undo force-black 3: done")  # It is repeated after the unrelated change.
    force_black(browser, 2)
    wait_for_outcome(browser, "force-black 2: done")
    cluster.run_command("admin", "force-black", 2)
    browser.find_element(By.ID, "undo").click()
    wait_for_outcome(browser, "Undo force-black 2: NOT done, because another operator")
    outcome = get_text(browser, "outcome-text")

    controller.kill()
    wait_until(lambda: controller.http_address not in browser.current_url)
    for creator, is_foreign in ((1, False), (2, True), (9, True)):
        find_button(browser, "overrides", f"Undo force black {creator}").send_keys(Keys.ENTER)
        assert ("Another operator" in get_text(browser, "question")) == is_foreign
        press_keys(browser, Keys.ESCAPE)
    assert get_text(browser, "outcome-text") == outcome
    assert list_override_targets(cluster) == ["1", "2", "9"]


def lose_next_change(browser, is_delivered):
    """Make the page's next PUT or DELETE fail as after a reset connection."""
    browser.execute_script("""
        const [isDelivered] = arguments, originalFetch = fetch;
        window.fetch = async (path, options) => {
          if (!["PUT", "DELETE"].includes(options.method)) {
            return originalFetch(path, options);
          }
          window.fetch = originalFetch;
          if (isDelivered) {
            await originalFetch(path, options);
          }
          throw new TypeError("the connection was reset");
        };""", is_delivered)


def test_unanswered_change_is_resolved_from_the_list_and_outlasts_a_reload(cluster, browser):
    open_page(cluster, browser, cluster.controllers[0])
    lose_next_change(browser, is_delivered=True)
    force_black(browser, 1)
    wait_for_outcome(browser, "force-black 1: done")

    lose_next_change(browser, is_delivered=False)
    find_button(browser, "overrides", "Undo force black 1").send_keys(Keys.ENTER)
    browser.find_element(By.ID, "confirm").click()
    wait_for_outcome(browser, "Undo force-black 1: NOT confirmed")
    lose_next_change(browser, is_delivered=False)
    force_black(browser, 2)
    wait_for_outcome(browser, "force-black 2: NOT confirmed")
    browser.refresh()
    wait_for_outcome(browser, "Undo force-black 1: NOT confirmed")
    cluster.run_command("admin", "force-black", 1)
    wait_for_outcome(browser, "Undo force-black 1: NOT done, because another operator")
    assert "force-black 2: NOT confirmed" in get_text(browser, "outcome")
    assert list_override_targets(cluster) == ["1"]

    force_black(browser, 3)
    wait_for_outcome(browser, "force-black 3: done")
    lose_next_change(browser, is_delivered=True)
    browser.find_element(By.ID, "undo").click()
    wait_for_outcome(browser, "Undo force-black 3: done")
    assert list_override_targets(cluster) == ["1"]


def test_creator_id_is_neither_shortened_nor_clipped(cluster, browser):
    creator = str(2**63 - 1)
    open_page(cluster, browser, cluster.controllers[0])
    force_black(browser, f" {creator}")
    wait_for_outcome(browser, ": done")
    assert list_override_targets(cluster) == [creator]
    field = browser.find_element(By.ID, "creator")
    assert field.get_property("scrollWidth") <= field.get_property("clientWidth")
    force_black(browser, "1" * 20)
    wait_for_outcome(browser, "NOT done, because the creator ID must be")
    assert list_override_targets(cluster) == [creator]


def test_move_to_another_controller_keeps_the_creator_and_the_unconfirmed_change(cluster, browser):
    start_admitted_publisher(cluster, 42)
    controller = find_follower(cluster)
    open_page(cluster, browser, controller)
    wait_until(lambda: "verified" in get_text(browser, "picture-caption"))
    browser.find_element(By.ID, "creator").send_keys("7")
    browser.find_element(By.ID, "force-black").send_keys(Keys.ENTER)
    confirm_button = browser.find_element(By.ID, "confirm")
    controller.pause()
    confirm_button.click()
    wait_until(lambda: controller.http_address not in browser.current_url)
    find_button(browser, "streams", "Force black 42")
    assert browser.find_element(By.ID, "creator").get_property("value") == "427"
    assert "force-black 427: NOT confirmed" in get_text(browser, "outcome")
    force_black(browser)
    wait_for_outcome(browser, "force-black 427: done")
    assert "NOT confirmed" not in get_text(browser, "outcome")


def test_controls_fit_a_phone(cluster, browser):
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                            {"width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": True})
    browser.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": True})
    start_admitted_publisher(cluster, 1)
    open_page(cluster, browser, cluster.controllers[0])
    for table_id, label in [("workers", "Quarantine worker-0"), ("workers", "Drain worker-1"),
                            ("relays", "Drain relay-0"), ("overrides", "Undo drain worker-1")]:
        button = find_button(browser, table_id, label)
        assert button.size["height"] >= 44 and button.location["x"] + button.size["width"] <= 360
        browser.execute_script("arguments[0].scrollIntoView({block: 'center'})", button)
        button.click()
        browser.find_element(By.ID, "confirm").click()
        wait_until(lambda: f"{label.split()[-1]}: done" in get_text(browser, "outcome"))
    overrides = list_admin_records(cluster, "overrides")
    assert sorted(entry["target"] for entry in overrides) == ["relay-0", "worker-0"]
    wait_until(lambda: "worker-0 quarantined: by an administrator" in get_text(browser, "workers"))
    assert browser.execute_script("return document.documentElement.scrollWidth") <= 360


def test_page_moves_away_from_a_hung_controller_and_marks_old_figures(cluster, browser):
    hung_controller = cluster.find_leader()
    open_page(cluster, browser, hung_controller)
    hung_controller.pause()
    wait_until(lambda: hung_controller.http_address not in browser.current_url)
    wait_until(lambda: f"{hung_controller.http_address} does not answer" in get_text(browser, "findings"))
    assert "token" not in browser.current_url

    for controller in cluster.controllers:
        controller.kill()
    wait_until(lambda: "These figures are 5 s old" in get_text(browser, "staleness"))
    assert get_text(browser, "verdict") == "Unknown"


def get_first_finding(browser):
    return get_text(browser, "findings").partition("\n")[0]


def test_drain_of_the_last_relay_promises_no_handover(cluster, browser):
    open_page(cluster, browser, cluster.find_leader())
    for name, question, outcome in (("relay-0", "will hand its streams", "done"),
                                    ("relay-1", "keeps its streams", "set, but no other relay is ready")):
        find_button(browser, "relays", f"Drain {name}").send_keys(Keys.ENTER)
        assert question in get_text(browser, "question")
        browser.find_element(By.ID, "confirm").click()
        wait_for_outcome(browser, f"drain-relay {name}: {outcome}")


def test_streams_are_not_live_without_relays(cluster, browser):
    start_admitted_publisher(cluster, 1)
    open_page(cluster, browser, cluster.find_leader())
    wait_until(lambda: "live" in get_text(browser, "streams"))
    for relay in cluster.relays:
        relay.kill()
    wait_until(lambda: "its relay does not report" in get_text(browser, "streams"))
    wait_until(lambda: get_first_finding(browser) == "No relay is ready.")


def list_stream_rows(browser):
    return browser.execute_script("return [...document.querySelectorAll('#streams tr')]"
                                  ".map((row) => [...row.cells].slice(0, 3).map((cell) => cell.textContent))")


def test_stream_without_frames_is_not_live(cluster, browser):
    publisher = start_admitted_publisher(cluster, 1)
    start_admitted_publisher(cluster, 2)
    open_page(cluster, browser, cluster.find_leader())
    for signal_number, state in ((signal.SIGSTOP, "no frames from its publisher"), (signal.SIGCONT, "live")):
        wait_until(lambda: len(list_stream_rows(browser)) == 2 and "yet" not in get_text(browser, "streams"))
        publisher.send_signal(signal_number)
        wait_until(lambda: [row[:2] for row in list_stream_rows(browser)] == [["1", state], ["2", "live"]])


def test_search_finds_states_and_parts_of_ids(cluster, browser):
    for creator in (71, 82):
        start_admitted_publisher(cluster, creator)
    open_page(cluster, browser, find_follower(cluster))
    cluster.run_command("admin", "force-black", 82)
    wait_until(lambda: [row[1] for row in list_stream_rows(browser)] == ["live", "black: forced"])
    live_row, forced_row = list_stream_rows(browser)
    for text, row in (("FORCED", forced_row), (live_row[2][1:], live_row), ("black", forced_row)):
        browser.find_element(By.ID, "search").send_keys(Keys.CONTROL, "a", Keys.NULL, text)
        wait_until(lambda: list_stream_rows(browser) == [row], description=text)
        assert ("82" in get_text(browser, "overrides")) == (row is forced_row)


def test_first_finding_blames_workers_that_echo(cluster, browser):
    start_admitted_publisher(cluster, 1)
    open_page(cluster, browser, cluster.find_leader())
    for worker in cluster.workers:
        worker.set_fault("echo")
    wait_until(lambda: "of the frames are black" in (text := get_text(browser, "findings"))
               and text.startswith("No worker is healthy."))


def test_search_for_a_relay_ignores_case(cluster, browser):
    start_admitted_publisher(cluster, 1)
    address = cluster.find_leader().http_address
    browser.get(f"https://{address}/#token={cluster.issue_token('admin')}&search=RELAY-")
    wait_until(lambda: "live" in get_text(browser, "streams"))


def test_page_confirms_nothing_without_the_store(cluster, browser):
    leader = cluster.find_leader()
    open_page(cluster, browser, leader)
    cluster.workers[0].kill()
    button = find_button(browser, "workers", "Forget worker-0")
    for store in cluster.stores:
        store.kill()
    button.send_keys(Keys.ENTER)
    browser.find_element(By.ID, "confirm").click()
    wait_for_outcome(browser, "Forget worker-0: NOT confirmed")
    force_black(browser, 7)
    wait_for_outcome(browser, "privacy-relay admin force-black 7")
    assert "missing" in get_text(browser, "workers")

    leader.kill()
    leader.start()
    wait_until(lambda: leader.send_request("GET", "/healthz").status == 200)
    browser.refresh()
    wait_until(lambda: "Unknown, because" in get_text(browser, "overrides-note"))
    assert get_text(browser, "verdict") == "Failing"


def test_token_that_expires_during_a_confirmation_is_reported_as_expired(cluster, browser):
    token = cluster.run_command("token", "--action", "admin", "--lifetime", 8).stdout.strip()
    browser.get(f"https://{cluster.controllers[0].http_address}/#token={token}")
    find_button(browser, "relays", "Drain relay-0").send_keys(Keys.ENTER)
    wait_until(lambda: "has expired" in get_text(browser, "error"))
    browser.find_element(By.ID, "confirm").click()
    wait_for_outcome(browser, "NOT done")
    assert "has expired" in get_text(browser, "error")


def test_worker_name_that_no_url_can_contain_is_refused(cluster):
    for name in (".", ".."):
        result = cluster.run_command("worker", "--name", name, check=False)
        assert result.returncode != 0 and "no URL can contain" in result.stderr
