# W790: after a restart, an ID with other bytes is called `relayed`, so the two ends differ

**Known issue.** Rows and errands have no MAC, so whoever can rewrite `crossings.db` or forge TLS can make the two ends differ. After a restart, other bytes under the ID of a key that has been collected are still called `relayed`.

**Found by** a model reading the journal against the code.

**Where.** `import.rs:28,75`, at `39c58c8e`.

**Fix.** A repeat that this run has no print of is compared with the first bytes by way of the pad, which the gateway's active machine reads. Other bytes get 400. If only another node has the pad, the call gets 503.

**Fix to try.** Both nodes hold a secret `TagKey` with each pad, which is independent of its bytes. A MAC of the row under that costs no link key. The slave's node must also know which pads are too new to lack one, or a forger strips the MAC and has a row of release 0.3.0. That needs a mark that the core keeps with the pad, so a new field in its records and in the calls between a node's machines.

**Not chosen.** Answering 503 to a repeat whose pad is finished, since its bytes cannot be compared. A peer would then get 503 for good for a key that both ends have, and four fault tests demand `relayed` there. Keeping a print would leave something of an erased key on disk.

**Tests.** `other_bytes_are_refused_by_either_machine_and_after_a_restart`, in `crates/keybraid/tests/processes/gateway/repeats.rs`. `bugs/cases/w790_forged_row_gives_other_bytes.py` shows the remainder.
