# `restore` without `--input` lost every face of an emptied store

**Found** by an independent model review of the operator's tools. An operator who emptied the store and forgot `--input` got exit code 0 and a tombstone for every creator.

**Cause.** An empty store counted as an old copy at revision 0.

**Fix.** It is refused if the records have any write. An operator without a backup passes `--accept-incomplete-record`, which keeps the overrides.

**Test.** `test_restore_repeats_deletions_and_overrides_and_reuses_no_identifier`.
