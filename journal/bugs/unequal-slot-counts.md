# Workers of unequal size left admitted streams partly black

- **Found by** an independent model test of the frame path.
- **Symptom.** With one worker of 40 slots and 17 of one slot, 9% of all frames missed their deadline at 78% of the capacity, and nothing was shed.
- **Cause.** Admission counts every slot, but rendezvous hashing put each worker into the same share of the affinity sets. Most streams had only small workers.
- **Fix.** If other workers have twice the slots of a set's largest member, one of them is added. No member is displaced, and a pool of one size is unchanged.
- **Tried.** Weighting the hashing by slots fixed this case and broke the opposite one, as another independent model test showed. With six slow workers of 8 slots and three fast ones of one slot,
  most sets had no fast worker, and 8% of all frames were black.
- **Limits.** A large worker loads the faces of most streams of its relays. A relay's subset of a pool of over 30 workers ignores the size, and the sets ignore a worker's speed.
- **Tests.** The regression cases `unequal_slot_counts_over_admission` and `fast_small_workers_over_admission`.
