# A backward timestamp compresses the output

Found by an independent model test of the connectors, in 2 of 2 runs. Of two concatenated picture files of 2 s, the second lasted 16 ms in the output
of `subscribe`.

## Cause, by reading

Only the codec applies `InputTimeline`. `PictureWriter` raises each timestamp to its predecessor plus 1 ms, and keeps its time offset.

## Status

Open; no fix has been tried. A fix could reset that offset when a timestamp does not increase.

`tests/regressions/backward_picture_timestamp_compresses_output.py` is an expected failure.
