# S60: large keys that follow a moved slave can fill a thin link

**Limit of the design.** Large keys that follow a critical slave after a move can fill a thin link for over 30 s, and lower classes get `shortage` meanwhile.

**Found by** the fault search, in 26,000 fresh seeds. It is fixed for nine of the ten, and **open** for 770010878.

**How it shows.** `keybraid search --seed N`, for 770004566, 770008152, 770009995, 770010661, 770010878, 770012818, 770016007, 1099512328480, 2199023956453 and 3298535583944.

**Cause.** The fix of [L33](L33.md). A shielded pair within a lone node needs two shares. If one stock had its share and the other was short, the call was refused and the share was discarded.
Its stock then shipped another, with the link key that the second was waiting for. So calls that came faster than the links could serve them got nothing, and used up all the key. No fault is needed.
In 770004566 that pair was critical, and starved a normal one too.

**Fix.** A share that its call does not use goes back among its stock's ready keys, and counts as served only once it is used. It is still discarded if its memo has been sent,
or if the stock has meanwhile changed its session, compared ledgers or discarded key by its path.

**What is left** is a true shortage, which outlasts the search's 30 s. In 770010878 a critical, shielded pair takes 17 kB a second within a covered node, which costs no link key, and its slave then moves.
Each waiting key must cross both of that node's two links, the slower of which makes 1.6 kB a second. In the 29 s after the last fault it makes 46 kB, and carries 34 such keys, or 35 kB.
So that critical slave gets 503 for its last keys until 36 s after the last fault, and every pair is served by 46 s. Before [L73](L73.md)'s fix moved the seed's timing, they came just within the limit.
Lower classes get `shortage` at once meanwhile. To serve them sooner would be to keep a critical slave from acknowledged keys, against the order of the classes. The search's limit was left as it is.

Keys that go again now take parts of up to 512 bytes where a link has that, and not 32. The slave then gets its keys within the limit, but lower classes still wait beyond it.

A key that its slave asks for goes before any new one, by decision. Only keys that nobody has asked for are [held to half of a link](S76.md).

**Tests.** `a_call_that_lacks_one_pad_does_not_waste_the_other` in `scripted/keepers.rs`. `a_thin_link_would_serve_lower_classes_while_keys_follow_a_slave` in `scripted/restoring.rs` stages what is left, and is expected to fail.
