# An isolated controller denied that a node exists

Found by an independent model test of the registry, in 2 of 2 runs. With the first controller cut off from all nodes, quarantines and drains failed with 404, although the other two could have set them.

A controller knows only the nodes that reach it, and the client took the first status below 500 for final.

- A controller answers 404 only after 2 s of uninterrupted contact with the relays, and 503 before. That also covers one that has just started.
- The command accepts a 404 only from a majority of the controllers. That covers a single cut link, which the controller cannot notice.

Cost: without any relay, a misspelled name fails after the command's timeout instead of at once. The error still names it.

Test: `tests/regressions/overrides/isolated_controller_refuses_overrides.py`.
