"""`privacy-relay models download`, always against a server of the test."""
import functools
import http.server
import threading
from pathlib import Path

import pytest

from cluster import Cluster
from video_support import YUNET_DIRECTORY, requires_yunet

FILE_NAMES = ["face_recognition_sface_2021dec.onnx", "yunet_n_dynamic.onnx"]


class RedirectingHandler(http.server.SimpleHTTPRequestHandler):
    """Serves /NAME, and redirects /models/NAME there, as the publishers' host does."""

    def do_GET(self):
        self.server.paths.append(self.path)
        if not self.path.startswith("/models/"):
            return super().do_GET()
        self.send_response(302)
        self.send_header("Location", self.path.removeprefix("/models"))
        self.end_headers()


@pytest.fixture
def server(tmp_path, monkeypatch):
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    (tmp_path / "served").mkdir()
    handler = functools.partial(RedirectingHandler, directory=tmp_path / "served")
    with http.server.HTTPServer(("127.0.0.1", 0), handler) as server:
        server.paths = []
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def download_models(server, tmp_path):
    return Cluster(tmp_path).run_command("models", "download", "--directory", tmp_path / "models", "--mirror",
                                         f"http://127.0.0.1:{server.server_port}/models", check=False)


@pytest.mark.parametrize("size, expected_error", [
    (None, "404"), (100, "expected 104ee26c"), (65 << 20, "over 67108864 bytes")])
def test_missing_altered_or_oversized_file_is_not_saved(server, tmp_path, size, expected_error):
    if size:
        with open(tmp_path / "served/yunet_n_dynamic.onnx", "wb") as file:
            file.truncate(size)
    result = download_models(server, tmp_path)
    assert result.returncode == 1 and expected_error in result.stderr and "yunet_n_dynamic" in result.stderr
    assert "training data is undocumented" in result.stderr and "legal review" in result.stderr
    assert list((tmp_path / "models").iterdir()) == []


@requires_yunet
def test_models_are_saved_repaired_and_become_the_default(server, tmp_path):
    for name in FILE_NAMES:
        (tmp_path / "served" / name).symlink_to(Path(YUNET_DIRECTORY, name).resolve())
    config_path = tmp_path / "config.toml"
    config_path.write_text("""
        key_directory = "keys"
        verifier = "regions"
        video.model_directory = "models"
        controllers = [{address = "127.0.0.1:1", http_address = "127.0.0.1:2"}]""")

    def show_config():
        return Cluster(tmp_path).run_command("config", "show", "--config", config_path).stdout

    assert "dlib" in show_config()
    assert download_models(server, tmp_path).returncode == 0
    assert "sface" in show_config()

    (tmp_path / "models" / FILE_NAMES[1]).write_text("truncated")
    server.paths.clear()
    assert download_models(server, tmp_path).returncode == 0
    assert server.paths == [f"/models/{FILE_NAMES[1]}", f"/{FILE_NAMES[1]}"]
    for path, name in zip(sorted((tmp_path / "models").iterdir()), FILE_NAMES, strict=True):
        assert path.read_bytes() == Path(YUNET_DIRECTORY, name).read_bytes()
        assert path.stat().st_mode & 0o777 == 0o644
