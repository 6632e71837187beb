# A rolling reboot of relay hosts blanks frames for viewers (open)

- **Found by** an independent model test of rolling restarts.
- **Symptom.** With two relays whose hosts are silent for 12 s in turn, 6 to 7 of 8 viewers got 2 to 18 `not_retained` frames. Other durations gave none. Commit c7dc7ce lost about 105 for each Python viewer.
- **Cause,** from reading. The viewer's connection to the rebooted host is in the kernel's SYN backoff when the next drain moves the publisher there, so it arrives after the retention of 500 ms.
- **Option, not built.** Both clients restart a TCP connection attempt after 4 s, so SYNs are up to 2 s apart. Covering the retention needs parallel attempts while a stream stalls, in both clients.
- **Test.** `tests/regressions/placement/rolling_reboot_blanks_viewers.py` is an expected failure.
