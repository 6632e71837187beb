# A backend's API: ending, counting, auditing, enrolling and guests

**Problem.** A pilot of 02fe6bb could not register a selfie over HTTP, end a stream, show a co-host, or ask who was shown at a given time. Its only token for anything
but faces could view every stream. [webhooks.md](webhooks.md) has the events.

## Decisions

| Question | Chosen | Rejected, by argument unless it has a figure |
| --- | --- | --- |
| The backend's key | `token-face.secret`, which a backend already holds | A new secret: controllers would not start after an upgrade without it. One derived from the admin key: revoking it would unseal the audit log. |
| Ending a stream | A flag on `EXPIRED` in the stream record, written by any controller. The relay then reports the frame count like a normal end. | A new state, which earlier code would read as unknown. A route without the stream ID: a delayed request would end the creator's next stream. |
| Counters | Each relay sends cumulative counts to every controller once a second, inside `RelayLoad` | A new message type, on which a controller of 02fe6bb closes the session. Asking the relays on demand, which loses a moved stream's counts and gives the events no signal. |
| An hour of audit | The controller reads windows of 20 s on a thread, checks their seals, and returns intervals in pages of 5 s | Filtering on the relay, which would drop the evidence: a hash covers a whole block. |
| Where photographs go | A role of its own, which replaces the body and passes the request on with the caller's token | A child of the controller: models, libav and uploads on its hosts. Returning the embedding for a second call: simpler, but two calls for each selfie. |
| Concurrent guests | A conflict answers with a further 307 | A loop in the controller: a delayed addition would then undo an acknowledged revocation. Tombstones for each guest: deleting the creator's face loses them. |
| Retries of a guest's change | `FaceWrite::operation` replaces the reference in the fingerprint | The fingerprint of the merged reference changes with every other guest, so a retry would add a revoked guest again. |
| Expiry under clock error | The latest of the relay's clock and of each controller's, carried on by the boot clock | A maximum over all time: one wrong jump forward would hide guests until a restart. |

**Held strangers are kept for each shown person.** With one shared list, a picture in which neither person was recognized makes each the other's stranger, and hides both for 10 pictures.

**A restore lost too much.** It erased the face of every creator with a write after the backup, so one guest's revocation would have cost the creator's face. The change record now has a
12-byte digest for each person, and a restore keeps those who are unchanged. With an incomplete record it keeps none, as before.

## Measurements

`bench/measure_backend_api.py`, five calls each from the Python client with a new TLS connection, on pinned cores of a virtual machine with a load of 100 to 150 on 32 cores.

| Enrollment with SFace, three cores | CPU time, ms | Median and worst wall time, ms |
| --- | --- | --- |
| JPEG of 0.3 megapixels | 280 | 612, 3,524 |
| JPEG of 12 megapixels, 3 MB | 546 | 996, 7,055 |
| WebP of 12 megapixels | 752 | 3,388, 4,718 |
| JPEG of 48 megapixels, 11 MB | 932 | 2,184, 5,431 |
| Five of 12 megapixels | 2,756 | 12,944, 16,858 |
| Text; a truncated JPEG; an empty PNG of 121 megapixels | 2; 84; 398 | 16; 128; 628 |

The wall times are those of `SCHED_IDLE` beside compilers of the same priority. No idle machine was available. With dlib a photograph takes several seconds, because of MMOD.

A gateway's stream of 720p at 30 frames/s shared three cores with its whole cluster and two concurrent enrollments of 12 megapixels. In three alternating periods each, it had 0 black frames of 1,235 with them and 0 of 732
without. Its mean mask delay was 24.5 / 14.9 / 19.5 ms against 21.1 / 20.7 / 18.9.

| Median in ms, four relays on five cores | 5 streams | 800 streams |
| --- | --- | --- |
| List a creator's streams | 15 | 21 |
| End a stream | 38 | 45 |
| Audit of 60 s of records | 173 | 1,235 |
| The same while the controller parsed every record of a block, twice | 184 | 3,188 |
| Audit of an hour, of which the last 70 s have records | 375 | 1,330 |

A whole hour of records was not measured. By the third row it takes about 10 s on quiet relays and 75 s at 6,000 frames/s each.

Adding up the reports of 40,000 streams takes a controller's loop 23 ms of each second, for 1.2 MB (one run in a single process).

## What the checks found

An independent model test found two wrong answers of the audit, both marked as confirmed. A period without records passed although the controllers had lost their lists of relays, because that rule started
at the first record; the command has the same rule, but says "no record matches". And records without a disclosure, as those of 02fe6bb, read as "nobody was shown". Such a period is now unconfirmed, and such a field null.

## Left to do

- An index by creator in the audit archive. Every relay still reads and hashes all blocks of the period, also one that never had the stream.
- A picture shows at most two persons, because `kMaxCandidateCount` is 2.
- An expired guest's embeddings stay stored until the creator's next change.
- The retry of a creator's own enrollment on another enroller may differ in its last bits, and is then a new write.
- Decode a large JPEG at a reduced size. Twelve megapixels cost twice the time of a small photograph, and starting the decoder costs 80 ms.
- A backend's token cannot force a creator to black, so a phone can reconnect while its publish token is valid.
- The expiry under clock error is tested only in a unit test, with a simulated clock.
