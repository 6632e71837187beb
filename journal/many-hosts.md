# Hedging and the storm on many hosts

## The questions

1. On one machine, hedging hides a relay that stalls. Does it hide a relay whose *link* has delay, loss or a cap? Loopback has no such link.
   `gray_links.toml`, on its 64 hosts of 4 cores.
2. On one machine, the load generator and 100 relays take the cores that the controllers need. With controllers on hosts of their own, are
   8,000 starts a second admitted? `reconnect_storm.toml`, on the same hosts.
3. With 02fe6bb, 93% of the blanks at evening peak were on streams that had been moved ([time-budget.md](time-budget.md)). What remains
   without those moves, and how much of it falls into stalls of the clients' own hosts? `full_scale.toml`, which needs 252 hosts of 6 cores.
