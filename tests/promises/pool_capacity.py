"""The capacity of sets of workers, from their settings. No figure of the product is used."""
from collections import Counter

from record_format import WORKER_SLOT_COUNT, get_service_ms

# docs/design/worker-health.md: for each worker, from each event loop of a relay.
CANARIES_PER_SECOND = 1.7


class PoolCapacity:
    """Capacities are in frames per second. A worker without a `worker_settings` event has the usual speed."""

    def __init__(self, start_event, settings_events, creator_count):
        self.usual_capacity = WORKER_SLOT_COUNT * 1000 / get_service_ms(creator_count)
        self.settings = {event["node"]: event for event in settings_events}
        self.dispatches_per_frame = start_event.get("dispatches_per_frame", 1)
        self.loops_per_relay = 2 if start_event["is_extended"] else 1

    def sum_domains(self, workers, relay_count):
        canary_load = CANARIES_PER_SECOND * relay_count * self.loops_per_relay / self.dispatches_per_frame
        capacities = Counter()
        for worker in workers:
            settings = self.settings.get(worker, {"slot_factor": 1, "slowdown": 1, "domain": worker})
            capacities[settings["domain"]] += (
                self.usual_capacity * settings["slot_factor"] / settings["slowdown"] - canary_load)
        return capacities.values()

    def get_unusable_capacity(self, workers, relay_count=0):
        """admission.md: with `witness`, the largest domain counts for at most all others together."""
        capacities = self.sum_domains(workers, relay_count)
        return max(2 * max(capacities, default=0) - sum(capacities), 0) * (self.dispatches_per_frame > 1)

    def get_capacity(self, workers, relay_count=0):
        """The canaries of `relay_count` relays are subtracted."""
        return sum(self.sum_domains(workers, relay_count)) - self.get_unusable_capacity(workers, relay_count)
