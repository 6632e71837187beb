# `subscribe --wait` exited on a stream that had ended during an outage

`waiting_subscriber_gets_ended_stream.py` failed in 4 of 8 runs. An end during an outage of the controllers is dated by its report, so the lookup names that stream in every run.
The command passes over a stream whose location already has its end. A restarted controller can locate it before it has the end, and the subscriber then learned the end only from the relay, received no frame and exited with 0.

The placement now also gets the end from a relay's first update. The case then passed 12 of 12 runs. Which change had made the race likely was not bisected. The Python client was not checked for it.
