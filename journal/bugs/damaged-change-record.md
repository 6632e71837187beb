# One flipped bit in a change record dropped a `force-black`

**Found** by an independent model test of recovery. `restore` exited with 0 and forced another creator, although two records were intact.

**Cause.** Rows had no checksum, and the first row with the highest version won.

**Fix.** Each write and the state have a checksum. `restore` uses only the marker of a damaged record, and does not count it. Comparing the
records was rejected, because one alone may have a write.

**Cost.** 8 bytes for each creator. Rows of earlier releases stay unchecked until a new backup covers them.

**Test.** `RestoreTest.DamagedRecordIsIgnoredAndDoesNotCount`.
