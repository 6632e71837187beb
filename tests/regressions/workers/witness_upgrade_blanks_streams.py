"""Halfway through a rolling transform upgrade with `witness` and two failure domains, some streams are
entirely black.

Each of two domains has 12 healthy workers: six run the old plugin and six the new one, and the relays list
both. 200 streams of 1 frame/s use a tiny part of the pool. The script fails if a stream has more than half of
its frames black.
With --control all workers run the old plugin.
"""

import collections
import json
import time
from pathlib import Path

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import BINARY, IS_CONTROL
from harness.load import Load
from harness.outcome import require_condition
from harness.summaries import format_admissions
from harness.variant import Variant

VARIANTS = [Variant(seconds=30, core_count=2)]


PLUGIN_PATHS = [
    str(Path(BINARY).parent.parent / f"lib/privacy-relay/libopaque_v{revision}.so") for revision in (1, 2)
]


def set_transforms(cluster):
    for name in cluster.list_nodes("worker")[: 0 if IS_CONTROL else 12]:
        cluster.commands[name] += ["--transform", PLUGIN_PATHS[1]]


def main():
    settings = f'verifier = "witness"\ntransforms = {json.dumps(PLUGIN_PATHS)}\n[worker]\nslot_count = 2'
    with LocalCluster(2, 24, 2, settings, prepare_directory=set_transforms) as cluster:
        time.sleep(4)
        load = Load(cluster, range(1, 201), frames_per_second=1, is_checked=False)
        time.sleep(12)
        print(cluster.run_command("status").stdout.split("controller ")[0])
        records = load.stop_streams()
    # The recorder knows only the stand-in, so it labels each visible output of the plugin "WRONG".
    reasons = {r.creator: collections.Counter(o for o in r.outcomes if o != "WRONG") for r in records}
    black_streams = {
        r.creator: (dict(reasons[r.creator]), len(r.outcomes))
        for r in records
        if sum(reasons[r.creator].values()) > len(r.outcomes) / 2
    }
    print(
        f"{format_admissions(records)}; (black frames, frames) of the mostly black streams: {black_streams}"
    )
    require_condition(all(record.outcomes for record in records), "a stream has no output")
    return bool(black_streams)


if __name__ == "__main__":
    run_main(main)
