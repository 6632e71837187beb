# Build time of the complete check

`.ci/run` builds the code three times and runs clang-tidy on it, and has to finish on a 2-core machine. A release build
of the program alone took 17 CPU minutes on a busy host, so the first plan (everything in every configuration) was
close to two CPU hours.

CPU seconds to compile six typical files, one run each on the same busy host:

| Configuration | Plain | With a precompiled header |
| --- | --- | --- |
| g++ `-O2` | 35 | 34 |
| clang `-O1`, ASan, UBSan and fuzzer coverage | 48 | 38 |
| The same at `-O0` | 32 | 24 |
| g++ `-Og`, TSan | 27 | |
| clang `-O0`, TSan | | 14 |

I expected header parsing to dominate, and a precompiled header to halve everything. With g++ it gained 5%: the time is
in instantiation and optimization. clang-tidy cannot read g++'s precompiled headers either, so there are none.

Chosen:

- One clang build serves ASan, UBSan and the fuzz targets. It stays at `-O1`, because simulations and real clusters run
  in it.
- The TSan build uses clang `-O0`, and has only the program and the unit tests that start threads. Decision logic has
  no threads.
- Test bodies are compiled at `-O0` in every configuration.
- clang-tidy runs a list of defect checks without the static analyzer, at about 5 s a file.

A unity build would share instantiations, but many files use the same names in anonymous namespaces. Not tried.

## Result

In a fresh clone on a minimal Debian 12, with the packages installed, on 24 cores of a busy host:

| Stage | Seconds |
| --- | --- |
| `make test` | 192 |
| `make lint` | 82 |
| `make test-address` | 193 |
| `make test-thread` | 53 |

The total was 8 min 40 s and 91 CPU minutes. That suggests about an hour on two cores, with the waits of the integration
tests; it was not run there.

## On two cores

`make test` under `taskset` on two cores of a busy host, without a compiler cache:

| Version | Priority | Clusters at once | Build | Unit tests | Cluster tests |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | Normal, and raised for the cluster tests | 1 | 29 min | 49 s | 143 of 143 in 11 min 2 s |
| During 0.2.0 | Raised | 2 | 13 min 10 s | 28 s | 222 of 226 in 8 min 24 s |
| Late in 0.2.0 | Raised | 2 | | 1 of 21 failed | 125 of 254 without a failure, then stopped |

I expected failures from the lack of CPU, and found none. The four in the second run were one regression, which left the
status page without a picture. The unit test in the third failed on any number of cores. Both are fixed.
Cluster tests mostly wait for timeouts, so two at once fit on two cores.

## Overlapping the stages

The check had grown to 42 minutes on 32 shared cores, 24 of them for the sanitized simulations on one core. They now run in 32 shards, and
the other builds and the linters run beside them at the lowest priority. Seconds in two fresh clones, without a compiler cache:

| Stage | First run | Second run | Longest test of the second run |
| --- | --- | --- | --- |
| `test-address` | 511, without its cluster tests | 437 | Random seed 9, 217 |
| Beside it: `build-tests`, `build-thread`, `lint` | 335, 64, 151 | 292, 47, 139 | |
| `test-thread` | 57 | 50 | `net_test`, 24 |
| `test` | Stopped by a failed simulation | 443 | `check_registry.sh`, 136 |
| Total | | 972 | |

Three cluster tests with time limits failed in the second run, which had 7% steal. Each then passed twice on four cores. The cause is not proven.

With two pytest processes on two cores, 4 and then 2 tests of `test_video.py` and `test_mediamtx.py` failed. The same four passed twice each
when they ran alone, because two clusters that detect faces need more than two cores. Below 8 cores those files now run alone.
