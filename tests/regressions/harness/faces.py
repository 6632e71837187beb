"""Writes to the face registry, and its status."""

import base64
import hashlib
import json

from .operations import run_checked


def create_identity(creator, write_index):
    return hashlib.md5(f"identity {creator} {write_index}".encode()).digest()


def create_reference(creator, write_index=1):
    return create_identity(creator, write_index) + b"REFERENCE-FACE" * 8


def register_face(cluster, creator, write_index=1):
    path = cluster.directory / f"face-{creator}"
    path.write_bytes(create_identity(creator, write_index))
    run_checked(cluster, "face", "register", "--creator", creator, path)


def time_registration(cluster, creator, timeout=20, write_index=1):
    """Run `face register` and return (exit code, seconds, output)."""
    path = cluster.directory / f"face-{creator}.bin"
    path.write_bytes(create_reference(creator, write_index))
    return cluster.time_command("face", "register", "--creator", creator, "--timeout", timeout, path)


def put_first_face(cluster, controller, creator, timeout=10):
    """Return the HTTP status of the creator's first registration."""
    return cluster.request_http(
        controller, "PUT", f"/v1/faces/{creator}?expected_version=0", bytes(range(32)),
        cluster.create_token("face", creator), timeout=timeout,
    )[0]


def import_faces(cluster, creators):
    for first in range(creators.start, creators.stop, 1000):
        faces = [
            {
                "creator_id": str(creator),
                "reference_base64": base64.b64encode(create_identity(creator, 1)).decode(),
            }
            for creator in range(first, min(first + 1000, creators.stop))
        ]
        if (
            cluster.request_http(
                "controller-0", "POST", "/v1/faces/import", json.dumps({"faces": faces}), timeout=20
            )[0]
            != 200
        ):
            raise RuntimeError("the import failed")


def get_registry_status(cluster, controller):
    status, body = cluster.request_http(controller, "GET", "/v1/status")
    return body["registry"] if status == 200 else {}
