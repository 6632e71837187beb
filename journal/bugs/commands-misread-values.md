# Commands misread values and reported success

- **Found by** an independent model test of the clients.
- **Symptom.** `publish --input ""` replaced a live stream with the test scene, `--frames 010` meant 8, and `face` and `token` exited with 0 on a full disk.
- **Cause.** CLI11 parses integers as C literals, and reads an empty value as the type's default. Nothing checked the last flush of standard output.
- **Fix.** `main` adds one check to every option of every command: numbers are decimal, and no value is empty. It also checks standard output, and keeps a closed
  standard descriptor from being reused for a socket.
- **Cost.** Hexadecimal values, and an empty `--token`, are now usage errors.
- **Tests.** `tests/regressions/operations/cli_misreads_values_and_reports_success.py`, `tests/integration/test_option_values.py`.
