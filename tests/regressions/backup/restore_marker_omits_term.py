"""A restore without change records issues lower stream IDs than an earlier one, although its marker is kept.

The first restore is repeated, which raises the term by 1,000. The marker has only the revision, so the next
restore takes the term from the wall clock. --control: the second restore has the change records.
"""

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.faces import register_face
from harness.operations import erase_state, run_checked
from harness.outcome import require_condition
from harness.recovery import copy_change_records, finish_restore, prepare_restore
from harness.streams import sample_stream
from harness.variant import Variant

VARIANTS = [Variant(seconds=20)]


def main():
    with LocalCluster(2, 2) as cluster:
        path, stream_ids = cluster.directory / "faces.backup", []
        register_face(cluster, 1)
        run_checked(cluster, "backup", "--output", path)
        for attempt_count, has_records in ((2, True), (1, IS_CONTROL)):
            prepare_restore(cluster)
            if not has_records:
                erase_state(cluster, cluster.list_nodes("controller"))
            options = copy_change_records(cluster) if has_records else ["--accept-incomplete-record"]
            for _ in range(attempt_count):
                print(run_checked(cluster, "restore", "--input", path, *options))
            finish_restore(cluster)
            stream_ids.append(sample_stream(cluster, 1, 0.3)[0])
        require_condition(list(cluster.directory.glob("faces.backup-revision-*")), "the marker is missing")
    print("stream IDs after the first and the second restore:", stream_ids)
    return stream_ids[1] <= stream_ids[0]


if __name__ == "__main__":
    run_main(main)
