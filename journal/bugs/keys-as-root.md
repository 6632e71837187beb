# `keys revoke` or `keys renew` by root locked every node out

- **Found by** an independent model test of the packages, in 4 of 4 runs. c7dc7ce has it too.
- **Symptom.** The command exited with 0. All 10 nodes refused the reload, so the revocation had no effect, and a restarted relay could not read `ca.crt`.
- **Cause.** The atomic replacement renames a new file of mode 0600 over the old one, so the file became root's.
- **Fix.** Under root, a key file gets the owner of the file that it replaces, or else of its directory. That is set on the descriptor, before the rename. The owner comes from the
  resolved target, so a symbolic link in the key directory cannot hand another user's file to the nodes' user.
- **Rejected, on paper.** `setfsuid` for the whole command: the owner may be unable to reach the directory, or to read `--certificate`.
- **Cost.** An export by root into another user's existing directory now belongs to that user.
- **Test.** `tests/regressions/security/keys_as_root_lock_out_nodes.py`, which needs root.
