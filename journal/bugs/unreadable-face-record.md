# A damaged face record was reported as a silent store

**Found** by an independent model test of recovery. `face get` said that the store did not respond, and `status` said healthy.

**Cause.** The failed decryption was only logged and counted.

**Fix.** The request and `status` name the creator. Raising the alarm was rejected, because one damaged face would then block every deletion
and override.

**Cost.** Nothing.

**Test.** `RegistryTest.RecordCopiedToAnotherCreatorIsRejected`.
