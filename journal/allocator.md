# mimalloc was tried and removed

Linked into the whole program, it took the leader's loop from 185 µs for a grant to between 143 and 164 ([reconnect-storm.md](reconnect-storm.md)). It was removed within the same release:

- Debian's build is C, so its `operator new` aborts instead of throwing. A node without enough memory died without naming the cause, which `test_node_with_little_address_space_starts_or_exits_with_the_cause` caught.
- It ignores `GLIBC_TUNABLES`, so relays silently lost their huge pages. They took 7,973 page faults in 6 s instead of 19 ([hedging-under-steal.md](hedging-under-steal.md#the-last-runs-were-worse)).

Figures in those entries and in [node-record-layer.md](node-record-layer.md) that were measured with it say so, or are of builds between the two changes. Preloading it for controllers alone was not tried.
