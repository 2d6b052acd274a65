# P762: another pair's keys that are sent again take a guarantee's link key

**Found by** a model doing a bank's daily work.

**What happens.** Alice, at `west`, has a guarantee to Bob, at `east`, and asks at half of its rate. An unrelated pair has 100 kB of uncollected keys between `west` and a third site, `far`.

- That pair is critical, and its slave is moved with `admin move`. Up to a quarter of Alice's calls get `shortage`, for as long as the backlog takes to follow. **Nothing has failed.**
- That pair is *bulk*, and `far` loses its disk. Up to 5% of Alice's calls get `shortage`. Her guarantee needs neither `far` nor its links.

`status` says "survives the loss of any link" meanwhile.

**Trigger.** A move, or one lost disk at another site, with a backlog that is larger than the shared links hold.

**Promise broken.** `docs/planning.md`: "A guaranteed rate outranks every class" (RTE20). Its exceptions are a failed relay, a second lost link and a slow link. S60 and S76 admit only that *lower classes* and *normal pairs* go short.

**Cause.** `crates/site/core/src/stock/restoring.rs:231` ships such keys as `Claim::Essential`: any class after a lost disk, and a critical slave's after a move (lines 286-288). `policy/held.rs:67` hides nothing from that claim, so it spends the key that is held for guarantees, and takes each byte as it comes.

**The same elsewhere (by reading).** A recovery or an evacuation fetches keys in the same way, so a lost site can break the guarantees of the sites that survive.

**Fix.** In a network with guarantees, keys that are sent again go as critical traffic with no rate of their own. They still outrank the classes, but leave what links hold for guarantees. A guaranteed stock's own keys keep the old claim.

**Cost.** Such a backlog follows more slowly over booked links.

**Tests.** `a_critical_slaves_backlog_follows_it_…` in `crates/lab/sim/tests/scripted/guarantees.rs`, and `bugs/cases/p762_resent_keys_outrank_a_guarantee.py`.
