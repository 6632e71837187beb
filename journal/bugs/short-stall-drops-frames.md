# A stall of under 4 s blanked frames

- **Found by** an independent model test of the clients: up to 55 frames after 3.5 s on a 10 Mbit/s uplink.
- **Cause.** The backlog took over 500 ms to drain, so both publishers took it for a standing queue and reset the connection.
- **Fix.** The interval starts again whenever the delay has fallen by 50 ms.
- **Cost.** On a link that is only 10% faster than the stream, a stall's delay lasts ten times as long as the stall.
- **Tests.** `tests/regressions/delivery/short_stall_drops_frames.py`, `UplinkControllerTest.StallOnAFiniteLinkDropsNothing`.
