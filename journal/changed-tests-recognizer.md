# Tests changed with the recognizer and the audit

| Test | Change | Reason, and what asserts the outcome now |
| --- | --- | --- |
| `FaceModelTest.ReferenceFaceStartsWithTheHashOfTheRecognitionModelsName` | Deleted | Its function moved. `FaceReferenceTest.OnePhotographKeepsTheFormatOfEarlierReleases` checks the same bytes and the same three models. |
| `write_test.cpp`, the oversized reference | Expects 16,385 bytes instead of 4,097 | The limit was raised |
| `test_command_refuses_a_bad_file_and_keeps_the_face` | 4,097 bytes are refused with another message; 16,385 are a new case | The same. A transform's limit is unchanged. |
| `test_cluster_answers_by_default_after_the_relay_and_its_disk_are_gone` | Expects the new verdict | "no leak" was the bug |
| `creator_hidden.py` | Runs `sface`, and is no expected failure | It is the new default. `--detector=dlib` is the earlier case. |
| `recognition_error_shows_stranger.py`, default variant | No expected failure: it requires an audit record of the face in every frame that showed it | It registers a computed embedding inside the match distance, which no recognizer can refuse. `bench/video/recognition.py` measures the real rate. `--control` and `--inside-ellipse` are unchanged. |
| `test_video_pilot_of_the_manual_shows_only_the_creator` | Follows the manual to `sface`; its stub replaces `models download` instead of `curl` | `test_models_download.py` tests that command |
