# S3620: a site that needs new keys while its standby is stalled cannot lose its other machine

**Known issue.** If a call needs a key that was not ready while the standby has been silent for over 48 ms, and the active machine then fails before the standby is back, the site stops until that machine returns or an operator runs `take-over`.

**Found by** a model fixing [S2418](S2418.md), of which it is the remainder.

**Promise.** DSK27. **Takes** one fault on a host that stalls, and a new pair, a burst or a scarce link. A stock keeps 1.5 s of its demand ready, but only once its links hold 5 s of key.

**How often.** The scripts of S2417 and S2418 stall a network that is under 5 s old, and so still showed it in 6 of 21 runs. With 6 s more before the stall they held in 12 of 12.

**Cause.** The new key's bytes are on the active machine alone, so that gives up its heir before it issues the key. It does so too at a pair's destination, at a keeper that is sent a deposit, and for any bind from a source over 25 ms away.

Seed 14293748761208 shows it at a destination. That is sent a bind 30 ms into the stall, and gives up its heir 0.66 s later, on a message in that stock. Its active machine is then cut off, and the site serves nobody until the cut heals.

**What would mend it.** Refusing such calls for the second, which costs rekeys at each silent death of a standby. Or having the heir get those keys back from their other node, which [loses them](../decisions/stalls-and-silence.md#the-heir) if both ends do so at once. Sources that are far, and deposits, need no such choice and are only unbuilt.

**Test.** `a_cut_that_reaches_the_partner_first_would_not_stop_a_site_that_needs_new_keys` in `crates/lab/sim/tests/scripted/standbys/stalls.rs`, expected to fail.
