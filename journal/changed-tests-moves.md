# Tests that the shard moves changed

None was deleted.

| Test | Change | Reason |
| --- | --- | --- |
| `test_every_operation_follows_the_specification` | It has a body for `POST /v1/shards/hints`, and expects 400 from `POST /v1/shards/move`. | Both operations are new, and its cluster has no second cell. `test_shard_moves.py` starts a move through that operation. |
| `test_cluster_of_the_previous_release_gets_a_second_cell` | The stream starts before the cell is added, instead of after the move, and must then be in cell 1. | That is stricter: it is the test of adding a cell under load. |
| `RegistryCluster`, `SimulatedFaceClient`, `SuccessionChecker` | They support several cells on one network. | With one cell they behave as before. |
