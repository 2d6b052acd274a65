# L49: a machine with files from before `add-standby` overwrote its standby

**Found by** a model testing the core.

**How it showed.** The first machine died, and the standby acknowledged a key alone. The first came back with a bundle from before it had a standby. It became active with no vote, evicted the standby and overwrote it. The slave got 400.

**Cause.** A machine took its own map's word that it has no partner. When peers called it replaced, it started again at once under a higher number. When the edition came, it kept the stance of a machine that has won.

**Fix.** Until such a process has had a lease, it tells each witness that it knows of no partner, ahead of every message. One whose map says otherwise calls it replaced, and half of them keep it stopped until either side has a later edition.
If it hears of a partner first, it steps down and needs the vote. Its disk's number does not rise meanwhile, so it cannot come to outrank the standby's.

**What failed.** Stopping it was not enough: the witnesses' first answers had already raised its disk's number above the standby's.

**Cost.** One small message with each to a witness, until the first lease. A machine that is given a standby while it has yet to get a lease waits for that standby. One that restarts with its standby removed waits until half of its witnesses have that edition.

**Test.** `one_voice::a_machine_with_a_map_from_before_its_standby_does_not_overwrite_that_one`.
