# W1040: a false word that a machine has stopped is taken while others hear it

**Found by** a model reading the threat model against the brief.

**How it showed.** Only the operator's way to west was cut. `move --stopped`, `evacuate --stopped`, `replace-witnesses` and `take-over` all went ahead, although west's neighbours heard it. Two machines could then serve one application.

**Cause.** Only removals asked other machines. `--stopped` also overrode a machine that answered and had not taken the move.

**Fix.** All five ask the partner and the neighbours by one function (`crates/operator/cluster/src/silence.rs`), and so does the approver of a `take-over`. They exit with 2 if any hears the machine. `--stopped` covers only the machines that are silent, of each node where the application may have been served, its recovery node too.

**What no command can tell.** A machine that is cut off from the operator and from all who answer looks dead. The threat model states that, and makes the command the operator's word, so no promise is broken. Sealing the witnesses would add nothing: one that hears the machine now stops the command ([W1083](W1083.md)), and one that does not cannot tell it of a seal.

**Cost.** Up to 4 s, while the others notice a machine that has just died.

**Tests.** `bugs/cases/w1040_false_word_that_a_machine_has_stopped.py`.
