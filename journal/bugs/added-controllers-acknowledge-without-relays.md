# Added controllers acknowledge writes that no relay has applied

Found by an independent model test of the control plane, in 3 of 3 runs. A cluster grew from one controller to three, and controller 0 was stopped
first. A deletion and a `force-black` succeeded, and 150 of 150 later frames showed the face.

## Cause, by reading

Each node computes its majority from its own configuration file. The relays needed only controller 0, whose lease their group renewed; the writers
needed only controllers 1 and 2, which knew no relay. The store does not record the membership.

## Status

Open; no fix has been tried. A fix could store the controller count, and let a controller with another count confirm nothing until the earlier leases
have ended. Restarting the relays with the new file first avoids the bug (0 of 2 runs).

`tests/regressions/leases/added_controllers_acknowledge_without_relays.py` is an expected failure.
