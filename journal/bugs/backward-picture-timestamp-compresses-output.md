# A backward timestamp compresses the output

Found by an independent model test of the connectors, in 2 of 2 runs. Of two concatenated picture files of 2 s, the second lasted 16 ms in the output
of `subscribe`.

## Cause, by reading

Only the codec applies `InputTimeline`. `PictureWriter` raises each timestamp to its predecessor plus 1 ms, and keeps its time offset.

## Fix

A timestamp that does not increase resets the offset, so its picture follows by one nominal duration.

The test is `tests/regressions/media/backward_picture_timestamp_compresses_output.py`.
