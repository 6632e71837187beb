# A damaged seed replaces two intact replicas

Found by an independent model test of the operator's procedures, in 4 of 4 runs. One bit was flipped in one member's database, and the whole store
restarted. No member then had the acknowledged value: a deleted face or a forced creator was visible in 30 of 30 frames, or a face was lost. No alarm
fired.

## Cause, by reading

etcd's database has no page checksums. `select_seed` compares only the logs, and the joining members shred their replicas without comparing them with
the seed's.

## Status

Open; no fix has been tried. A fix could compare the members' `HashKV` at a common revision before seeding, or keep an authenticated digest of the
records in the head.

`tests/regressions/damaged_seed_replaces_intact_replicas.py` is an expected failure.
