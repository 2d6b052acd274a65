# W1264: `report` can miscount keys at a takeover, a move or a gateway's refusal

**Known issue.** Three miscounts are left. A takeover loses the counts of the commits under way. A slave that asks again after its move or a lost disk can be `collected` twice. A foreign slave's key whose call was refused under a token is never `unseen`, so it counts as one that its master got. No key is affected. Only the last has a test.

**How it showed.** For a foreign slave, `report` counts a key again if its master repeats an answered call at the site's other machine, or after a restart. For a foreign master, it can count a key whose import or collection was then refused. It misses the keys that a refused call took, if the retry gets them only after its master has moved.

**Found by** the model that fixed [W1210](W1210.md), by reading.

**Promise broken.** "A retry under the same `Idempotency-Key` adds none" (`docs/history.md`).

**Cause.** The core stores whether a call has seen its keys, but does not hear of a gateway's refusal. So the fix of W1210 keeps that in one process's memory (`Exported`, in `crates/site/node/src/history/notes.rs`), which brought the first case. A foreign master's keys are still counted as the core answers. Since the fix of [W1212](W1212.md), a new home counts no key of the old one's, although its deed may say that no call has seen it.

**Fix.** [One rule](../decisions/counting-keys.md): the node counts each ID once, as its issue or its first collection is committed, and counts apart the keys that end unseen. Nothing is counted at an answer, so no retry can add any, wherever it comes.

**Cost.** `keys` now includes those that refused calls took, and `keys` less `unseen` is what masters got. A foreign slave's key is `collected` once the gateway has it. If a call for one is refused under a token and never retried, its keys do not count as `unseen`.
Until `finalise`, a foreign slave's keys are counted as in release 0.4.0, since the site's other machine may run that ([W1342](W1342.md)).

**Tests.** `bugs/cases/w1264_report_misses_a_refusal_under_a_token.py` is expected to fail. The fix has `crates/keybraid/tests/processes/gateway/counts.rs`, and `crates/lab/sim/tests/scripted/counts.rs`. A foreign master's refused import and a retry after a move have no test of their own.
