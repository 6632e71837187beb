# Where the time goes at evening peak

**The question for many hosts.** One machine carries a twentieth of the cell, over loopback and without other tenants. At 40,000
streams, do the hosts compute, send or wait, and which hosts make the tail? The answer decides what to speed up first.
