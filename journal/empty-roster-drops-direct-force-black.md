# A controller with an empty roster drops a direct `force-black`

Found by an independent model test of the fix in [direct-force-black-lost.md](direct-force-black-lost.md), in 3 of 3 runs. A controller was stopped while no relay ran. A direct
`force-black` later succeeded, all relays lost their disks, and all controllers started. New relays joined without an administrator, and 122 of 122 frames showed the creator.

## Cause, by reading

That controller's roster is empty and outdated, so it admits new relays at once. The other two take its grant as evidence that the lost relays were given up.

## Status

Open; no fix has been tried. Requiring the grants of a majority would close it, but `admin forget-relays` reaches only one controller and relies on the same evidence.
It would have to reach a majority too.

`tests/regressions/empty_roster_drops_direct_force_black.py` is an expected failure.
