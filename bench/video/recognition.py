#!/usr/bin/python3
"""Measures enrollment and matching on Labeled Faces in the Wild, as in docs/results/video-accuracy.md.

A hash of the name divides the people into two halves. `--half tuning` prints the match distance for
TUNING_FALSE_MATCH_RATE, and `--half test` the error rates of the other people at the product's distances.
"""
import argparse
import hashlib
import json
import os
import random
import subprocess
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy
from numpy.typing import NDArray

from local_cluster import BINARY, MODEL_DIRECTORY

# Two brothers cause nine in ten false matches of the tuning half, so its rate is above that of other people.
TUNING_FALSE_MATCH_RATE = 1 / 200_000
PHOTOGRAPH_COUNTS = (1, 3, 5)
BATCH_SIZE = 50
# Of each person with enough photographs, for each count above 1.
MAX_REFERENCE_COUNT = 20
MISLABELLED_PATH = Path(__file__).with_name("lfw_mislabelled.txt")
Photograph = dict[str, Any]


@dataclass
class Comparison:
    """Each row of the matrices is a reference, and each column a probe that the product can identify."""

    reference_names: list[str]
    probe_names: list[str]
    distances: NDArray[numpy.float32]
    is_true_pair: NDArray[numpy.bool_]
    is_false_pair: NDArray[numpy.bool_]
    is_mislabelled: NDArray[numpy.bool_]
    attempt_counts: list[int]  # The person's other photographs, also those without a usable face.


def run_product(options: argparse.Namespace, *arguments: object, input_bytes: bytes = b"") -> bytes:
    command = [BINARY.parent / "video_recognition", options.detector, MODEL_DIRECTORY, *arguments]
    return subprocess.run(list(map(str, command)), input=input_bytes, stdout=subprocess.PIPE, check=True,
                          env={**os.environ, "OPENBLAS_NUM_THREADS": "1"}).stdout


def embed_photographs(options: argparse.Namespace) -> list[Photograph]:
    paths = [path for path in sorted(options.lfw_directory.glob("*/*.jpg"))
             if hashlib.sha256(path.parent.name.encode()).digest()[0] % 2 == (options.half == "test")]
    cache_path = options.cache_directory / f"{options.detector}-{options.half}.jsonl"
    if not cache_path.exists():
        with ThreadPoolExecutor(options.jobs) as executor:
            cache_path.write_bytes(b"".join(executor.map(
                lambda index: run_product(options, "embed", index, *paths[index:index + BATCH_SIZE]),
                range(0, len(paths), BATCH_SIZE))))
    return [{**json.loads(line), "name": path.parent.name}
            for path, line in zip(paths, cache_path.read_text().splitlines(), strict=True)]


def select_references(photographs: list[Photograph], count: int) -> list[tuple[int, ...]]:
    """Return the indices of each reference's photographs."""
    indices_by_name = defaultdict(list)
    for index, photograph in enumerate(photographs):
        if photograph["enrolled"]:
            indices_by_name[photograph["name"]].append(index)
    if count == 1:
        return [(index,) for indices in indices_by_name.values() for index in indices]
    generator = random.Random(count)
    return sorted({tuple(sorted(generator.sample(indices, count))) for indices in indices_by_name.values()
                   if len(indices) >= count for _ in range(MAX_REFERENCE_COUNT)})


