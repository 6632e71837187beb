# Zones

## Problem

A frame crosses the network four times, and the hosts for the full rate cannot carry that. A deployment has the same cost between its
points of presence. Two of the legs belong to clients.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| A full zone | Refuse; overflow | Overflow. A zone is a preference, and P5 is about capacity. |
| The standby | In the zone; anywhere | Anywhere. A zone may be one host, and a standby there would fail with its primary. Frames then cross zones after a failover, until the stream has moved back. |
| Viewers in other zones | Forward each stream from relay to relay; let them read from the primary | The primary. Forwarding needs a second path for frames into egress, which P1 would have to cover, and saves nothing for one reader. A placement names the zone, so an egress can choose its streams. |
| Rebalancing | Across zones, skipping streams that are at home; within each zone | Within each zone. Zones are uneven by nature, so the first would scan every stream of every busy relay in each round and find nothing. |
| Finding streams that are away | A set that each change of placement maintains; a scan | A scan of 4,000 streams in each 250 ms. It needs no second index, and took 0.002 cores with 40,000 streams on 64 hosts. |

None of the rejected options was built. After the crash and restart of one of 200 relays on those hosts, 248 streams were moved back.
