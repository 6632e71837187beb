# A leader with a registry alarm blocked all admissions

**Found** by an independent model test of the operator's tools. The leader restarted with a wrong face key, and `publish` failed although two controllers were healthy.

**Cause.** The election ignored the registry, but each admission loads a face.

**Fix.** A controller with an alarm neither renews nor takes over while another one confirms writes. If all have the alarm, one still leads, because running streams need a leader to move.

**Cost.** Admissions pause for the takeover timeout of 4 s.

**Test.** The regression case `leader_with_alarm_blocks_admission`.
