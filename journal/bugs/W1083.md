# W1083: `--stopped` is taken while a node that is no neighbour hears the machine

**Known issue.** `--stopped` asks only a machine's partner and neighbours whether they hear it. It goes ahead for one that still talks to another node, such as a witness.

**Found by** a model testing the fixes to the operator's commands.

**Promise broken.** The word that a machine has stopped "is refused while that machine answers, or one that answers hears it" (`docs/threat-model.md`).

**Trigger.** West is cut off from the operator and from both neighbours, but not from east. `move alice --node south --stopped` is saved, and east passes it on to west. No ID was seen to fall.

**Cause.** `is_heard` (`crates/operator/cluster/src/silence.rs`), the fix of [W1040](W1040.md), goes by whether a neighbour's link is usable. By reading, `evacuate`, `take-over` and `replace-witnesses` do the same.

**Fix to try.** Have each machine's status say which machines it has just heard from, and ask every one that answers.
