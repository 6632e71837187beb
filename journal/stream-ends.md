# Keeping the end of a stream

The first sections describe release 0.2.0. [One owner](#one-owner) replaced that design.

## Problem

A subscriber that loses every relay before a stream's last frames can complete its output with black only if
something still knows the number of frames. That number reached the controllers in one way: the publisher sent it
to each of them once, waited at most 1 s, and each kept it for 30 s. The subscription ended with an error, and P2
lost frames, if the next leader had missed the report, had restarted or was asked later.

Reading the code showed a fourth hole. The primary's `StreamStatus` already carried the number, but the leader
recorded its own copy of the placement, which does not. So the publisher's report was the only source even when
nothing failed.

That report also cost the most at scale. A phone has no open connection to a controller when its stream ends, so
each end was three TLS handshakes, three token checks and three ticket checks on the controllers' single threads.

## Options

| Option | Outcome |
| --- | --- |
| Write each end to the store | Not built: a write for each stream, and no end during a store outage, which running streams must survive. |
| The subscriber asks every controller | Not built: it does not survive a rolling restart, and each client library would need it. |
| The publisher retries until a majority answers | Kept as the fallback. Alone, it keeps the handshakes and depends on the client library. |
| The relay reports to every controller, and controllers exchange their records | Chosen. It uses connections that exist, and serves clients of the first release unchanged. |

- **The relay confirms the end first, and the record in a second update.** Holding back the confirmation would be
  simpler. But a relay that dies between reporting the end and confirming it leaves its publisher with
  `UNKNOWN_STREAM`, and that interval would grow by a round trip.
- **Records expire by count, not by age.** An age would have to travel with each record, or an exchange would renew
  it. 200,000 records are about 10 MB.
- **Any controller answers for an end that is 5 s old.** Before that a relay may still have the frames, and only the
  leader knows which. My first version let only followers do so. `IsKnownToALeaderThatMissedIt` failed, because a
  leader without any relay never finishes its rebuild and answers `UNAVAILABLE`.
- **Relays repeat their last 512 ends on each new connection.** At first they repeated only the streams that they still
  had, for 5 s. One random seed in about 1,000 then lost an end: the two controllers that had it failed within 0.4 s,
  while the third was down. The list travels in `RelayLoad`, because a controller of the first release closes the
  connection after an unknown message type but ignores an unknown field.
- **The publisher gives up after 8 s.** I first chose 15 s, about the time after which subscribers give up. But the
  application waits that long whenever no majority is reachable, and `CrashBlanksNothingAndNeedsNoController`
  requires a stream to finish within 10 s without controllers.

## A restart of everything

The end was still lost if all controllers and the stream's relays restarted together, since every copy was in memory.

| Option | Outcome |
| --- | --- |
| `is_end_recorded` waits for the store | Not built: it alone closes the interval, but every publisher would take 8 s to finish during a store outage. |
| A file on each controller or relay | Not built: these roles have no data directory to provision. |
| A store key for each end, or a ring of batches | Not built: it needs deletion or a cursor that survives elections, to keep ends that no subscriber waits for. |
| One key with the last 2,000 ends, rewritten in the background | Chosen. Release 0.1.0 ignores the key, and no request waits for it. |

2,000 ends are 46 KB, and cover the 60 s that a stalled subscriber waits at the target load; at ten times that load, 6 s. The
leader writes within 50 ms, and at most twice a second. The end is still lost if the restart comes before that write, or if
there was no leader or no store since the end.

The backup has its own list instead of taking the tail of the log. After a restart, the log fills in the order in which peers
and relays replay old ends, which would evict the newest from the store.

## One copy in the leader

The leader also kept each frame count in its record of the last placement, with rules for merging the two. That record now has
only the placement, and `LocateRequest` adds the count from the log. The one source that had bypassed the log was the
inventory of a relay of the first release, which now goes there too.

## Evidence

`tests/simulation/tests/stream_end_test.cpp` cuts a subscriber off from every relay ten frames before the end, in nine
situations. Six were run on the first release, where all fail, and the restart of everything fails without the backup. `test_failover.py` repeats the rolling restart on a real
cluster.

## One owner

The design above had five copies of an end and six paths between them, and still lost it: a stream that ended without a store
quorum, followed by a restart of relays and controllers, left its subscriber with 43 of 90 outputs. The publisher had been told
that all was well. No copy was responsible, so each new failure had added one.

Now the relay that emitted the last frame repeats the end until the store holds it, and the publisher hears nothing before
that. If the relay dies, the publisher moves and sends its end again, as for any frame. The exchange between controllers, the
relays' list of recent ends, the background copy and both clients' end notifiers are gone.

| Question | Options | Choice |
| --- | --- | --- |
| What waits for the store? | Only `is_end_recorded`, so that clients decide; or `is_ended` itself | `is_ended`. Clients of 0.2.0 treat it as success and give up on the record silently, so only this makes the promise true for them. The price is the one that I had rejected above: finishing waits for a store outage. |
| Layout | A key for each end; a key for each creator; one key; a log of batches | The log. etcd takes 128 operations in a transaction, so 40,000 keys would be 313 writes against 40. A key for each creator loses the earlier of two quick streams. The old key sorts before the batches and has their format, so it needs no migration. |
| Who writes? | Any controller; the leader, with keys from its term; the leader, by compare-and-swap on the next index | The last. A deposed leader may still write, and contiguous indexes let every controller find that batch by reading the tail. |
| Who hears of an end? | The leader; every controller | Every controller. A follower can then answer subscribers without a leader or the store, and the next leader already has what it must write. |

I expected that to be enough. It is, for the promise, but a publisher that stops waiting leaves the relay as the only owner, in
memory. The relay therefore writes ends that are unconfirmed after 0.5 to 1 s to its state directory, off the event loop. In
normal operation it never writes. With that, the case above gives 90 of 90 outputs, while the publisher exits with an error.

40,000 ends at once take 40 writes and 2 s. With 200 scripted relays, both relays of each stream reporting, they cost the leader
1.8 s of CPU on a busy machine, and it stayed the leader (`DISABLED_Scale.EveryStreamEnds`, one run). A run of
`control_plane.toml` on 64 hosts, which ends all its streams together, also had one term only. But one of three later runs changed
its leader at that moment, while the old one was alive and also serving the benchmark's read-back of faces. I did not trace it. A renewal
needs several iterations of a busy loop, and shared one queue with all other store requests and one with their completions, so it now
bypasses both; and followers give a leader that still answers their pings 4 s instead of 1.4. Neither was measured on those hosts.

| Lines / named constants | Before | After |
| --- | --- | --- |
| `stream_end_log`, `stream_end_backup`, `ended_streams`, `stream_end.h`, `end_notifier`, `end_report.py`; now `stream_end_log`, `ended_streams`, `pending_ends`, `end_file` | 594 / 13 | 489 / 13 |

That is far from the half that I aimed at. The paths fell from six to two (the relay, and a publisher that has lost every
relay), but a bounded log with compare-and-swap is longer than one key that is overwritten. Counts are `wc -l` and lines that
define a `constexpr` `kName`.
