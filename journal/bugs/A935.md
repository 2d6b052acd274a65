# A935: nodes pass on only about 60 revocations during a race

**Found by** a model testing the fixes to the operator's commands.

**Promise broken.** A node that was down catches up before it serves, and enforces the revocations of both sides of a race (`docs/operations.md#how-a-change-spreads`).

**How it showed.** During a race east was stopped, and 70 of its applications were revoked, one to a command. East came back and was ready, and the last 8 still got keys 10 s later. With 20 the control held. In a run by hand, `pull` then exited with 0, but `sync` with 2 until a second `pull`.

**Cause.** Without approvals, `revoke_alone` (`crates/operator/cluster/src/deployment/approvals.rs`) signs a separate edition for each command. It repeats none of its signer's earlier ones, and `Edition::supersedes` lets only those under approvals take each other's place. Nodes show each other just `MAX_EDITIONS`, which is 64 (`crates/site/config/src/spread/gate.rs`), and `survey` reads no more than that.

**Fix.** `sign_ahead` (`deployment/ahead.rs`) has each such edition repeat and follow its signer's earlier ones, so that it takes their place. Revocations that go ahead of a refused removal had the same mistake, and use the same function.

**Not chosen.** The edition that one operator signs under approvals takes another's place without following it. Without approvals, nodes believe the earlier one's head, and would await it for ever.

**Test.** `bugs/cases/a935_many_revocations_during_a_race.py`.

**Cost.** Each such edition lists all of its signer's revocations in that race, so it grows with them. It was not timed alone.
