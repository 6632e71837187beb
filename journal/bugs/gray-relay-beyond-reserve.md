# Streams stayed on a gray relay that could not be ejected

Found by a series of all scenarios: `gray_relays_beyond_reserve` had 26,710 blanks per million against a limit of 25,000. [scenario-misses.md](../scenario-misses.md#a-gray-relay-beyond-the-reserve) lists the runs.

## Cause

The other relays cannot replace both gray ones, so at most one is ejected. Some of its streams have the other one as their standby, and move there. Nothing then moved any of that relay's 200 to 280 streams,
although the healthy relays had room beyond their failover reserve.

Release c7dc7ce passed by accident. Its limiter added up the stalls to an overload and halved the relay's limit every 4 s, and the leader moved the shed streams. That cost 96 to 153 streams a black second.
b328a12 stopped that shedding, and with it the moves.

## Fix

The rebalancer moves the streams of a relay that has been gray for 1 s and is not ejected. Each target must pass the capacity check of an admission, so it keeps its failover reserve.

| Option | Why not |
| --- | --- |
| Shed for stalls again | It blacks out streams that lose only a sixth of their frames, and its moves ignore the reserve. |
| Eject both relays | That removes them as standbys too, so the next failure would overload the rest. |

## Cost

Once the gray relay carries fewer streams, the rest cannot replace the ejected one either, and it returns empty. `RelayEjected` then stops firing although both are gray, as on c7dc7ce.
A relay that is gray only under load gets streams back without the back-off of an ejection.

Test: `GrayRelayTest.StreamsLeaveARelayThatCannotBeEjectedAsFarAsTheReserveAllows`.
