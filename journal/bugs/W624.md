# W624: a moved slave's shielded key is marked as single-path

**Known issue.** A moved slave's shielded key is marked as single-path.

**Found by** a model checking a record of clients' calls.

**What happens.** `dec_keys` answers with both `keybraid_shielded` and `keybraid_single_path`, for a key that took two disjoint paths each time. The master's reply had only the first mark. A slave that checks its marks must refuse a key that its master holds. Each such call also waits 100 ms for nothing.

**Trigger.** A slave has moved or been recovered, and any one of its former homes is silent. The pair asks for shielded keys, and has no `refuse_single_path`. After a lost site that is every earlier key.

**Promises broken.** KEY13, and SEC15 as the reply tells it. `docs/recovery.md` allows a needless mark after a recovery, but nothing does after a plain move, and nothing says that a shielded key can have it. It is the mildest of these finds: no key is weaker than its marks.

**Cause.** `examine` (`crates/site/core/src/stock/for_slaves.rs:100-106`) marks a guest if a holder has not said within 100 ms that no copy took one path (`stock/forwarding.rs:290`). It spares pairs that refuse one path, since no holder sends theirs so. No holder sends a shielded key so either, but those are not spared. The mark is then stored.

**The same mistake elsewhere.** None found.

**Fix to try.** Skip that step when the ID's grade is shielded, and assert in `mark_single_path` that it is not.

**Runs.** 5 of 5. The control, with the former home running, held. The recorder met it in most runs with recovery nodes.
