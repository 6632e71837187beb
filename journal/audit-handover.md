# A graceful scale-in lost the audit's answer

**Problem.** A record was on its relay and on one other. After both had stopped with SIGTERM and their disks were gone, `audit` found no frame of a period that it had confirmed.

**Design.** After its drain a relay refuses further blocks, and sends everything that it holds to one other relay: its own records, its copies, and what it has adopted.

| Decision | Why |
| --- | --- |
| The receiver keeps them in a second file, and deletes by time | Its own file deletes by arrival, so old adopted blocks would displace its newest records |
| Newest blocks first, and the coverage after every 256 requests | There is no timeout to tune: whenever the process is killed, the latest period is confirmed |
| The receiver has a horizon, and an ID that changes with a restart or a failed write | Coverage arrives after its blocks, and must not include any that were deleted or lost meanwhile |
| A request is acknowledged after its commit, and a relay that stops answers 503 at once | With several stopping together, each block reaches a relay before that one's own handover, or the sender starts again with the next |
| SIGINT skips it, and the unit's `RestartKillSignal` is SIGINT | Otherwise a rolling restart would move up to 16 GiB for each relay |

**Rejected, on paper.** Sending only blocks whose other holder is gone: two relays that stop together would each rely on the other. Sending the SQLite file: a receiver with room for one file would keep one relay's
whole history instead of every relay's newest. A shared archive directory: it needs a setting and a network file system, and `audit` would not find it.

**Cost.** 960 MB in 16,000 blocks took 9.6 s over loopback, with both relays on two cores of a busy host (one run). So a full log takes about 90 s. A last relay without a peer exited after 0.2 s.

**Two holders.** With one, its crash with its disk lost the adopted records. The sender now repeats the handover to a second relay, which doubles its time.
Letting the receiver copy what it adopts would need a second sender that runs beside live copies, and would end after the stopped relay's disk may be gone. Alternating between two receivers would halve what a killed relay has saved.

**Left to do.** The two receivers can share a failure domain, and nothing replaces a holder that is lost later, as for a relay's own records. One receiver keeps at most `audit_max_bytes`, so a large scale-in of full relays shortens the history. A reboot sends SIGTERM, and so hands over needlessly.

**Tests.** `test_period_stays_confirmed_after_a_scale_in_of_every_relay_that_held_it`, `test_adopted_records_survive_the_loss_of_one_holder_with_its_disk` and `tests/unit/audit/handover_test.cpp`.
