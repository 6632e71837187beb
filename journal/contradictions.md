# Twenty contradictions among the documents

An independent model review of c7dc7ce listed the promises of the documents, and found twenty pairs that disagreed. The rule was to keep the stronger promise and fix
the system, unless the pair was a mistake of wording.

| Topic | Resolution |
| --- | --- |
| A direct `force-black` "holds across any restart"; `restore` detects an incomplete record; `audit` exits with 2 where records may be missing | The stronger promise was kept, and the system fixed. |
| `publish` reads plaintext although "there is no plaintext mode" | The MediaMTX example now takes plaintext only on loopback. The promise is about connections to nodes, and says so. |
| `witness` "no longer leaks" when many workers skip faces | The onset leak was fixed below 800 frames/s. No vote can exclude a quorum that misses the same face, so the changelog's sentence was false, and is corrected. The rest is a known issue. |
| Ejection "within about 2 s", against 3.5 s measured | See the guarantees and [gray relays](gray-relays.md). |
| `publish` "never sends faster" | Wording. Without catching up, each stall would add a lasting delay. |
| A relay that is silent for 200 ms | Wording. The timeout doubles, so that moves do not sustain an overload. |
| "At most one live stream" | Wording. Ending the old stream before the new one opens would blank it for a grant that is never used. |
| A refusal "does not count"; a stream "never waits"; writes "wait" or "fail"; one lease or 0.8 s more; the version in a 409; the default of `transforms`; three or four network crossings | Wording: one page left out a case that the other states. |
| When `deployment_id` may change | The packaged comment predates relay identities. Addresses no longer matter. |
| Shedding after 1 s or 2 to 4 s | Both hold. The first step comes after 1 s, and the backlog needs the rest. |
| The order of an upgrade; the length of `request_id` | Corrected with the fixes of those areas. |

No test checks wording. The fixes have their own files.
