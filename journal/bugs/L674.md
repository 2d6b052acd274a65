# L674: a book that has not been copied gives no warning, so a later lost disk loses relayed keys

**Closed.** Books are copied whatever their pair may do now, with no time limit, and from every former neighbour of a gateway whose slave lived there. A book that has rows of a pair which the directory no longer lists tells the other holders of it. `GET status` names the machines that a book still waits for.

**Found by** a model testing gateways.

**How it showed.** The slave's node loses its disk and returns. Every node is ready, `one-copy` has cleared, and `keybraid_gateway_pairs_catching_up` is 0. Later the gateway loses its disk. A relayed key then gets a final 400, while a key from our own network, of the same age and nodes, is served.

**Trigger.** Two lost disks in turn, with one bad machine at a time, and one of:
1. `while_the_pair_is_restricted`: the pair is forbidden for a time by `restrict`, and then allowed again.
2. `with_a_shorter_lifetime_at_the_slaves_node`: that node's `key_lifetime_s` is shorter than the gateway's, and the gateway is stopped for twice that time as the slave's node starts.

A third way takes **one** lost disk. `when_a_dead_gateway_gets_other_links`: the slave lives at the gateway, which dies. One change gives it two other neighbours, and it is replaced. Its former neighbours still run and have the rows, but are never asked.

**Promise.** Acknowledged keys survive one empty disk at a time. docs/gateways.md: `status` warns until the copy is made, and the only condition is "Replace no second disk during the warning". docs/configuration.md: "The master's node decides" a key's lifetime.

**Cause,** at `39c58c8e`.
1. crates/site/gateway/src/catch_up.rs:51 skips a pair whose `route` fails, and errand.rs:64 refuses its pages. The core still keeps and restores the pads.
2. catch_up.rs:68 gives up after `keep_s()`, which comes from *this* machine's present setting (crates/site/node/src/key_service/stand_in.rs:90), counts that as having caught up, and never tries again.
3. stand_in.rs:59-67 takes keepers, former ones too, from the *present* map. The core also asks former neighbours.

**The same mistake elsewhere.** Read, not run: `shielded` or `refuse_single_path` set for a time; a lifetime that was lowered after the keys came; while a pair is restricted, moves and an orderly `replace` or `retire-node`, whose check of only copies (crates/operator/cluster/src/departures/only_copies.rs) knows nothing of books. A book that wrongly counts as caught up also reopens W450 and W452.

**Cost.** A silent machine that is not retired now keeps its pairs' books catching up for good. Where a slave lives at its gateway, that includes any neighbour.

**Tests.** `bugs/cases/l674_book_is_not_copied.py`.
