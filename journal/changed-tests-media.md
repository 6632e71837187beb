# Tests that changed with the handling of lost input

[input-loss.md](input-loss.md) has the reasons. No test was deleted.

| Test | Change | Reason, and what asserts the outcome now |
| --- | --- | --- |
| `classify_pictures` in `test_video_damage.py`, and `classify_live_pictures` of the regression harness | A damaged picture that is marked as `creator_only` is "c", not "!" | Such a picture never shows the scene. `timestamp_gap_is_not_obscured`, `fast_input_loss_is_not_obscured` and `uneven_timestamps_hide_lost_key_frame` are unchanged, and assert that on a cluster with `strangers`. |
| `test_loss_that_the_continuity_counter_does_not_show`, `test_lost_key_frame_*`, `test_loss_directly_after_the_first_frame_or_after_an_outage`, the last two ranges of `test_lost_frames` | They accept "c" | Neither the container nor the bitstream shows these losses. Over RTP and SRT they must be obscured: `test_video_transport.py`. |
| `test_lost_datagram`, `test_damaged_h265_metadata_does_not_mirror_later_pictures`, the other ranges of `test_lost_frames` | They refuse "c" explicitly | As strict as before |
| `test_frame_that_a_disconnection_may_have_truncated_is_obscured` | A complete last frame must be intact | Its stuffing shows that it is complete. A truncated one must still be obscured. |
| `test_dropped_reference_ends_a_run_of_b_frames` | Renamed to `test_references_that_the_rate_limit_drops_are_no_loss` | B-frames are no longer held |
| `test_truncated_file_is_an_error` | Seven containers instead of three, each cut in video and in audio | Stricter |
| `h264_rotation_has_wrong_scope`, `hevc_rotation_outlasts_its_sequence` | Their packets are copied into MP4 | They need a visible scene, and raw H.264 and H.265 are `creator_only` |
| `loss_of_16_packets_is_not_obscured`, `uneven_timestamps_hide_lost_scene_cut`, `first_interval_of_slow_input_is_obscured`, `raw_h264_has_wrong_speed`, `file_truncated_in_audio_succeeds` | No longer expected failures | The first two pass with "c" |
| `FramePacerTest` | Three cases also run with `kScheduled`. The first picture of the jitter case has no jitter. | The first picture sets the origin of that schedule |
