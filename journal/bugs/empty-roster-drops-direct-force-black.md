# A controller with an empty roster drops a direct `force-black`

Found by an independent model test of the fix in [direct-force-black-lost.md](direct-force-black-lost.md), in 3 of 3 runs. A controller was stopped while no relay ran. A direct
`force-black` later succeeded, all relays lost their disks, and all controllers started. New relays joined without an administrator, and 122 of 122 frames showed the creator.

## Cause, by reading

That controller's roster is empty and outdated, so it admits new relays at once. The other two take its grant as evidence that the lost relays were given up.

## Fix

Only the grants of a majority count as that evidence. A successful direct `force-black` needs the rosters of a majority, so every granting majority includes a controller that knew its relays.
`admin forget-relays` now goes to every controller, and fails without a majority.

## Tests

`tests/regressions/overrides/empty_roster_drops_direct_force_black.py` and `LostRelayTest.ControllerWithAnEmptyRosterDoesNotOverruleTheOthers`.
