"""Runs the manual's commands against a real API server, and then replaces its controllers and the kubelet.

test_kubernetes.py starts it as root, in its own network, mount and PID namespaces.
"""
import base64
import json
import os
import re
import ssl
import subprocess
import urllib.request
from pathlib import Path

from cluster import BINARY, SOURCE_DIRECTORY, wait_until
from video_support import IMAGE_DIRECTORY, MEDIAMTX

DNS_DOMAIN = "live.svc.cluster.local"
CONTAINERFILE = (SOURCE_DIRECTORY / "Containerfile").read_text()


def run_shell(commands):
    return subprocess.run(["bash", "-ec", commands], check=True, stdout=subprocess.PIPE, text=True).stdout


def start_process(name, arguments):
    with open(f"{name}.log", "w") as log:
        subprocess.Popen(list(map(str, arguments)), stdout=log, stderr=log)


def fetch_text(url):
    request = urllib.request.Request(url, headers={"Authorization": "Bearer test"})
    context = ssl._create_unverified_context()  # As the kubelet's probes.
    return urllib.request.urlopen(request, context=context, timeout=5).read().decode()


def start_api_server():
    run_shell("""ip link set lo up
        ip address add 10.9.0.254/24 dev lo
        openssl req -x509 -newkey rsa:2048 -noenc -subj /CN=localhost -keyout media.key -out media.crt
        echo test,admin,1,system:masters > tokens.csv
        kubectl config set-cluster test --server https://127.0.0.1:6443 --insecure-skip-tls-verify
        kubectl config set-credentials test --token test
        kubectl config set-context test --cluster test --user test
        kubectl config use-context test""")
    start_process("etcd", ["etcd"])
    start_process("api-server", [
        "kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", "--advertise-address=10.9.0.254",
        "--cert-dir=.", "--token-auth-file=tokens.csv", "--service-account-issuer=test",
        "--service-account-key-file=media.key", "--service-account-signing-key-file=media.key"])
    wait_until(lambda: fetch_text("https://127.0.0.1:6443/readyz"), 120)


def list_objects(kinds):
    return json.loads(run_shell(f"kubectl get {kinds} --namespace live --output json"))["items"]


def list_pods():
    """Return each pod's fields by their path, and its specification. A claim becomes an empty directory."""
    pods = []
    for workload in list_objects("statefulsets,deployments"):
        specification = workload["spec"]["template"]["spec"]
        specification["volumes"] += [{"name": claim["metadata"]["name"], "emptyDir": {}}
                                     for claim in workload["spec"].get("volumeClaimTemplates", [])]
        for index in range(workload["spec"]["replicas"]):
            pods.append(({"metadata.name": f"{workload['metadata']['name']}-{index}",
                          "metadata.labels['apps.kubernetes.io/pod-index']": str(index),
                          "status.podIP": f"10.9.0.{len(pods) + 1}"}, specification))
    return pods


def create_volume(directory, volume, group_id, sources):
    directory.mkdir(parents=True)
    os.chown(directory, 0, group_id)
    directory.chmod(0o2777 if "emptyDir" in volume else 0o2755)
    if source := volume.get("secret") or volume.get("configMap"):
        files = sources[source.get("secretName") or source["name"]]
        for item in source.get("items", [{"key": key, "path": key} for key in files]):
            path, content = directory / item["path"], files[item["key"]]
            path.write_bytes(base64.b64decode(content) if "secret" in volume else content.encode())
            path.chmod(source["defaultMode"])


