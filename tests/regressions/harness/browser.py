"""Headless Chromium that trusts only the controllers' key and resolves no name."""

import base64
import hashlib
import shutil
import subprocess

from selenium import webdriver
from selenium.webdriver.chrome.service import Service


def create_browser(cluster):
    public_key = subprocess.run(
        ["openssl", "pkey", "-in", cluster.directory / "keys/controller.key", "-pubout", "-outform", "DER"],
        capture_output=True,
        check=True,
    ).stdout
    options = webdriver.ChromeOptions()
    for argument in (
        "--headless", "--no-sandbox", "--disable-dev-shm-usage", "--window-size=1280,2400",
        "--no-proxy-server",
        "--disable-background-networking", f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE {cluster.host}",
        f"--user-data-dir={cluster.directory / 'profile'}",
        "--ignore-certificate-errors-spki-list="
        + base64.b64encode(hashlib.sha256(public_key).digest()).decode(),
    ):
        options.add_argument(argument)
    return webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options)
