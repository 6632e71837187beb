"""Draws each worker's speed and failure domain. A seed fixes them by the order in which workers start."""
import random
from collections import namedtuple

from record_format import WORKER_SLOT_COUNT

FAILURE_DOMAIN_COUNT = 4
# The slot count and the factor of the service time. The capacities are 50% to 125% of that of the first, and
# 103% on average, so the admission limit's reserve covers the loss of any one of ten workers.
SPEEDS = [(2, 1), (3, 1.2), (5, 2), (2, 2), (1, 0.4), (1, 0.7), (2, 0.8)]
# Of 12 workers, the largest domain has more than all others together. Of 4 it has half, so one may fail.
DOMAINS = {12: [0] * 7 + [1] * 3 + [2, 3], 4: [0, 0, 1, 2]}

WorkerSettings = namedtuple("WorkerSettings", "slot_factor slowdown domain")


def repeat_shuffled(generator, values):
    while True:
        yield from generator.sample(values, len(values))


def draw_worker_settings(seed, kinds, worker_count):
    """Yield a WorkerSettings for each worker. `kinds` has the values of --infrastructure."""
    speeds = repeat_shuffled(random.Random(f"{seed} speeds"),
                             SPEEDS if "unequal_workers" in kinds else SPEEDS[:1])
    domains = repeat_shuffled(random.Random(f"{seed} domains"), DOMAINS[worker_count])
    for index, ((slot_count, slowdown), domain) in enumerate(zip(speeds, domains)):
        yield WorkerSettings(slot_count / WORKER_SLOT_COUNT, slowdown,
                             domain if "unequal_domains" in kinds else index % FAILURE_DOMAIN_COUNT)
