# S705: a race cannot be settled once the smaller side's signer has expired

**Closed.** An edition that a machine has in force, and whose signer has expired, is treated as a revoked operator's: `pull` lists it, and asks for `keep` or `drop`.

**Found by** a model testing access.

**How it showed.** `pull` exits with 1 and advises `pull`, also with `--force` or `--revoked-operator`. It lists nothing of the other side, which here is a revocation. The node on that side refuses the directory's edition with 409. Only the expired operator's own directory mends it, by `renew --operator` and `pull`.

**Trigger.** No approvals. A race during a split, and the smaller side's operator's certificate expires before it is settled.

**Promise broken.** OPS34 and OPS35.

**Cause.** The survey takes an expired signer's edition only if most machines have it in force, and drops any other without a word (crates/operator/cluster/src/survey.rs:176,189). So no merge names it, and a node never changes sides.

**The same mistake elsewhere.** A700.

**Runs.** 2 of 2, and once by hand. The control held twice.

**Test.** `bugs/cases/s705_race_outlives_a_signer.py`.
