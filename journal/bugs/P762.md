# P762: another pair's keys that are sent again take a guarantee's link key

**Known issue.** Another pair's keys that are sent again take a guarantee's link key.

**Found by** a model doing a bank's daily work.

**What happens.** Alice, at `west`, has a guarantee to Bob, at `east`, and asks at half of its rate. An unrelated pair has 100 kB of uncollected keys between `west` and a third site, `far`.

- That pair is critical, and its slave is moved with `admin move`. Up to a quarter of Alice's calls get `shortage`, for as long as the backlog takes to follow. **Nothing has failed.**
- That pair is *bulk*, and `far` loses its disk. Up to 5% of Alice's calls get `shortage`. Her guarantee needs neither `far` nor its links.

`status` says "survives the loss of any link" meanwhile.

**Trigger.** A move, or one lost disk at another site, with a backlog that is larger than the shared links hold.

**Promise broken.** `docs/planning.md`: "A guaranteed rate outranks every class" (RTE20). Its exceptions are a failed relay, a second lost link and a slow link. S60 and S76 admit only that *lower classes* and *normal pairs* go short.

**Cause.** `crates/site/core/src/stock/restoring.rs:231` ships such keys as `Claim::Essential`: any class after a lost disk, and a critical slave's after a move (lines 286-288). `policy/held.rs:67` hides nothing from that claim, so it spends the key that is held for guarantees, and takes each byte as it comes.

**The same elsewhere (by reading).** A recovery or an evacuation fetches keys in the same way, so a lost site can break the guarantees of the sites that survive.

**Fix to try.** Hide `held[0]` from `Essential` shipments of keys, unless their own stock is guaranteed. Guarantees book at most 70% of a link, so those keys still get through. A session's seed can keep the present claim.

**Runs.** The move 3 of 3, and once by hand. The lost disk 2 of 3, but once with a single refusal, so it is `by-timing`. It needs `far`'s links to be faster than the shared ones. Both controls held.
