# A delayed request of `restore` overwrote a deletion

**Found** by an independent model test of the operator's tools. A proxy delivered a timed-out request of the load during the replay, and the
deleted face was back.

**Cause.** The load and the replay had the same condition on the head.

**Fix.** The head is rewritten between them. Its value names the run and the phase, so that two concurrent restores cannot take each other's
write for their own.

**Cost.** One more transaction.

**Test.** `RestoreTest.NoDelayedRequestRevivesADeletedFace`, and the case `delayed_restore_request_revives_deleted_face`.
