# L47: after a race, `pull` carries out an unsent removal with no check

**Found by** a model testing the operator's commands. **Open, and not attempted.**

**How it shows.** One directory has saved a removal that no node has, and that `sync` would refuse. Another makes any change, so the first must `pull`. With no `--force`, that shuts out a machine with the only copy of keys and keeps no trail, or stops a standby that serves alone. It only warns afterwards.

**Cause.** `Departure::ask` takes a machine to have heard of its removal if that is signed and the machine has the directory's edition. After `pull`'s first commit that edition is the winner's, which does not revoke it. So the removal counts as bound, and the checks are skipped. By the code, `pull` does the same whenever any node is silent.

**Fix to try.** Count a machine as having heard only if an edition that it reports revokes it. Do not take a silent node for one that has the removal.

**Test.** `bugs/cases/l47_pull_skips_the_checks.py`, which is expected to fail.
