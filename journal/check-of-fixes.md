# The fixes of 02fe6bb's bugs, checked again

Independent model tests had left a reproduction for nine bugs. Each was run once against the fixed build, with its trigger and as its control, and its output was read: an exit code of 0 could also come from a stream
without frames. Every run exited with 0. The tests were run without their fixes, as the fourth column says.

| Row | Bug | Test | Seen failing | Reproduction; its control |
| --- | --- | --- | --- | --- |
| 1.2 | RTSP over TCP hides losses | `test_lost_rtp_packet_is_obscured_until_the_next_key_frame` | On 02fe6bb, but only because its codec exits with an error at the test's camera | 0 of 40 losses visible for each codec, 120 pictures intact; the same over UDP |
| 1.3 | Discarded frames, zeroed bytes | `test_video_hidden_loss.py` | 12 of its 13 cases, before [the fix](bugs/hidden-losses.md) | None |
| 1.5 | `witness` leaks on a busy relay | `LaterFramesOnOtherWorkersDoNotReplaceTheOwnCanary` | With `is_held` reverted, the frame is released | None |
| 1.8 | A scale-in loses the audit's answer | `test_period_stays_confirmed_after_a_scale_in_of_every_relay_that_held_it` | On 02fe6bb, `audit` never exits with 0, in both cases | None |
| 1.8 | Adopted records have one holder | `test_adopted_records_survive_the_loss_of_one_holder_with_its_disk` | The same, with one receiver | None |
| 1.9 | Live HTTP is paced as a download | `test_video_live_http.py` | On 02fe6bb, but its codec exits with an error before any timing is compared | MJPEG at 30 and 10 frames/s: 201 and 200 of 200 pictures, at most 0.03 s late; 201. FLV with a stall of 6 s: 143 pictures, 0.06 s late; 200. |
| 1.10 | A lower frame rate is obscured | `test_falling_frame_rate_is_no_loss` | On 02fe6bb, intact pictures are obscured | 100 pictures visible and none obscured, also with an abrupt fall; 101 |
| 1.10 | Tables and lost audio obscure video | `test_other_pids_do_not_damage_the_video` | The same | 120 of 120 visible for both; 120 |
| 2.1 | Two empty controllers block writes | `PredecessorTest` | Not repeated | A write succeeds after 194 s; at once with one controller |
| 2.2 | An erasure without space stops the store | `erasure_without_space_stops_store` | Not repeated | No write is delayed, and the erasure is refused with the bytes that it needs; no delay |
| 2.3 | `etcdctl` fails after a revocation | `test_runbook_commands_work_in_an_exported_key_directory_after_a_revocation` | With `ca.crt` in the runbook: "x509: malformed serial number" | The defragmentation finishes; the same |
| 2.4 | The descriptor limit is ignored | `test_descriptor_limit_of_the_relays_limits_admission` | On 02fe6bb, `status` lacks the limit | 240 streams open, 360 `NO_CAPACITY`, no eviction; 600 open |
| 2.5 | A CPU quota is ignored | `test_cpu_quota.py` | On 02fe6bb, the slots do not change | 10 streams, all 2,387 frames verified, never throttled; 16 streams, all 3,816 |
| 2.10 | The neighbor table is too small | `test_neighbor_limits_fit_every_node_of_the_target` | With the kernel's default limits in the package. The overflow itself is not tested. | None |

The reproductions of 1.2, 1.10 and 2.5, and the FLV case of 1.9, were run again after the fix of hidden losses, and exited with 0. At a load average above 100, three of those runs hid the creator in 1 to 3 pictures. The codec had logged no damage, so I suspect
late recognition, but did not confirm it. The same three had none at a lower load.

**Two known issues are not bugs.** The creator is hidden for 10 frames only where the faces of a frame are unknown, or were a stranger's before a registration. Without that rule, [35 of 35 frames](bugs/stranger-in-ellipse-is-not-held.md) showed
a stranger. And `force-black` without controllers cannot exit with 0 while a listed relay is silent: [two](overrides.md) [attempts](bugs/direct-force-black-lost.md) found that nothing proves a crash.
