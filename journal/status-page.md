# One verdict for the operator

## Problem

The page showed what one controller happened to know. It said "ready" and "admitting" while etcd refused every write, lost
dead nodes from its lists, showed no streams on a follower, and kept green figures after its controller had died. Each figure
was true of something, and none answered whether the cluster works.

## Decisions

| Question | Chosen | Instead of |
| --- | --- | --- |
| Is the store usable? | Each controller writes a key every second, and reports the store's own error. | etcd's status alone: a member with a NOSPACE alarm still leads. |
| Who judges? | The leader, in one function that `status` and the page both print. | Rules in JavaScript and again in C++. |
| How does a follower know the streams? | It forwards the request to the leader, and answers alone, as `failing`, if that fails. | Replicating the stream table for a page that is rarely open. A redirect would need CORS, and the browser to reach the leader. |
| Which nodes should exist? | Those that were connected, kept in the store by the leader. | An inventory in the configuration, which relays and workers otherwise do not need. Memory alone forgets them when the controllers restart, which is when it matters. |
| How does the page leave a dead controller? | It probes the others with `no-cors` requests and loads the page there, with the token in the fragment. | CORS on every route. |

A node that stops cleanly is reported as missing too. The controllers cannot tell a removal from a restart that never
finished, so the operator says which.

Rows are reused by key, because rebuilding a table every second takes the focus from a keyboard user. Screenshots at 380 pixels
showed two faults that the tests had passed: legend colors wrapped away from their labels, and short names broke across lines.
