"""The Debian packages, unpacked outside the checkout, run the main job."""
import ctypes
import json
import os
import re
import shlex
import shutil
import subprocess
import tomllib

import pytest

from cell_support import list_cell_nodes
from cluster import BINARY, SOURCE_DIRECTORY, start_child, wait_until
from controller_support import get_worker_states
from video_support import IMAGE_DIRECTORY, MEDIAMTX, YUNET_DIRECTORY, requires_model

import clip
import exposure


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    directory = tmp_path_factory.mktemp("packages")
    subprocess.run(["cpack", "--config", BINARY.parents[1] / "CPackConfig.cmake", "-B", directory],
                   check=True)
    packages = sorted(directory.glob("*.deb"))
    assert [path.name.split("_")[0] for path in packages] == [
        "privacy-relay-dev", "privacy-relay-video", "privacy-relay"]
    for package in packages:
        subprocess.run(["dpkg-deb", "--extract", package, directory / "root"], check=True)
    return directory / "root"


def test_packages_follow_debian_policy(root):
    subprocess.run(["lintian", "--allow-root", "--fail-on", "error", *root.parent.glob("*.deb")], check=True)
    assert "Niels Lohmann" in (root / "usr/share/doc/privacy-relay/copyright").read_text()


def test_version_names_the_release_and_its_commit(root):
    output = subprocess.check_output([root / "usr/bin/privacy-relay", "--version"], text=True)
    release, commit = re.fullmatch(r"(\S+) \(commit (\w+)(?:-modified)?\)\n", output).groups()
    assert list(root.parent.glob(f"privacy-relay_{release}_*.deb"))
    assert f'version = "{release}"' in (SOURCE_DIRECTORY / "clients/python/pyproject.toml").read_text()
    if (SOURCE_DIRECTORY / ".git").exists():
        subprocess.run(["git", "-C", SOURCE_DIRECTORY, "cat-file", "-e", f"{commit}^{{commit}}"], check=True)


def test_neighbor_limits_fit_every_node_of_the_target(root):
    cluster = tomllib.loads((SOURCE_DIRECTORY / "scenarios/full_scale.toml").read_text())["cluster"]
    text = (root / "usr/lib/sysctl.d/50-privacy-relay.conf").read_text()
    for family in ("ipv4", "ipv6"):
        limits = [int(re.search(rf"(?m)^-?net\.{family}\.neigh\.default\.gc_thresh{level} = (\d+)$", text)[1])
                  for level in (1, 2, 3)]
        assert cluster["relays"] + cluster["workers"] < limits[0] < limits[1] < limits[2]


def expand_unit_arguments(root, node):
    """Return ExecStart's arguments for the instance of `node`, with the node's addresses and directory."""
    unit = (root / f"lib/systemd/system/privacy-relay-{node.role}@.service").read_text()
    command = re.search(r"^ExecStart=/usr/bin/privacy-relay (.*)$", unit, re.MULTILINE)[1]
    for placeholder, value in {
        "%i": node.name.split("-")[1], "%H": "host", "$EXTRA_ARGUMENTS": "", "${LISTEN}": node.address,
        "${HTTP_LISTEN}": node.http_address, "${FAILURE_DOMAIN}": node.failure_domain,
        "/var/lib/privacy-relay": str(node.cluster.directory / "data"),
    }.items():
        command = command.replace(placeholder, value)
    return shlex.split(command)


def test_command_lines_of_the_units_run_the_main_job(root, start_cluster):
    cluster = start_cluster(binary=root / "usr/bin/privacy-relay")
    cluster.run_command("config", "validate", "--config", root / "etc/privacy-relay/privacy-relay.toml")
    face_path = cluster.directory / "face"
    face_path.write_bytes(bytes(range(64)))
    cluster.run_command("face", "register", "--creator", 1, face_path)
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.arguments = expand_unit_arguments(root, node)
        node.start()
    for node in cluster.nodes:
        node.wait_until_ready()

    cluster.start_command("publish", "--creator", 1, "--synthetic", "--face", face_path)
    output = cluster.run_command("subscribe", "--creator", 1, "--format", "json", "--frames", 60).stdout
    frames = [json.loads(line) for line in output.splitlines()]
    verified_frames = [frame for frame in frames if frame["outcome"] == "verified"]
    assert len(frames) == 60 and len(verified_frames) > 30
    assert all(frame["face_version"] != "0" for frame in verified_frames)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounts need root")
def test_one_command_of_the_manual_adds_a_worker(root, start_cluster, tmp_path):
    cluster = start_cluster(binary=root / "usr/bin/privacy-relay", up_arguments=["--cells", 2])
    controller = list_cell_nodes(cluster, 1, "controller")[0]
    manual = (root / "usr/share/doc/privacy-relay/guides/deployment.md").read_text()
    commands = re.findall(r"```sh\n(.*?)```", manual[manual.index("## Adding a worker"):], re.DOTALL)[:2]
    for directory in "etc", "usr", "lib":
        shutil.copytree(root / directory, tmp_path / directory)
    (tmp_path / "manual.sh").write_text("".join(commands))
    cluster.processes.append(process := start_child(
        ["unshare", "--pid", "--mount-proc", "--kill-child", "bash",
         SOURCE_DIRECTORY / "tests/integration/worker_host.sh"], cwd=tmp_path, stdout=subprocess.PIPE,
        text=True,
        env={**os.environ, "PRIVACY_RELAY_CONFIG": cluster.config_path, "PRIVACY_RELAY_CELL": "1"}))
    assert any("has joined the failure domain rack-2" in line for line in process.stdout)
    wait_until(lambda: get_worker_states(controller).get("host-worker-0") == "healthy")
    groups = controller.send_request("GET", "/v1/scrape-targets").json()
    [labels] = [group["labels"] for group in groups if "127.0.0.1:7601" in group["targets"]]
    assert labels == {"role": "worker", "cell": "1"}


