# W4020: a refused `hand-over` blames the witnesses where the standby is too slow

**Found by** a model testing the fix of [P3800](P3800.md).

**How it showed.** A site's standby is a round trip of over 60 ms away, so the active machine leaves it out. `keybraid admin hand-over` fails after 30 s, and says that most of the witnesses must answer. All of them do.

**Cause.** The command had one reason for every machine that ignores its order.

**Fix.** It reads the active machine's last status. If that serves alone although its partner follows and most of its witnesses answer, the command says that the partner is too slow to answer or has a much slower disk.

**Cost.** None.

**Test.** `a_refused_hand_over_blames_the_witnesses_only_if_they_are_the_cause` in `crates/operator/cluster/src/roles.rs`.
