# Routing among cells

## The problem

One cluster ends at about 40,000 streams, and one failure of its control plane stops every creator from going live. Cells solve both only if nothing
that they share grows with their number or can fail for all: so no router, no global store and no polling between cells. Clients of 02fe6bb must keep working.

## Which cell a client contacts first

A phone makes one request on a new TLS connection, and the handshake is most of a controller's cost.

| Option | Handshakes for each admission, 6 cells | |
| --- | --- | --- |
| Any controller, then a redirect | 1.83, calculated | The controllers' cost grows with the cells, and a dead cell delays a sixth of everybody's starts. |
| Fetch the map first | 2 | Worse for a client that makes one request. |
| The map in the configuration | 1 | An edit could give a shard two owners, or else the file is a second copy that must be distributed after each move. |
| **A default cell that is a function of the cell IDs** | 1 | It is only a first guess. `shards balance` converges to it, so it is right in a steady state. |

Jump consistent hashing of 1,024 shards to 6 cells has a standard deviation of 7% in the shard counts, which is most of the 10% by which the controllers'
load may differ. `get_default_cell()` is exact instead: it ranks the shards in a round robin over the earlier cells, and the new cell takes the last ranks.
The counts differ by at most one for 1 to 128 cells, and an appended cell only receives.

Redirects carry no epoch. The first design kept the highest epoch in the client, which a restored cell could have made wrong for the life of a gateway.
A client now follows every redirect, and backs off from the second.

A wrong guess may name a dead cell, so a client asks one other cell after its second failure. Asking in every round would send the 40,000 clients of a dead cell
to the others about once a second each. After another cell has confirmed the owner, a C++ session does not ask again for 10 s, and a Python request never does.

## Forwarding

Clients of 02fe6bb treat an unknown error code as final and an HTTP redirect as an error, so controllers forward for them. HTTP is always forwarded: `curl`
drops the `Authorization` header on a redirect to another host. A forwarded write gets one attempt, because a client's answer to a 409 or 403 depends on whether it has made others.
The limits on pending requests are for each cell, and separate for face requests, so neither a dead cell nor an import blocks a `force-black`.

The version of the overrides is per cell, but the documented `--undo` reads it from the list of all. Sums and hashes cannot be checked by the owner, so the
merged version is the list `0:17,1:5`. Clients of 02fe6bb pass it through as a string.

A list that lacks a cell is a 503 unless the client asks for `partial=true`: an old client would ignore `missing_cells`.

## Identity

| Option | |
| --- | --- |
| A certificate authority for each cell | Clients would need every one, and again after each addition. |
| The cell in each hello | Every protocol, and etcd's, needs its own check. |
| **The cell in the certificate, checked in the TLS handshake** | One check covers all links. A certificate without it is of cell 0, so nothing is reissued. |

`--cell` and the certificate state the cell independently, so one mistake stops the node. etcd's own peer links check only the role; its supervisors, which decide
every join, check the cell. A foreign controller first counted as an anonymous client, but the audit must read the relays of a creator's earlier cell. It counts as an
administrator, which grants nothing: it already has the admin key.

One file for each cell would have left all code unchanged, but adding a cell would then change every file differently. `Config::select_cell()` gives the same effect with one file.

Stream IDs have the cell in bits 33 to 39, because `audit --stream`, paging and event IDs need them unique. Those of cell 0 are unchanged.

## What the first version got wrong

- An audit read every cell, so one dead cell left every audit unconfirmed. A shard at its first epoch has never moved, so its owner's relays suffice. The owner confirms the
  epoch with a linearizable read: a cut-off controller of an earlier owner would otherwise confirm a period without frames.
- A command whose file lacked a cell printed a list, or wrote a backup, that looked complete. Each now compares its cells with those of a controller.
- A controller forwarded up to 10,000 requests to a dead cell. Each refused connection visits all of them on the thread that decides (read, not measured). The limit is 1,024, and 16 after a timeout.
- An import across cells failed with 503: the HTTP server's guard for abandoned requests replied a second time, which only a connection ignores.
- `admin streams` waited 17 s for a paused cell, because it tried each controller after none had answered the search for the leader. It now takes 2 s.

## Measurements

[scale.md](../docs/results/scale.md#cells) has the figures. The real cells ran once, on a busy machine, with one core for each cell and a light load, so much of the CPU time may be
a controller's fixed cost. The simulation first lasted 24 s. It was stopped unfinished for lack of CPU time, and shortened to 20 s before any full-size result was known; that halved its measured period.
In the run of 20 s, each cell's busiest controller used 12.7 to 13.0 s of modelled CPU time, including the registration of the creators.

## Left to do

- A client of 02fe6bb depends on the cell in its configuration, and its `backup` and `audit` silently cover only that cell.
- An audit of a creator who has moved reads every cell, and a period without frames from before the newest cell's start stays unconfirmed. A history of the shard's owners would fix both.
- Cell 0 cannot be removed from the configuration, although it can give away all shards.
- `bench` runs one cell, and no deployment of several has run on many hosts.
