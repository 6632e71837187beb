# Workers of unequal size left admitted streams partly black

- **Found by** an independent model test of the frame path.
- **Symptom.** With one worker of 40 slots and 17 of one slot, 9% of all frames missed their deadline at 78% of the capacity, and nothing was shed.
- **Cause.** Admission counts every slot, but rendezvous hashing put each worker into the same share of the affinity sets. Most streams had only small workers.
- **Fix.** The hashing is weighted by slots. Among workers of one size the order is unchanged, so an upgrade moves no face. The same case has 0 black frames of 8,276.
- **Limits.** A relay's subset of a pool of over 30 workers is not weighted, and neither is a worker's speed.
- **Test.** The regression case `unequal_slot_counts_over_admission`.
