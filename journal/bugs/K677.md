# K677: a gateway takes a key that its peer sends again after two hours for a new one

**Limit of the design.** A key that the peer sends again after two hours, or twice `key_lifetime_s` if that is longer, is taken for a new one. No finite book can prevent that. So is one whose ID was only on disks that `--force` has given up. The only other answer is to refuse every peer's keys for those two hours.

**Found by** a model testing gateways.

**How it showed.** The slave collects a peer's key, and it is finished. The peer sends the same key again, as the standard tells it to when an acknowledgement is missing. The slave can then collect it again, without `keybraid_possible_repeat`. So traffic that was recorded under it can be replayed.

**Trigger.**
1. `after_the_gateway_loses_its_disk`: the slave's node has two machines. One is paused for a few seconds as the key comes, and `status` is then clean again. Later the other is stopped, and the lone gateway loses its disk. One bad machine, so within the fault budget.
2. `after_twice_the_lifetime`: no fault. The repeat comes after twice `key_lifetime_s`. Another Keybraid repeats a key at each retry under a token, which for a quiet pair can be up to *its* lifetime later. No finite book can prevent this, so the manual should state the window, or the script's 15 s be covered by a floor.

**Promise.** docs/gateways.md, "A key again: `relayed`, with no unmarked second delivery". It has no condition, and the only reuse that it leaves to the peer is "old bytes under a new ID". The brief: no key bit is used twice.

**Cause,** at `39c58c8e`.
1. `take_in` (crates/site/gateway/src/import.rs:63-96) does not ask whether this book has caught up. `possible_twins` (line 179) takes a lone gateway's book for complete, and `ask_enough` (line 164) counts its answer as "a whole node". The paused machine never gets the rows that it missed, since a book catches up only at a start or a change of terms, and it still counts as caught up.
2. book.rs:180 and holders.rs:28.

**The same mistake elsewhere.** Read, not run: the foreign application is moved to another gateway while the first is off, with no bad disk. A machine that missed rows also cannot serve them while its partner and the gateway are down, although the node is shown as covered.

**Fix.** An intake counts a node as having answered only if its books have caught up, and otherwise marks the key. An ID is remembered for at least two hours.

**Cost.** With a short lifetime, a book grows as large as it does by default.

**Tests.** `bugs/cases/k677_repeat_at_a_gateway_that_is_catching_up.py`; `an_id_is_remembered_long_after_a_short_lifetime`, in `crates/keybraid/tests/processes/gateway/repeats.rs`. `a_repeat_of_a_forgotten_key_is_marked`, in `crates/site/gateway/src/book/tests.rs`, shows the remainder, and `an_id_would_outlive_every_disk_that_had_it`, in `search/repeats.rs`, what `--force` does.
