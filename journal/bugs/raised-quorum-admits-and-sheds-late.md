# A raised quorum admitted too many streams, and shed too late

**Found by** three simulated tests that failed for some seeds, so that any new message could fail them.

| Test | Failing seeds, before and after | Cause | Fix |
| --- | --- | --- | --- |
| `RaisedQuorumRefusesNewStreams` | 4 of 16; 0 of 32 | Each relay raises its quorum at a random time, and drops it between faults. Admission used the current mean, such as 2.5, although all relays share the workers. | From the fourth fault on, a relay reports the quorum that the rate will require. Admission uses the median. |
| `RaisedQuorumThatDoesNotFitThePool…`, black frames of kept streams | 4 of 12; 0 of 24 | At 112% load the shedder waited 200 to 400 ms for a queue, in which frames with a wrong result had no time for a retry. | With that prediction it sheds above 100%. |
| `AdmissionCountsTheCanariesUnlessTheRelayIsBusy` | 4 of 128; 0 of 128 | A relay measured its rate in consecutive windows of 128 frames, so it sent canaries for up to 256 frames after it became busy. | A sliding window. The test's 1,000 frames have 185 to 213 canaries instead of 217 to 261; 250 fail it. |

**What failed.** Remembering the highest quorum for 5 s did not help, because the mean over the relays stayed at 2.5. Shedding earlier first kept only 75% of the streams
instead of 82%: the queue of the overload was reported after the shedding, and counted against the kept streams.

**One test was also wrong.** `RaisedQuorumThatDoesNotFitThePool…` required 2.46 dispatches for each frame within 4 s of the first random fault. By design the quorum
waits for about eight faults, and 15 of 120 runs had them too late. No shedder changes that, and raising the quorum sooner would let a few gray workers overload the pool.
The test now measures for 8 s, with twice the minimum of shed frames and its other limits unchanged; those on shed and black frames thereby cover twice the time.
`RareFaultsArePredictedAndRaiseTheQuorumInTime` limits the delay instead, over 1,000 episodes.

**Cost.** One field in `PoolReport`. After four subtle faults in different failure domains, a pool admits only two thirds of its streams until the episode ends.

**A regression.** Only results end an episode, so an idle relay kept its prediction, and a small pool refused a stream for ever. An independent model test found it
(`idle_pool_keeps_predicted_quorum.py`). A relay now reports none after 5 s without a frame.
