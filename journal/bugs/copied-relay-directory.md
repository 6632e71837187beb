# A relay from a copied state directory ended the identity of the original

- **Found by** an independent model test of the registry.
- **Symptom.** A replacement started from a `cp -a` copy while the original ran behind a partition. A deletion was acknowledged after 3.2 s, and
  100 of 100 later frames showed the face.
- **Cause.** A copy was recognized by the inode number of the lock file alone. On two new ext4 volumes both were 16. The copy then reported that
  the original had left.
- **Fix.** The state file also holds the lock file's birth time, which no copy can set, or its change time on a file system without birth times.
- **Rejected, on paper.** The device number and `f_fsid` can change at a reboot, and the change time alone changes with each `chown -R`. Every
  relay would then be new at once.
- **Cost.** One more field. A file of an earlier release lacks it, and keeps its identity only at the same address. So a relay that changes its address in
  the restart that upgrades it counts as crashed. A copy that was made before the upgrade, and starts at the original's address, is still
  recognized only by the inode number.
- **Tests.** `RelayStateFileTest.CopyWithTheSameInodeNumberIsANewRelay` and `FileOfAnEarlierReleaseAtANewAddressEndsNoIdentity`, and the regression case
  `copied_relay_directory_shows_deleted_face`.
