# What the cluster takes a client's word for

## Problem

A publisher could report its end to a controller and keep publishing. The leader freed its capacity and forgot it. The relay refused the
release, rightly for a timeout, because it had the publisher. The stream was then unlisted and immune to `force-black`, and eight of them cost
older streams 19% of their frames. One release reason stood for two facts: "a timeout says it has ended" and "its publisher says so".

I then went through every field that a client sends.

| Claim | What it could do | Now |
| --- | --- | --- |
| An end, to a controller or to the standby | The above | Its own release reason, which disconnects the publisher. Ignoring the claim while a relay is alive would not cover the standby. |
| An epoch that is not higher, on the standby | Publish to both relays for ever, counted once | The leader sends the primary's epoch, and the standby evicts. |
| Rising epochs, on both relays in turn | The same, through the 2 s that an old connection may finish in | Those 2 s are a budget that returns over 100 s. |
| Any `PublishOpen`, or a repeated `PublishEnd` | An update to every subscription, at the rate of handshakes or messages | Two opens a second; a repeated end is answered to the publisher alone |
| A new `AdmitRequest` at no higher rate | A fresh 5 s burst and face loads each time, unpaced | 20 at once, then one a second, for each creator |
| The ticket of an abandoned stream, or any old ticket after an election | Skip admission with an old ID, so that other streams are shed | Only below the shedding threshold, or within the previous leader's load. A stored end refuses it. |
| `first_sequence` of a subscription | Replay the retained output 2,000 times a second | Charged to the token's quota, by bytes |
| Watches | Fill the relay; closing them was quadratic, 1.3 s for 100,000 | A limit for each token; a stream takes no more than it leaves free; removal is O(1), 10,000 in each 100 ms; status updates go out in the fan-out's slices |
| Pings with a publish token | Keep any number of connections open | The newest four |
| A request ID | I thought nothing. One of 120 random seeds then had a slow follower pass on its copy of a granted request, which replaced the creator's next stream. | The leader remembers granted IDs for a minute, and refused ones since another seed replaced a stream with the copy of a request that had got `NO_CAPACITY`. Its successor does not. |
| Rates, `failed_generation`, `age_microseconds` | Nothing new: rates are counted and enforced, the generation is unused, and an age only shortens a deadline | |

Quotas are for one token *and* creator. An egress uses one token for every stream, and thousands of viewers may share one for a single
stream; a limit for the token alone would have to refuse one of them. One token can still reserve all of a relay's egress beyond each
stream's first subscriber, as a popular stream does, unless `max_subscriptions_per_token` is lowered.

## A fix that dropped live streams

Evicting an equal epoch on a relay that is not the primary failed 6 of 300 random seeds. A new leader can adopt a newer placement whose
primary never had the publisher, and the honest publisher then looked like the second one. The leader now remembers which relay reported
the highest epoch first and keeps that one as the primary, and the eviction uses an error after which a client moves.

## Tokens that expire in mid-stream

| Option | Outcome |
| --- | --- |
| Accept the token that was admitted, although it has expired | Not built: it needs no change of clients, but a logged token would take over a stream for hours. |
| The publisher's ticket | Not built: viewers have none. |
| A token for one stream and action, derived from the ticket key (chosen) | Relays get it with the assignment, and any controller can check it without state. |
