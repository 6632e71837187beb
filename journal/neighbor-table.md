# The kernel's neighbor table is too small for a controller

**Found by** reading. A controller of the target talks to 3,200 nodes. On one subnet, each needs a neighbor entry, and Linux refuses new ones beyond `gc_thresh3`, 1,024 by default.

The package ships a `sysctl.d` file with limits for ten times that many nodes; an entry takes memory only while it exists. `gc_thresh1` is above the node count too, so that
idle entries are not collected. `postinst` runs `systemd-sysctl` for those two prefixes only. `sysctl -p` on the file would override an administrator's higher values.

A check at start-up was rejected: the limits exist only in the initial network namespace, so a node in a container can neither read nor set them.

**Not tested:** the overflow itself and `postinst`. The table is shared by all namespaces, so a test would disturb its whole machine. `test_packaging.py` checks the packaged values against `full_scale.toml`.
