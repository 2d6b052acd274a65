# L68: a slave is told that an acknowledged key is gone

**Found by** the fault search, in 38,000 fresh seeds. Five showed a bug, and seven a search that was too strict.

## The bug

**How it showed.** A lone node lost its disk, and a link was removed. A slave got 400 for a key between two of its applications: 770001173, 770010337, 770010551, 880002923 and 2199903257599.

**Cause.** The node looked for shares only at the neighbours that could [keep](L33.md) a new one, by today's map. That leaves out a former neighbour, and for a shielded key any neighbour once a ring is broken.
It could not simply wait for more nodes, since the only way to ask was a session. That takes link key, and two paths if it is shielded: see [S56](S56.md).

**Fix.** The map already lists every link that was removed, so the core is given those. Each node that ever was a neighbour is asked what it keeps, by a message that needs no session. It has a nonce, and the answer waits for a commit.
`dec_keys`, a moved slave's search and a master's retry ([W56](W56.md)) all go by those answers.

**What lost.** Remembering former neighbours in memory, for a key lifetime: a restart forgets them. Asking every node of the network: any one that is down would turn each such 400 into a 503.

**Cost.** A former neighbour that is down, and not retired, makes an earlier run's finished key `catching_up` and not 400, as a present one does. Only TLS protects the answer, as it does a witness's.

**Tests.** `scripted/keepers/unheard.rs`, `a_lost_disk_does_not_forget_a_keeper_…` on processes, and two of the seeds in `crates/lab/sim/tests/search.rs`.

## The search

In 770003751, 770008105, 770009021, 770009341, 770013569, 2199023956685 and 3299414885575, both of the key's nodes lost their disks in the same instant, which no promise covers. The search gave no excuse, because a second copy of one machine still had the key.
But that copy had stopped as `replaced`, and the [threat model](../../docs/threat-model.md) counts it as a lost disk. The search now does too, and still counts the disk of a copy that serves. That alone makes the seven pass.

In 770003751 the stopped copy was later started again. Its peer had meanwhile bound higher IDs, so it erased the key as any old disk does.
