"""The shard and the default cell of a creator, as in src/foundation/base/shard.h."""
from collections.abc import Sequence

SHARD_COUNT = 1024
_MAX_HASHED_ID = (1 << 63) - 2
_MASK = (1 << 64) - 1


def get_shard(creator_id: int) -> int:
    value = min(creator_id, _MAX_HASHED_ID)
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9 & _MASK
    value = (value ^ value >> 27) * 0x94d049bb133111eb & _MASK
    return (value ^ value >> 31) % SHARD_COUNT


def get_default_cell(shard: int, cell_ids: Sequence[int]) -> int:
    """Return the owner of `shard` in a balanced deployment. `cell_ids` is sorted and not empty."""
    owner_index, position = 0, shard
    for new_index in range(1, len(cell_ids)):
        rank = position * new_index + owner_index
        kept_count = SHARD_COUNT - SHARD_COUNT // (new_index + 1)
        if rank >= kept_count:
            owner_index, position = new_index, rank - kept_count
    return cell_ids[owner_index]
