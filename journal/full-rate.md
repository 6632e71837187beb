# The full rate on real hosts

The largest earlier run had a quarter of the target's frame rate ([scale.md](scale.md)). Patch results and zones leave one
network crossing for each frame, which made the full rate possible. This entry has every run on the way. The published ones
are in [docs/results/scale.md](../docs/results/scale.md). No run had a wrong or missing frame or a lost write.

## The control plane: 64 hosts of 4 cores

| Source | Result | What it showed |
| --- | --- | --- |
| 0.2.0 | 84,230 blanks per million, 25,801 shed, 444 false quarantines | |
| 2d519fd: subsets and relay health | 0 blanks, but 15,751 of 40,000 admitted | Each phone tried up to three controllers, and each saturated on handshakes ([slow-links.md](slow-links.md#joining)). |
| 08663c2: followers forward; group leases | Passes: 45 per million; controller 0.49 cores; p99 write 106 ms | I expected messages to be the cost. The profile had 80% in user space: walks over all workers, and `malloc`. |
| 77a4949: no periodic walks; OpenSSL 3.6 | Passes three times: 0.6, 6.7, 0.8; controller 0.26 to 0.32 cores | |

**The goal of 0.15 cores for a controller is missed.** The leader's profile is flat now: 29% our code, 24% kernel, 20% libc, most
of it `malloc`, 10% TLS, 7% the store client and the change record. The simulator's model gives 0.05 cores for the same load,
so its 0.51 cores at ten times the target is only a lower bound.

The leader changed when the 40,000 streams ended in 1 of these 3 runs, and in 1 of the 3 full runs. The cause was not traced.
Since then its renewals bypass the store client's queues, and a leader that still answers gets 4 s. It changed in none of the
four later runs of 40,000 streams, which is too few to call it cured.

## A quarter of the cluster at the full load for each host

`scenarios/scale/quarter.toml` on 64 hosts, one run each. Each row has other hosts, except the last two.

| Cores | Change | Blanks per million | p99, ms | Cause |
| --- | --- | --- | --- | --- |
| 4 | | 2,666 | 78 | 70% were shed when a tenth of the workers failed: the capacity estimate counted network delay. Subsets grew to 145 workers, although the whole pool was equally busy. |
| 4 | Subsets no longer grow for congestion | 10,625 | 153 | Five hosts at 72 to 83% CPU had 94% of the blanks. The tunnel takes 1.1 cores, and libcrypto was 23% of our CPU time. |
| 6 | Shedding needs a queue; OpenSSL 3.6 | 10.5 | 43 | Passes. Three changes at once, so their shares are unknown. |
| 6 | Coalescing interval of 3 ms instead of 0.75 | 578 | 46 | Relay CPU fell from 83 to 72 µs. One host had all the blanks, as missed deadlines. |

The best of these runs made me expect the full run to pass. It has four times as many chances to include a slow host, and blanks
are concentrated on the worst ten.

## The full cluster: 252 hosts of 6 cores

Three runs of d52c38a gave 276, 187 and 109 blanks per million, against 1,649 and 2,696 late round trips of the bare load. The
blanks recur with the keyframes' period of 2 s, on the same few hosts, where the retry budget was also exhausted (31,000 to 97,000
denials). I think that bursts of keyframes queue in those hosts' tunnels, but did not measure the queue. (That was wrong: the period stayed 2 s with keyframes 1.57 s apart, and one host sent
3,500 packets every 2 s with no node running.) A relay whose own
network path is slow does not hand over streams, because only a CPU backlog counts as overload.

Run 1 refused 10 streams. The admission limit had been lowered from 80% to 78.5% for two surge scenarios, which leaves this load
little margin.

## The return of the controllers

The first run of `outages.toml` (1fd4ae0) survived the outage and the loss of ten relays, and then harmed itself: 6,910 blanks per
million, 69% of them shed in the 7 s after the controllers had returned. The new leader took 2 s of contact as a complete view.
At that time 84 of 190 relays had reconnected, because 3,200 nodes shake hands at once. Its Little's-law estimate divides the
reporting relays' results by the whole pool, so it fell back to the round trip, and saw half of the true capacity.

| | Fixed 2 s of contact | Until no further relay has connected |
| --- | --- | --- |
| Streams shed by the leader | 10,063 | 0; two starved relays shed 489 |
| Moved streams, of which 2,000 lost their relay | 8,249 | 2,506 |
| The leader has rebuilt its table after | 1.1 s, with 8,590 streams | 5.7 s, with 39,036 |
| Blanks per million | 6,910 | 5,926; 89% on two hosts with over 40% steal |

Each address postpones the end of discovery once, so a flapping relay cannot stop admission. The simulator had not found this,
and `controller_outage.toml` has only ten relays. The 5 s for resuming admission is missed at this size.

The second run also had 440 false quarantines, which I attribute to the two starved hosts without having checked.
