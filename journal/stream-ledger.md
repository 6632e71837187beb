# What a new leader knows of the streams that it does not have

## Problem

A leader rebuilt its streams from the relays. A stream that no relay listed could be one of three things: live with both relays lost,
expired, or replaced. Only the previous leader's memory had said which. So `Leader::may_resume` accepted every ticket of an earlier term for
60 s, and `locate_stream` denied every creator without a stream in the table. The first was too wide and the second too narrow:
[a replaced stream resumed](bugs/replaced-stream-resumes.md), [an expired ticket resumed](bugs/expired-ticket-resumes.md), and
[a live stream was denied](bugs/live-stream-denied.md).

## Options

Only the last was built; the others failed on paper.

| Option | Outcome |
| --- | --- |
| An expiry in the ticket, which the relay renews | Every client would have to accept renewals, and released clients would lose their failover after that time. |
| A final record for each expired stream, and a low-water mark of IDs | One stream that lasts a day holds the mark back, so the records have no bound. It also cannot say which creators are live. |
| Answer every new subscriber with `UNAVAILABLE` in a leader's first 60 s | "The creator is not live" would be unavailable for a minute after each restart. |
| Store each grant before answering it | It adds a store round trip to each admission, and still needs a rule for the grants of an earlier release. |
| Store the live streams in the background, and the ID ranges for which that list is incomplete | Chosen. Its size is that of the live streams, and it answers both questions. |

A replacement goes to the log of stream ends instead. Every controller follows that log already, which
[lets a follower stop a replaced stream](bugs/replaced-stream-stays-live.md).

- **Resuming is narrow.** It needs a record that has not expired. Without a record, in an incomplete range, it needs a valid token.
- **Locating is wide.** An expired record stays while a relay that may have the stream is out of reach, for up to an hour. The leader says
  `UNKNOWN_STREAM` only once the store has deleted the record.
- **An active stream that a relay reports is still adopted**, also after that hour. Refusing it would make the earlier denial true, but
  would end the streams that have survived a long partition.

## Cost

- Two store operations for each stream, in at most 20 transactions a second, and one key of 49 bytes for each live stream.
- A new leader resumes a stream that no relay has only after it has read the ledger: 100 ms, and 50 ms for each further 2,000 streams.
  If the store fails before that, such a stream waits for it.
- A new subscriber of a creator whose publisher vanished gets `UNAVAILABLE` for 70 s instead of 10 s.
- The formats only gain keys and fields, which earlier releases ignore.

## What remains

- Each new leader starts the 60 s again for a stream that had not expired, because hosts do not compare clocks.
- A leader of an earlier release does not maintain the ledger. A stream that expired in its term can resume in the next leader's first 60 s.
- If the leader fails before it has noticed that a stream's relays are cut off and have lost their leases, its successor does not know
  those relays, and denies the stream after 60 s.
- A replacement is [announced before it is stored](bugs/unstored-replacement.md).
