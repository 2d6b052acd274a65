# L69: a node that had lost its disk retired before its keepers' shares were back

- **Found by** a model testing the operator's commands. It is another case of [L58](L58.md), and came from [L33](L33.md)'s fix.
- **How it showed.** A node came back empty while one keeper was stopped. Its applications were moved and it was retired, and the slave of a key between two of them got 400 for good.
- **Cause.** The check judged only what the node listed, and the node has no entry for such a key until every share is back.
- **Fix.** A node that has had applications retires only once each node that stays, and is or [ever was](L68.md) its neighbour, has answered, and keeps no share for it. A keeper stores its memo before the key is issued, so its word needs nothing from the node.
- **The first fix fell short.** It asked only present neighbours, so a node whose links were removed first still retired with such a key.
- **Cost.** Such a node cannot retire while a present or former neighbour is down, unless that is retired too.
- **Tests.** `a_node_that_has_lost_its_disk_does_not_retire_before_…` and `…_while_a_former_neighbour_keeps_a_share` in `processes/last_copies.rs`.
