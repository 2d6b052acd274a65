# W68: a machine with a map from before its standby served on borrowed serial numbers

**Found by** the fault search, once its restores brought old maps back.

**How it showed.** Such a machine could not reach its witnesses. A destination told it that it had a partner, and lent it serial numbers all the same. It issued keys with no vote, on a disk that its standby was to overwrite.

**Cause.** The fix of [L49](L49.md) took only the witnesses' word, and counted on their lease to stop it. A loan needs no lease.

**Fix.** On any peer's word that it has a partner, a machine that knows of none gives no keys until it has a lease.

**Cost.** One peer whose map is old, or that lies, can stop a machine that has restarted out of reach of its witnesses.

**Test.** `nor_does_it_issue_on_borrowed_serial_numbers_while_its_witnesses_are_silent` in `crates/lab/sim/tests/scripted/one_voice.rs`.
