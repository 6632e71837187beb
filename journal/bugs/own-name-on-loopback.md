# A node listened on loopback under its own name

**Found by** an independent model test with host names. Debian maps a host's own name to 127.0.1.1. A node with that name in the configuration started without an
error, and no other host could connect.

| Option | Why not |
| --- | --- |
| Listen on every interface instead | It would put `/metrics` on a public address that the operator never named. |
| Listen on the address that DNS gives | The resolver cannot be told to skip `/etc/hosts`, and a store member reaches its own etcd by that name. |
| Exit only if another configured host is not on loopback | Stays silent if the controllers and the store share one host, and the relays do not. |
| **Exit, and name the address and the option** | Chosen, for every role and every listening address. A numeric address, `localhost` and `--bind` are deliberate. |

The error advises `--bind 0.0.0.0` and not the host's address, because a store member must still reach itself at 127.0.1.1.

**Cost.** A cluster on one host that uses that host's name needs `--bind` once. **Test.** The regression case `own_name_resolves_to_loopback`.
