# W790: after a restart, an ID with other bytes is called `relayed`, so the two ends differ

**Known issue.** Rows and errands have no MAC, so whoever can rewrite `crossings.db` or forge TLS can make the two ends differ. After a restart, other bytes under the ID of a key that has been collected are still called `relayed`.

**Found by** a model reading the journal against the code.

**Where.** `import.rs:28,75`, at `39c58c8e`.

**Fix.** A repeat that this run has no print of is compared with the first bytes by way of the pad, which the gateway's active machine reads. Other bytes get 400. If only another node has the pad, the call gets 503.

**Fixes to try,** none of them built. A row needs a MAC, and the slave's node must know which pads are too new to lack one, or a forger strips it and has a row of release 0.3.0. That needs a mark that the core keeps with the pad.

| The MAC's key | Trouble |
|---|---|
| The pad's `TagKey` | It is blank once a pad has been restored, salvaged or has followed its slave, so those keys could not be checked |
| The pad | The MAC would say something of the key, to every holder of a book |
| 128 more bits of pad | Half as much link key again, which also counts against the peer's cap. It seems the only sound one. |

**Not chosen.** Answering 503 to a repeat whose pad is finished, since its bytes cannot be compared. A peer would then get 503 for good for a key that both ends have, and four fault tests demand `relayed` there. Keeping a print would leave something of an erased key on disk.
No design avoids that choice: whatever tells the first bytes from others is information about them. The other bytes reach nobody here, so the ends differ only if the peer gives them to its master under the used ID.

**Tests.** `other_bytes_are_refused_by_either_machine_and_after_a_restart`, in `crates/keybraid/tests/processes/gateway/repeats.rs`. `bugs/cases/w790_*.py` show the two remainders.
