# Relays kept the metric series of removed workers

- **Found by** an independent model test that replaced 120 workers.
- **Symptom and cause.** Each relay gained two series for every worker name, and nothing removed a series.
- **Fix.** `WorkerSeries` removes them 45 s after the worker has left the directory. Removing them with the link would reset the counters at each change of the subset, and hide the last quarantine from a scraper.
- **Cost.** The counters of a worker that returns later start at 0.
- **Test.** `tests/regressions/operations/churn_grows_series_and_memory.py`.
