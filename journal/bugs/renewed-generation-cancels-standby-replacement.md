# A stream kept a lost standby after an election

- **Found by** the simulator's check of the standbys, in seed 10823 of commit 3b34db7.
- **Symptom.** A stream's standby had left the cluster, and the placement still named it 240 s later, although another relay was idle. A crash of the primary would have found no warm standby.
- **Cause.** The new leader had installed the stream on a candidate. While that loaded the face, a client's request made the leader renew the placement's generation.
  Every new placement released the candidate, and this one queued no repair. The two other reasons for a new generation of the same pair, an abandoned standby and two publishers, had the same gap.
- **Fix.** `StreamInstaller` keeps the candidate unless the pair changes.
- **Rejected, on paper.** Queuing every stream without an available standby once a second repeats a search of all relays for as long as no replacement exists.
- **Cost.** None.
- **Test.** `Placement.ResumeAfterAnElectionDoesNotCancelTheReplacementOfALostStandby`.
