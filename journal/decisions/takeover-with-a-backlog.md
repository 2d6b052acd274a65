# A takeover does a bounded amount of work before it serves

**The rule.** No turn looks at every key. What a run needs to serve is loaded ahead by its standby, or is asked for one key or token at a time. Everything else goes in steps, behind calls.

## The problem

With 320,000 waiting keys, a third of them within the site, `admin hand-over` failed after 31 s, and a kill stopped pairs within the site for 4 s. An evacuation never ended ([S1820](../bugs/S1820.md)).
A turn of over 70 ms is a stall to the standby, so each such turn in a new run caused the next takeover.

[`backlog.py`](../measurements/backlog.py) stages this on real processes, and `perf` showed where each stall went.

## What grew with the backlog

| Work | Now |
|---|---|
| A run fetched every deposit before it took a new token ([P1400](../bugs/P1400.md)) | It asks only for those of keys above its disk's highest. A keeper with none answers at once. |
| Each session made every deposit again | It names 1,024 pads at a time, and sends only what the keeper lacks |
| A run's first turn marked every pad, and loaded every deposit | The standby does both as it loads its ledger |
| A standby compared a whole copy in one turn, and was dropped for silence | It compares each part as it comes |
| A standby that had yet to load its ledger counted as cover | It does not, and allows its partner 250 ms more |
| A takeover loaded 2 s of written pages | Past 128 pages, about 100 ms of them |
| An heir made up to 32,768 keys ready for each stock at once | 1,024, and the rest in steps |
| A moved master took no new token until all its old ones had come | Each former home is asked about that one token. A retry still waits for the fetch. |
| Looks for strays, old masks and sole copies | In steps, or not at all |

## What each gained

Each figure is the longest rekey of three pairs, in ms, with 322,560 waiting keys on tmpfs and 8 cores of a busy host. Each column is one run unless it says otherwise, so only large differences mean anything.

| Event | Before | Deposits, pads and copies | Also packed pages, and looks in steps |
|---|---|---|---|
| Hand-over | 20,679; 12,333; 31,240 in a second run | 301; 191; 1,171 in a second run | 413 |
| Kill | 4,316; 3,578; 3,703 in a second run | 238; 202; 123 in a second run | 364 |
| `evacuate` | Not run | Over 120,000, with packed pages | 141 |
| `evacuate --back` | Not run | Not reached | 104 |

The 1,171 was a standby that loaded the last 2 s of a burst, and a partner with no ledger that took over from it.
Packed pages made each look at a key about ten times dearer, so steps took 5 ms. The 413 was also 150 ms of inheriting ready keys.

With smaller steps for both, and **994,560** waiting keys, in one run:

| Event | Within the site | From it | To it |
|---|---|---|---|
| Hand-over | 295 | 213 | 200 |
| Kill | 90 | 97 | 77 |
| The machine returns | 87 | 46 | 54 |
| The other end restarts, with 660,000 keys | 42 | 1,907 | 1,915 |
| Both machines restart, with 1,650,000 keys and pads | 4,833 | 4,821 | 4,797 |

So a kill meets the 200 ms, and that hand-over, 4 s after a burst of 35,000 keys a second, does not. A restart still reads and loads every record first, at about 3 µs a key.
It would have to load pages on demand, with the index of tokens stored, to serve within 2 s at any size.
Cover came back only 48 s after the return, apparently while the trail of those keys was copied.

## One takeover in Tidewater

The busiest site's successor sends and receives 1,325 packets in its first 10 ms of virtual time, to open 74 sessions. That looked like the cause of the drill's misses, and is not.
In a profile of `drill takeovers` on 12 quiet cores, the half second after a kill used 29 ms more CPU than a steady one, out of 4,550. That is within the noise.

| After a kill, on crowded cores | ms |
|---|---|
| The standby leads, and slaves are served | 45 |
| Sessions, a grant, a booking, a shipment and a bind, so masters are served | 80 |

Each step there is a wait for a core. The same takeover takes 8 ms in virtual time.
At `4f1da12a` that drill missed nothing on tmpfs. On a disk it missed 4,230, and 14,387 under `perf`. Most fell in one spell of each run, in which the generator also lagged by 0.4 and 1.3 s.
Syncs add 1.3 cores, which leaves less than two of the 12 spare.

## What was not built

| Option | Why not |
|---|---|
| Opening sessions only as calls ask | The profile shows nothing to gain |
| Pledging near stocks' ready keys to the heir | It would save the second 35 ms. But each commit about a pledged stock reaches the standby before the active machine's disk, which every call would pay for. They are now [earmarked](earmarked-keys.md) instead. |
| An heir that asks no keeper | Asking costs one round trip, and keeps one rule for every run |
| A keeper's index of deposits by key | The highest serial answers the usual question. Otherwise it passes over 131,072 deposits in an answer. |
| Sending a retry its deeds at once | That is a second way to fetch them, with its own rule for partial batches |
| One fetcher for all four kinds of page | Not attempted |

## A wrong guess

A test expected 400 after a recorder had altered a deed, and began to get the right key. It had passed only because the node wrote that altered deed over its keepers' sound deposits.
