# W1264: `report` can miscount keys at a takeover, a move or a gateway's refusal

**How it showed.** For a foreign slave, `report` counts a key again if its master repeats an answered call at the site's other machine, or after a restart. For a foreign master, it can count a key whose import or collection was then refused. It misses the keys that a refused call took, if the retry gets them only after its master has moved.

**Found by** the model that fixed [W1210](W1210.md), by reading.

**Promise broken.** "A retry under the same `Idempotency-Key` adds none" (`docs/history.md`).

**Cause.** The core stores whether a call has seen its keys, but does not hear of a gateway's refusal. So the fix of W1210 keeps that in one process's memory (`Exported`, in `crates/site/node/src/history/notes.rs`), which brought the first case. A foreign master's keys are still counted as the core answers. Since the fix of [W1212](W1212.md), a new home counts no key of the old one's, although its deed may say that no call has seen it.

**Fix.** [One rule](../decisions/counting-keys.md): the node counts each ID once, as its issue or its first collection is committed, and counts apart the keys that end unseen. Nothing is counted at an answer, so no retry can add any, wherever it comes.

Three miscounts outlasted that rule.

| Miscount | Fix |
|---|---|
| A machine that lost its node to a cut or a pause dropped the counts of its commits under way, although its successor had some | It keeps them until the successor says which message it last obeyed, and counts those up to there |
| A key that was sent again, to an empty disk or a new home, came as one that no slave had had | It comes with that word |
| The core never heard of a gateway's refusal, so under a token the key was never `unseen`. Nor was a foreign slave's key that the core itself refused. | The key stores whether any call for it was refused or served, and counts as it ends |

**What lost.** Letting the standby count: it cannot know which commits the other has counted. A view's base, in place of the new message: positions do not rise with each commit.

Three more cannot be counted exactly, since the only word of them is at a machine that may be gone for good. They were silently wrong. The report now has each as `in_doubt`, and they are listed as [W2270](W2270.md).

| In doubt | Until |
|---|---|
| A count whose commit has waited for 0.5 s, or was under way as the machine lost its node | It hears that commit's fate |
| The first collection of a key that has been sent again, or has followed its slave | For good |
| A refused call's key for a foreign slave, whose master has moved | For good |

**Cost.** `keys` now includes those that refused calls took, and `keys` less `unseen` is what masters got. A foreign slave's key is `collected` once the gateway has it.
Until `finalise`, a foreign slave's keys are counted as in release 0.4.0, since the site's other machine may run that ([W1342](W1342.md)).

**Tests.** `bugs/cases/w1264_report_misses_a_refusal_under_a_token.py`, `crates/keybraid/tests/processes/gateway/counts.rs`, and `crates/lab/sim/tests/scripted/counts.rs`. A foreign master's refused import and a retry after a move have no test of their own.