def start_container(fields, container, security):
    """The root has the build and the host's libraries instead of the image's."""
    name = fields["metadata.name"]
    variables = {entry["name"]: entry.get("value") or fields[entry["valueFrom"]["fieldRef"]["fieldPath"]]
                 for entry in container["env"]}
    variables.update(re.findall(r"(?m)^ENV (\w+)=(.*)", CONTAINERFILE))
    variables["PATH"] = "/image/bin:/image/media:/usr/bin"
    options = ["--clearenv", "--proc", "/proc", "--dev", "/dev", "--dir", "/etc", "--dir", "/image",
               "--dir", "/opt/privacy-relay", "--dir", "/var/lib", "--dir", "/etc/privacy-relay"]
    host_paths = "/usr", "/lib", "/lib64", "/sys", "/etc/alternatives", "/etc/hosts"
    for source, target in [*zip(host_paths, host_paths),
                           (BINARY.parent, "/image/bin"), (BINARY.parents[1] / "lib", "/image/lib"),
                           (MEDIAMTX.parent, "/image/media"),
                           ("models", re.search(r"models download --directory (\S+)", CONTAINERFILE)[1])]:
        options += ["--ro-bind-try", source, target]
    for mount in container["volumeMounts"]:
        options += ["--bind", Path(name, mount["name"], mount.get("subPath", "")), mount["mountPath"]]
    for variable in variables.items():
        options += ["--setenv", *variable]
    command = json.loads(re.search(r"(?m)^ENTRYPOINT (.*)", CONTAINERFILE)[1]) + [
        re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], argument) for argument in container["args"]]
    start_process(f"{name}-{container['name']}", [
        "bwrap", *options, "--remount-ro", "/", "setpriv", "--no-new-privs", "--clear-groups",
        "--reuid", security["runAsUser"], "--regid", security["runAsGroup"], *command])


def start_pods():
    """Return the URLs of the readiness probes, by pod."""
    pods, urls = list_pods(), {}
    sources = {item["metadata"]["name"]: item["data"] for item in list_objects("secrets,configmaps")}
    Path("hosts").write_text("127.0.0.1 localhost\n" + "".join(
        f"{fields['status.podIP']} {fields['metadata.name']}.live.{DNS_DOMAIN}\n" for fields, _ in pods))
    run_shell("mount --bind hosts /etc/hosts")
    for fields, specification in pods:
        name, security = fields["metadata.name"], specification["securityContext"]
        run_shell(f"ip address add {fields['status.podIP']}/32 dev lo")
        for volume in specification["volumes"]:
            create_volume(Path(name, volume["name"]), volume, security["fsGroup"], sources)
        for container in specification.get("initContainers", []) + specification["containers"]:
            start_container(fields, container, security)
        [container] = specification["containers"]
        probe = container["readinessProbe"]["httpGet"]
        [port] = [port["containerPort"] for port in container["ports"] if port["name"] == probe["port"]]
        urls[name] = f"{probe['scheme'].lower()}://{fields['status.podIP']}:{port}{probe['path']}"
    return urls


def main():
    start_api_server()
    manual = (SOURCE_DIRECTORY / "docs/guides/kubernetes.md").read_text()
    run_shell("".join(re.findall(r"```sh\n(.*?)```", manual, re.DOTALL)))
    assert len(list_objects("horizontalpodautoscalers")) == 3
    probe_urls = start_pods()
    for name, url in probe_urls.items():
        wait_until(lambda: fetch_text(url), 90, f"readiness of {name}")

    def fetch_metrics(name):
        return fetch_text(probe_urls[name].replace("readyz", "metrics"))

    os.environ["PRIVACY_RELAY_CONFIG"] = "cell/privacy-relay.toml"
    start_process("phone", ["bash", "-c", f"""
        token=$(privacy-relay token --action publish --creator 42)
        until ffmpeg -nostdin -re -loop 1 -framerate 5 -i {IMAGE_DIRECTORY}/collins.jpg -s 320x180 \
          -pix_fmt yuv420p -preset ultrafast -tune zerolatency -c:v libx264 -g 5 \
          -f flv rtmps://10.9.0.254:1937/live/42?token=$token; do sleep 1; done"""])
    pattern = r'gateway_frames_total{outcome="verified"} \d\d'
    wait_until(lambda: re.search(pattern, fetch_metrics("live-gateway-0")), 90, "10 verified frames")
    run_shell("""token=$(privacy-relay token --action subscribe --creator 42)
        timeout 60 ffmpeg -nostdin -v error -analyzeduration 500000 \
          -i rtmps://10.9.0.254:1936/live/42?token=$token -frames:v 3 -f null -""")
    Path("metrics.txt").write_text("".join(map(fetch_metrics, probe_urls)))


if __name__ == "__main__":
    main()
