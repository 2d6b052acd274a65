# S1320: a first recovery node stops a master's keys while one of its site's machines is down

**Known issue.** If an application is given its first recovery node while one of its site's two machines is down, it gets no key as a master. Bring that machine back and run `sync`, or run `move APP --node HOME --stopped`.

**Found by** a model testing the fixes to the operator's commands.

**Promise broken.** The change "stops its keys until its home has confirmed the change" (`docs/recovery.md`). The home serves and has the change, and only one machine is bad.

**Trigger.** West's standby is killed. `apply` gives Anna, at west, `recovery = "east"`. It saves that, and only then says "not finished" and exits with 1. Anna gets `catching_up`, also after `sync`. Before the fix of [W1190](W1190.md) she was served.

**Cause.** `begin_stay` (`crates/operator/cluster/src/deployment/moves.rs`) now ends her stay at the same home. Its ceiling needs the word of every machine of that home (`ceiling`, in `crates/site/core/src/inquiry.rs`).

**Fix to try.** Refuse the change before saving it while one of the home's machines is silent. Or let the home itself issue on after a stay that ended in place, and make only the recovery node wait for the ceiling.

**Test.** `bugs/cases/s1320_first_recovery_node_while_a_standby_is_down.py`.
