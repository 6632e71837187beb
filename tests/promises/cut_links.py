"""Derives from a partition's links which nodes it impairs. The name of the partition's type is not used."""
import itertools
from collections import defaultdict

CONTROLLERS = frozenset(f"controller-{index}" for index in range(3))


def get_role(name):
    return name.partition("-")[0]


class CutLinks:
    """TCP needs both directions, so a one-way cut counts for both nodes."""

    def __init__(self, links, relays):
        self.peers = defaultdict(set)
        for sender, receiver in links:
            self.peers[sender].add(receiver)
            self.peers[receiver].add(sender)
        # A controller without the store loses the election, so only these can lead.
        self.candidates = {node for node in CONTROLLERS if not self.list_cut_peers(node, "store")}
        # Relays that all lose the controllers, and nothing else, renew each other's leases.
        is_controller_outage = all(self.peers[relay] == CONTROLLERS for relay in relays)
        self.impaired_nodes = {
            "controller": CONTROLLERS if is_controller_outage else self.list_impaired_controllers(relays),
            "relay": set() if is_controller_outage else
            {relay for relay in relays if self.peers[relay] & self.candidates or
             self.list_cut_peers(relay, "worker", "client")},
            "worker": {node for node in list(self.peers)
                       if get_role(node) == "worker" and self.list_cut_peers(node, "controller", "relay")},
            "store": set()}

    def is_cut(self, node, peer):
        return peer in self.peers[node]

    def list_cut_peers(self, node, *roles):
        return {peer for peer in self.peers[node] if get_role(peer) in roles}

    def list_impaired_controllers(self, relays):
        """The cuts of a possible leader affect every controller, unless all possible leaders share them."""
        candidates = self.candidates
        cut_relay_sets = {frozenset(self.list_cut_peers(node, "relay")) for node in candidates}
        is_leader_impaired = (len(cut_relay_sets) != 1 or frozenset(relays) in cut_relay_sets or
                              any(self.list_cut_peers(node, "worker") for node in candidates) or
                              any(self.is_cut(*pair) for pair in itertools.combinations(candidates, 2)))
        return CONTROLLERS if is_leader_impaired else CONTROLLERS - candidates

    def has_verdict_path(self, relay, other_relay, controllers=CONTROLLERS):
        """docs/design/worker-health.md: a verdict travels directly, or through one of `controllers`."""
        return not self.is_cut(relay, other_relay) or any(
            not self.is_cut(relay, node) and not self.is_cut(other_relay, node) for node in controllers)