def compare_faces(options: argparse.Namespace, photographs: list[Photograph], count: int) -> Comparison:
    references = select_references(photographs, count)
    probes = [index for index, photograph in enumerate(photographs) if photograph["probe"]]
    request = {"references": [[photographs[index]["enrolled"] for index in group] for group in references],
               "probes": [photographs[index]["probe"] for index in probes]}
    output = run_product(options, "compare", input_bytes=json.dumps(request).encode())
    distances = numpy.frombuffer(output, numpy.float32).reshape(len(references), len(probes))
    is_accepted = ~numpy.isnan(distances[:, 0])
    print(f"\n{count} photographs: {(~is_accepted).sum()} of {len(references)} references are refused")
    references = [group for group, is_kept in zip(references, is_accepted) if is_kept]
    reference_names = numpy.array([photographs[group[0]]["name"] for group in references])
    probe_names = numpy.array([photographs[index]["name"] for index in probes])
    is_same_name = reference_names[:, None] == probe_names
    is_enrolled = numpy.array([numpy.isin(probes, group) for group in references])
    is_mislabelled = numpy.zeros_like(is_same_name)
    for names in (line.split() for line in MISLABELLED_PATH.read_text().splitlines() if line[0] != "#"):
        is_mislabelled |= numpy.isin(reference_names, names[:2])[:, None] & numpy.isin(probe_names, names[:2])
    photograph_counts = Counter(photograph["name"] for photograph in photographs)
    return Comparison(list(reference_names), list(probe_names), distances[is_accepted],
                      is_same_name & ~is_enrolled, ~is_same_name, is_mislabelled,
                      [photograph_counts[name] - count for name in reference_names])


def print_false_matches(comparison: Comparison, is_match: NDArray[numpy.bool_]) -> None:
    is_clean_pair = comparison.is_false_pair & ~comparison.is_mislabelled
    for label, is_counted in ("all pairs", comparison.is_false_pair), ("without mislabelled", is_clean_pair):
        match_count, pair_count = (is_match & is_counted).sum(), is_counted.sum()
        print(f"false matches, {label}: {match_count} of {pair_count}, "
              f"1 in {pair_count / max(match_count, 1):,.0f}")
    counts = Counter(comparison.reference_names[row] for row in (is_match & is_clean_pair).nonzero()[0])
    print(f"creators with a false match: {len(counts)} of {len(set(comparison.reference_names))}; "
          f"most: {counts.most_common(10)}; "
          f"most of one reference: {(is_match & is_clean_pair).sum(axis=1).max()} of {is_match.shape[1]}")


def print_true_matches(comparison: Comparison, is_match: NDArray[numpy.bool_]) -> None:
    totals: defaultdict[str, NDArray[numpy.float64]] = defaultdict(lambda: numpy.zeros(2))
    for name, match_count, attempt_count in zip(
            comparison.reference_names, (is_match & comparison.is_true_pair).sum(axis=1),
            comparison.attempt_counts):
        totals[name] += match_count, attempt_count
    match_counts, attempt_counts = numpy.array([total for total in totals.values() if total[1] > 0]).T
    rates = match_counts / attempt_counts
    print(f"true matches: {match_counts.sum() / attempt_counts.sum():.1%} of {attempt_counts.sum():.0f} "
          f"pairs; {rates.mean():.1%} with {len(rates)} people weighted equally, of whom "
          f"{(rates < 0.5).sum()} match in under half of their pairs and {(rates == 1).sum()} in all")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lfw_directory", type=Path)
    parser.add_argument("--cache-directory", type=Path, required=True, help="keeps the embeddings")
    parser.add_argument("--detector", default="sface")
    parser.add_argument("--half", choices=["tuning", "test"], required=True)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    photographs = embed_photographs(options)
    print(f"{len(photographs)} photographs; {sum(not entry['enrolled'] for entry in photographs)} are "
          f"refused for enrollment, and {sum(not entry['probe'] for entry in photographs)} match nobody")
    for count in PHOTOGRAPH_COUNTS:
        comparison = compare_faces(options, photographs, count)
        is_clean_pair = comparison.is_false_pair & ~comparison.is_mislabelled
        distance = (float(run_product(options, "distance", count)) if options.half == "test"
                    else float(numpy.quantile(comparison.distances[is_clean_pair], TUNING_FALSE_MATCH_RATE)))
        print(f"distance: {distance:.3f}")
        print_false_matches(comparison, comparison.distances < distance)
        print_true_matches(comparison, comparison.distances < distance)


if __name__ == "__main__":
    main()
