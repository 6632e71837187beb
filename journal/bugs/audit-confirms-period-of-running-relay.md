# `audit` confirmed a period of a running relay as empty

Found by the promise check with cells, 6 times in 30 minutes. It also shows with one cell.

- **Symptom.** From 190 s after any restart of the controllers, `audit` confirmed a period without its frames if the relays that held their records did not answer.
- **Cause.** A controller saves each relay with an open downtime, which begins when the relay's last lease would end. After a restart it loaded that as a fact, so the relay counted as down for good, and no gap in its records mattered.
- **Fix.** Open downtimes are dropped on loading, which also repairs stored files.
- **Test.** `RelayThatReconnectsAfterARestartOfTheControllerHasNoDowntime`.
