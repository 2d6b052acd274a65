# W1083: `--stopped` is taken while a node that is no neighbour hears the machine

**Found by** a model testing the fixes to the operator's commands.

**Promise broken.** The word that a machine has stopped "is refused while that machine answers, or one that answers hears it" (`docs/threat-model.md`).

**Trigger.** West is cut off from the operator and from both neighbours, but not from east. `move alice --node south --stopped` is saved, and east passes it on to west. No ID was seen to fall.

**Cause.** `is_heard` (`crates/operator/cluster/src/silence.rs`), the fix of [W1040](W1040.md), goes by whether a neighbour's link is usable. By reading, `evacuate`, `take-over` and `replace-witnesses` do the same.

**Fix.** The command also asks every other machine, by `POST /admin/v1/hears`. Each says whether it has had a message from that machine within 2 s, or else can complete a handshake with it. Removals of a silent machine ask the same. Release 0.3.0 lacks that path, so it counts only as a partner or neighbour.

**Not chosen.** Recent messages alone would miss a machine whose connections are idle.

**Cost.** One call and one dial at each machine, for each silent one. That takes 3 s if the silent machine is paused, and 5 s if another does not answer. A node reads the clock for each message from a peer. Neither was timed alone.

**Test.** `bugs/cases/w1083_false_word_while_a_witness_hears.py`.
