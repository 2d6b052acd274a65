# P930: with a recovery node and two witnesses, one other node can stop a site

**Known issue.** A site with a recovery node and only two witnesses refuses every collection while the first is down, if the second had failed in the few seconds before, or twice within a minute. Give it a third.

**Found by** a model testing the core.

**Promise broken.** "Keys can be collected while the master's node is down" (`docs/protocol.md#what-each-failure-costs`). Its one exception is a restart of the slave's node. `docs/recovery.md` allows two witnesses, and warns only of a site that is cut off from its recorder *and* its witnesses.

**How it showed.** Bob lives at west, and has a recovery node. His master's node, which is also west's recorder, is killed or paused. West and its other witness keep running. Every `dec_keys` gets `catching_up` until the recorder is back. No key is lost. It showed in 3 runs of 3, and in a run with a standby at west. It held with no recovery node, when the other witness was killed, and in networks of two, four and six nodes.

**Cause.** Every reply at a guarded site waits for its recorder (`crates/site/core/src/service/replies.rs`, `UncheckedSlave`). Naming another takes most of the witnesses (`view/register/quorum.rs`, `has_named`), and of two that is both. A recovery also needs both, so this network gains little from the guard: it survives west's loss, and no longer its recorder's.

**Fix.** Of two witnesses the first breaks a tie, so only its loss leaves no quorum. A guarded site now has the second as its recorder, and goes back to that when it returns. The quorums are unchanged.
It goes back after 2 s, or after a minute if that witness has failed twice within one.

**What remains.** While the first is the recorder, its failure stops the site. The only other course is to refuse every call while the second is down.

**Test.** `crates/lab/sim/tests/scripted/witnesses/only_two.rs`.