def test_program_built_against_the_client_library_receives_frames(root, start_cluster, tmp_path):
    subprocess.run(["cmake", "-S", SOURCE_DIRECTORY / "examples/client", "-B", tmp_path, "-G", "Ninja",
                    f"-DCMAKE_PREFIX_PATH={root}/usr"], check=True)
    subprocess.run(["cmake", "--build", tmp_path], check=True)
    cluster = start_cluster(binary=root / "usr/bin/privacy-relay")
    publisher = cluster.start_command("publish", "--creator", 1, "--synthetic")
    cluster.run_command("subscribe", "--creator", 1, "--format", "json", "--frames", 1)
    viewer = start_child(
        [tmp_path / "watch_stream", cluster.key_directory, 1,
         *(node.address for node in cluster.controllers)],
        env={**os.environ, "PRIVACY_RELAY_TOKEN": cluster.issue_token("subscribe", 1)},
        stdout=subprocess.PIPE, text=True)
    cluster.processes.append(viewer)
    outcomes = [viewer.stdout.readline().split()[1] for _ in range(30)]
    publisher.terminate()
    assert outcomes.count("verified") > 15
    assert viewer.wait(20) == 0

    face = json.loads(cluster.run_command("face", "register", "--creator", 2, "-", input="f" * 16).stdout)
    arguments = cluster.key_directory, cluster.controllers[0].http_address, cluster.issue_token("face", 2)
    module = ctypes.CDLL(tmp_path / "libface_module.so")
    assert module.get_face_version(*map(os.fsencode, arguments), ctypes.c_uint64(2)) == int(face["version"])


def test_plugin_built_against_the_installed_header_conforms(root, tmp_path):
    plugin_path = tmp_path / "libopaque.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-DREVISION=1", "-I", root / "usr/include/privacy-relay",
                    SOURCE_DIRECTORY / "examples/opaque_transform/opaque_transform.c", "-o", plugin_path],
                   check=True)
    subprocess.run([root / "usr/bin/privacy-relay", "conformance", "plugin", plugin_path], check=True)
    assert (root / "usr/lib/privacy-relay/libopaque_v1.so").exists(), "`bench --transform opaque` loads it"


def test_installed_program_finds_the_detector_and_its_header(root):
    subprocess.run([root / "usr/bin/privacy-relay", "conformance", "detector", "dlib"], check=True)
    subprocess.run(["cc", "-fsyntax-only", root / "usr/include/privacy-relay/detect/detector_plugin.h"],
                   check=True)


@requires_model
def test_video_pilot_of_the_manual_shows_only_the_creator(root, tmp_path):
    """It runs the manual's commands on a copy of the packages' files, with sface if its weights exist."""
    prefix = shutil.copytree(root, tmp_path / "root")
    for directory in "usr/local/bin", "var/lib/privacy-relay", "tmp":
        (prefix / directory).mkdir(parents=True)
    manual = (prefix / "usr/share/doc/privacy-relay/guides/deployment.md").read_text()
    blocks = re.findall(r"```sh\n(.*?)```", manual[manual.index("## One host"):manual.index("## Several")],
                        re.DOTALL)
    commands = "".join(block for block in blocks if YUNET_DIRECTORY or "sface" not in block)
    commands = re.sub(r'(?<=[ ="])/(?=(etc|opt|tmp|usr|var)/)', f"{prefix}/", commands)
    (tmp_path / "manual.sh").write_text(commands)
    shutil.copy(IMAGE_DIRECTORY / "collins.jpg", tmp_path / "photograph.jpg")
    # Without motion, every frame of the viewer can be compared with the first one of the clip.
    source = clip.render_frame(clip.SCENES["close"], 0, clip.SCENE_HEIGHT)
    source.save(tmp_path / "scene.png")
    source = source.convert("L")
    environment = {**os.environ, "ROOT": prefix, "VIDEO_DIRECTORY": MEDIAMTX.parents[1],
                   "YUNET_DIRECTORY": YUNET_DIRECTORY}
    subprocess.run(["unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child", "bash",
                    SOURCE_DIRECTORY / "tests/integration/video_pilot.sh"],
                   cwd=tmp_path, env=environment, stdin=subprocess.DEVNULL, timeout=180, check=True)
    shutil.rmtree(prefix)

    frames = list(exposure.read_luma_frames(tmp_path / "viewer.flv"))
    for actor in clip.SCENES["close"]:
        quarters = [exposure.find_exposed_quarters(source, frame, actor, [], 0) for frame in frames]
        assert sum(map(all, quarters)) >= 5 if actor.is_creator else not any(map(any, quarters)), actor


def test_demo_shows_a_quarantine_and_every_frame():
    result = subprocess.run([SOURCE_DIRECTORY / "scripts/demo"], stdin=subprocess.DEVNULL,
                            stdout=subprocess.PIPE, text=True, timeout=200, check=True)
    assert re.search(r"Turning (worker-\d) gray(?s:.*)\1 +quarantined", result.stdout), result.stdout
    assert "The subscriber received 240 frames" in result.stdout
    assert re.search(r"creator's face [1-9]\d* times, and a stranger's 0 times", result.stdout), result.stdout
