# A stop token went to a member whose etcd had just stalled

- **Found by** an independent model test of the store, in 3 of 5 runs.
- **Symptom.** One follower's etcd was stopped, and the other follower restarted with SIGTERM 0.3 s later. No write succeeded for the 15 s observed.
- **Cause.** The token went to the first voter, whose supervisor needs 1 s to notice a stall. The restarted member then skipped that voter.
- **Fix.** With two voters, the stopping member asks the first one's etcd for its status, and uses the second if it gets none.
- **Cost.** One more request in each graceful stop, and its timeout in this case.
- **Test.** `tests/regressions/store/stop_token_left_on_stalled_member.py`.
