"""Checks creators with concurrent and abandoned writes.

Every write is a compare-and-swap and versions increase, so the applied writes form one chain, and
linearizability needs no search.
"""
import base64
import bisect
import itertools
from collections import defaultdict, namedtuple

from record_format import create_reference_face, get_written_identity

# A response that names a version. `writes` are those that can have created the version.
Observation = namedtuple("Observation", "start_time end_time version writes")


def is_refused(write):
    """A retry that comes 8 writes after its own success also gets 409."""
    return write.get("status") == 409 and not write["is_retried"]


class Acknowledgments:
    """The acknowledged writes of every creator, shared or not."""

    def __init__(self, history):
        self.writes = {creator: history.list_writes(creator)
                       for creator in {*history.writes, *history.shared_writes}}
        self.writes_by_version = {(creator, int(write["body"]["version"])): write
                                  for creator, writes in self.writes.items()
                                  for write in writes if write.get("status") == 200}
        self.newest_versions = defaultdict(lambda: [(0, 0)])  # Of (time, highest version until then).
        for (creator, version), write in sorted(self.writes_by_version.items(),
                                                key=lambda item: item[1]["end_time"]):
            versions = self.newest_versions[creator]
            versions.append((write["end_time"], max(version, versions[-1][1])))

    def get_version(self, creator, time):
        versions = self.newest_versions[creator]
        return versions[bisect.bisect(versions, (time,)) - 1][1]

    def list_shared_identities(self, creator, input_time, output_time):
        """That of the newest write acknowledged before the input, and those of its possible successors."""
        version = self.get_version(creator, input_time)
        newest_write = self.writes_by_version.get((creator, version))
        first, last = (bisect.bisect(self.writes[creator], time, key=lambda write: write["time"])
                       for time in (newest_write["time"] if newest_write else 0, output_time))
        return [newest_write and get_written_identity(newest_write)] + [
            get_written_identity(write) for write in self.writes[creator][first:last]
            if write["expected_version"] >= version and not is_refused(write)]


def list_observations(checker, creator):
    writes = checker.history.shared_writes[creator]
    applicable_indexes = {index for index, write in writes.items() if not is_refused(write)}
    deletion_indexes = {index for index in applicable_indexes if writes[index]["is_deletion"]}
    face_indexes = {create_reference_face(creator, index): index
                    for index in applicable_indexes - deletion_indexes}
    observations = []
    for write in (write for write in writes.values() if "status" in write):
        checker.counts[f"P4 shared writes with status {write['status']}"] += 1
        version = int(write["body"].get("version", -1))
        if write["status"] not in (200, 409) or version <= write["expected_version"]:
            checker.report_violation("P4 shared", write["time"], f"unexpected response: {write}")
            continue
        observations.append(Observation(write["time"], write["end_time"], version,
                                        {write["index"]} if write["status"] == 200 else applicable_indexes))
    for read in (read for read in checker.history.events["shared_read"] if read["creator"] == creator):
        checker.counts["P4 shared reads"] += 1
        if read["status"] not in (200, 404):
            checker.report_violation("P4 shared", read["time"], f"unexpected response: {read}")
            continue
        indexes = (deletion_indexes if read["status"] == 404 else
                   {face_indexes.get(base64.b64decode(read["body"]["reference_base64"]))} - {None})
        version = int(read["body"]["version"])
        observations.append(Observation(read["start_time"], read["time"], version, indexes))
    return observations


def check_real_time_order(checker, creator, observations):
    finished = sorted(observations, key=lambda observation: observation.end_time)
    newest_versions = [0, *itertools.accumulate((observation.version for observation in finished), max)]
    for observation in observations:
        count = bisect.bisect(finished, observation.start_time, key=lambda other: other.end_time)
        if observation.version < newest_versions[count]:
            checker.report_violation("P4 shared", observation.start_time, f"creator {creator} has version "
                                     f"{observation.version} after a response with {newest_versions[count]}")


def check_chain(checker, creator, observations):
    """One write must explain all observations of a version, and must not skip an observed version."""
    writes = checker.history.shared_writes[creator]
    previous_version = 0
    for version, group in itertools.groupby(sorted(observations, key=lambda observation: observation.version),
                                            lambda observation: observation.version):
        group = list(group)
        end_time = min(observation.end_time for observation in group)
        indexes = set.intersection(*sorted((observation.writes for observation in group), key=len))
        candidates = [write for write in map(writes.get, indexes)
                      if previous_version <= write["expected_version"] < version and write["time"] < end_time]
        if version and not candidates:
            checker.report_violation("P4 shared", end_time, f"no write explains version {version} of creator "
                                     f"{creator} after version {previous_version}")
        checker.counts["P4 shared versions from abandoned writes"] += bool(candidates) and all(
            "status" not in write for write in candidates)
        previous_version = version


def run_checks(checker):
    for creator in checker.history.shared_writes:
        observations = list_observations(checker, creator)
        check_real_time_order(checker, creator, observations)
        check_chain(checker, creator, observations)
