"""A restart of all controllers under writes leaves an acknowledged deletion out of every change record.

The controllers get SIGTERM together while faces are being deleted. A batch commits in the store after its
controller has exited. Each restarted controller skips to the head without recording that batch, and
acknowledges the client's retry. No alert asks for a new backup. `restore` with all three intact records then
refuses, and --accept-incomplete-record revives the face.

--control: the controllers restart one at a time.
"""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.case import run_main
from harness.clock import wait_until
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import import_faces
from harness.operations import run_checked, start_nodes
from harness.recovery import copy_change_records, finish_restore, prepare_restore
from harness.variant import Variant

VARIANTS = [Variant(seconds=50, core_count=2)]


CREATOR_COUNT, WRITER_COUNT, RESTART_COUNT = 20_000, 6, 4


def main():
    with LocalCluster(2, 2) as cluster:
        controllers, backup_path = cluster.list_nodes("controller"), cluster.directory / "faces.backup"
        import_faces(cluster, range(CREATOR_COUNT))
        run_checked(cluster, "backup", "--output", backup_path)
        is_stopped, deleted_creators = threading.Event(), []

        def send_until_answered(method, creator, query=""):
            for _ in range(300):
                status, body = cluster.request_http(
                    random.choice(controllers), method, f"/v1/faces/{creator}{query}",
                    token=cluster.create_token("face", creator), timeout=10,
                )
                if status not in (0, 503):
                    return status, body
                time.sleep(0.1)
            raise TimeoutError(f"no answer to {method} for creator {creator}")

        def delete_faces(first):
            for creator in range(first, CREATOR_COUNT, WRITER_COUNT):
                if is_stopped.is_set():
                    return
                version = send_until_answered("GET", creator)[1]["version"]
                if (
                    send_until_answered(
                        "DELETE", creator, f"?expected_version={version}&request_id=deletion"
                    )[0]
                    == 200
                ):
                    deleted_creators.append(creator)

        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            futures = [executor.submit(delete_faces, first) for first in range(WRITER_COUNT)]
            try:
                for _ in range(RESTART_COUNT):
                    deleted_count = len(deleted_creators)
                    wait_until(lambda: len(deleted_creators) > deleted_count + 60, 30, "60 further deletions")
                    for names in [[name] for name in controllers] if IS_CONTROL else [controllers]:
                        cluster.terminate_nodes(names)
                        start_nodes(cluster, names)
            finally:
                is_stopped.set()
            for future in futures:
                future.result()
        time.sleep(2)
        print(
            "metrics of ChangeRecordIncomplete:",
            [
                [value for key, value in cluster.get_metrics(name).items() if key.startswith("change_record")]
                for name in controllers
            ],
        )

        prepare_restore(cluster)
        arguments = ["restore", "--input", backup_path, *copy_change_records(cluster)]
        result = cluster.time_command(*arguments)
        print("restore:", result)
        if result[0] != 0:
            run_checked(cluster, *arguments, "--accept-incomplete-record")
        finish_restore(cluster)
        revived_creators = [
            creator for creator in deleted_creators if send_until_answered("GET", creator)[0] == 200
        ]
        print(
            f"{len(revived_creators)} of {len(deleted_creators)} acknowledged deletions are undone: "
            f"{revived_creators}"
        )
    return result[0] != 0 or bool(revived_creators)


if __name__ == "__main__":
    run_main(main, uses_disk=True)
