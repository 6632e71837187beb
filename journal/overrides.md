# Overrides under the lease

`force-black` returned once the store had it, and reached relays in the leader's assignments. Without a leader it exited with 0 while frames stayed visible.
A quarantine lived in the controllers' memory and the store, so controllers that restarted without the store sent raw frames to that worker.

## Where they are stored

| Option | Result |
| --- | --- |
| Keep their own key, and add a version to lease grants | A second copy of push, confirmation and restart logic |
| A flag in the creator's face record | Changes the face's version, has no list, and does not cover workers |
| **One registry record to which every relay subscribes** | Built. Commit, push, confirmation, fences, the rollback alarm and encryption apply unchanged. |

A relay has no lease until that record is in use, so no restart can lose an override. The costs: any failed relay delays the acknowledgment by one lease, and each
change sends the whole list, about 60 KB with 4,096 creators. The old key is read as version 0 of the record, so there is no migration step that could be interrupted.

A removal has the problem of a face write that waits in a paused controller: it could undo a later `force-black`. The command therefore sends the version that it
read. A plain `DELETE` stays unconditional, because a redirect as for faces would break the documented `curl` calls.

## Without controllers

A direct override has a random ID. Relays and controllers keep the union of those that they hear of, and drop one when the record lists its ID. That makes a later
removal final, and needs no order between the two paths. The union travels in every group lease message, so a relay that renews has it.

I wanted the command to succeed although a relay had crashed during the outage. It cannot: that relay may be running with the controllers behind a partition, and the
two sources of leases exist so that both sides can go on. A refused connection would be evidence of a crash, except behind a firewall that rejects. The command applies
the override wherever it can, and exits with 1.

Relays have no admin token key, so that a compromised relay cannot issue admin tokens. The direct path uses the admin certificate instead.

## What "in effect" covers

A relay that applies the override discards frames in flight and retained output. I first overlooked the relay that loses its lease instead: it checked the lease only
at ingest, so it could emit a frame 140 ms after the acknowledgment, and replay 500 ms of output to a new subscriber. Both paths now check the lease.
