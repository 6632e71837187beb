"""The private network and mount namespaces of a case, which confine its packet filters and mounts."""

from .outcome import skip_unless
from .processes import LIBC, run_tool

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
has_namespaces = False


def enter_namespaces():
    """Return whether the process has the privilege."""
    global has_namespaces
    has_namespaces = LIBC.unshare(CLONE_NEWNS | CLONE_NEWNET) == 0
    if has_namespaces:
        run_tool("mount", "--make-rprivate", "/")
        run_tool("ip", "link", "set", "lo", "up")
    return has_namespaces


def skip_without_namespaces():
    skip_unless(has_namespaces, "root (CAP_SYS_ADMIN)")


def set_packet_filter(table, hook, rules):
    """Atomically replace the nftables `table` of the case's namespace with one chain of `rules` on `hook`."""
    skip_without_namespaces()
    statements = "".join(f"{rule}; " for rule in rules)
    run_tool(
        "nft", "-f", "-",
        input_text=f"table ip {table} {{}}\ndelete table ip {table}\n"
        f"table ip {table} {{\nchain {hook} {{ type filter hook {hook} priority 0; {statements}}}\n}}\n",
    )
