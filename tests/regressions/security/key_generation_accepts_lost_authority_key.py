"""`keys generate` calls a directory complete that has lost node-ca.key, so `keys revoke` cannot work.

--follow-advice: node-ca.crt is lost instead. The case removes node-ca.key if the error says that a new pair
is then generated. --control: no file is lost.
"""

import sys

from harness.case import run_main
from harness.cluster import LocalCluster
from harness.environment import IS_CONTROL
from harness.variant import Variant

VARIANTS = [Variant(seconds=2), Variant("--follow-advice", seconds=2)]


def main():
    cluster = LocalCluster(1, 1)
    keys = cluster.directory / "keys"
    if not IS_CONTROL:
        (keys / ("node-ca.crt" if "--follow-advice" in sys.argv else "node-ca.key")).unlink()
    generation = cluster.time_command("keys", "generate")
    print("keys generate:", generation)
    if "node-ca.key to generate a new pair" in generation[2]:
        (keys / "node-ca.key").unlink()
        generation = cluster.time_command("keys", "generate")
        print("keys generate after the removal of node-ca.key:", generation)
    revocation = cluster.time_command("keys", "revoke", "--certificate", keys / "worker.crt")
    print("keys revoke:", revocation)
    return generation[0] == 0 and revocation[0] != 0


if __name__ == "__main__":
    run_main(main)
