# A key's age goes with each copy of it

## The problem

A key's age was only in memory. So a restart, a takeover or a lost disk started its lifetime again ([K2441](../bugs/K2441.md)), and its lifetime was guessed from values for the whole stock ([K2403](../bugs/K2403.md), [K2531](../bugs/K2531.md)).

The judge knew only how long a key must wait. It now also knows how long one may: its own lifetime, the time that its source was away, 2 s for each start and 5 s to erase it. The search runs on until each stored key must be gone, if lifetimes are a minute or less.

| Seeds | Before | With stored ages | And a missed fall ignored |
|---|---|---|---|
| 300 that bring back settings | 23 failed | 0 | 0 |
| 100 that lose nodes | 32 failed | 2 | 0 |

Half of the first kind have some key excused, since its source and another holder both lose their disks. A disk that was lost before the call is no longer an excuse, but 267 of 500 such seeds still need one. The planted bug `ForgetAges` starts each lifetime again with each run, and the 95th of these seeds is the first to catch it.

## The design

- **Running time** (`running_time.rs`) adds up a node's runs. It is on the same disk as the keys that it dates, so no restore or fork can put it ahead of them.
- **A stamp** is a key's age and lifetime at one reading of that. Only ages go between nodes, never readings. Time on the way is lost, which errs long.
- **Two ages merge** to the greater age and the longer lifetime. One that counts from the issue beats one that counts from the bind.
- **A rise** rewrites no key. The stock keeps its former settings, each with when it ended.
- **The other end has the age,** since it has the bytes too. It is told with the owner, 2 s after the issue. A key that is collected sooner costs no message: its destination counts from that call.

Three guesses went: `Terms::restored`, `restore_terms` and `may_be_issued_later`. One fallback is left, the other end's longest lifetime. It holds for a key that comes back with no age, and for an old disk's keys until the other end has given theirs.

## One record

A key's ledger entry, its deed, a deposit and a guest's visit each combined their own choice of fields by hand. Each now gives a `KeyRecord` (`stock/ledger/record.rs`), which has one `merge` and one `why_dead`. Property tests merge copies of every form in any order and grouping, with repeats. No format changed for that.

Three things stay outside the merge, each for a reason.

- **A sealed deed** cannot be changed by a node that lacks the key. So an estate keeps one copy whole, by an order that no merge lowers.
- **Two calls for one key,** which a deed that went ahead of its commit can name. Only the order of commits says which stands.
- **Expiry** is no part of `why_dead`. A copy's age is a lower bound and its lifetime can have missed a rise, so only the source ends a key by it.

Two things changed as a result. A guest that arrives after its pair's revocation is not stored. And a key from a stopped copy keeps its owner when it fills an entry that had none.

## Options not taken

| Option | Why not |
|---|---|
| A time of issue in the deed, as first proposed | It is a reading of a clock that the lost disk took with it. Any other node that kept that clock up would have to agree with the source on how fast time passes, through a suspended machine too. |
| An age in the deed | A rider is not sealed, so a recorder could end a key by itself. And a deed that changes each time is told again for every retry. |
| Ranges of serials with one age, apart from the keys | Keys of different sizes are not issued in order, so the ranges can be as many as the keys. Each way that a key travels would need a second lookup. |
| The destination ends a key on time, with no ten minutes | It counts its source's downtime and can miss a rise. A retry or a rise would then rest on the source's one disk, and keepers' pads would all be sent again after each outage. |
| Storing the running time before `finalise` | Release 0.5.0 would drop the stamps and leave the count, so its keys would look as old as the node. Until then each run begins above every stored stamp instead. |

## Wrong guesses

- I sent a key's age in a message ahead of the key. It waited for a commit, the key overtook it, and a wrapped key lost a rise. It is now in the key's own message.
- Ages went with every owner that was asked for. After a lost disk with 32,000 read keys, that refused a bystander on a line of 10 Mbit/s. Read keys need none.
- A peer's word on the source's last setting looked harmless. It undid a fall that the peer had missed, in 2 of 100 seeds.
- A destination dated a key by its collection, with the longest lifetime that it had heard of. On an old disk that was too short, and one seed in 900 lost a key to it. Such a disk now takes the other end's longest, or dates nothing.
- I took a whole lifetime from each restart for mere slack. It was also the time in which an old disk heard of a rise ([L3881](../bugs/L3881.md)), so every disk keeps it until the other end has answered. My first mend gave it only to a disk that was known to be old, and the witnesses miss a rollback of a few seconds.

## What stands in the way

Downtime cannot be counted without trusting a clock. Nor can the end of a run that crashed, which is up to a second on a busy node.
