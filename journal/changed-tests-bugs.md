# Tests that changed with hidden losses and the page's Undo

[hidden-losses.md](bugs/hidden-losses.md) and [page-outcomes.md](bugs/page-outcomes.md) have the reasons. No test was deleted.

| Test | Change | Reason, and what asserts the outcome now |
| --- | --- | --- |
| `Clip` in `test_video_transport.py` | RTP timestamps are presentation times | They were in decoding order, which RTP forbids |
| `test_lost_rtp_packet_is_obscured_until_the_next_key_frame`, with B-frames | After the loss, intact pictures may be `creator_only` | A lost frame leaves a gap. Damaged pictures must still be obscured, and the run without a loss allows no restriction. |
| `test_rtp_timestamps_may_wrap_and_slow_down` | Pictures may be `creator_only` | Its steps grow tenfold. Every picture must still be intact, and `test_pause_is_restricted_only_if_it_could_hide_a_loss` asserts which are restricted. |
| `test_truncated_file_is_an_error[in.avi]` | PCM instead of MP3 | MP3's delay gives the video a gap, which is now logged. The test still requires an empty log. |
| `test_discarded_padding_between_frames_is_no_loss` | Also H.265 | Stricter |
| `test_refused_undo_names_the_other_operator_and_stays_refused` | An Undo after an unrelated change must succeed | It is repeated now. The refusal for another operator's override is unchanged. |
| `SlotLimit` | Calls `limit_cores` | Renamed |
