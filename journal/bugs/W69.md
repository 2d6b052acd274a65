# W69: after `remove-standby` and a lost disk, a master's retry got other keys

**Found by** a model testing the fix of [L66](L66.md).

**Cause.** A call that a standby covers leaves no [memo](W5.md), and nothing sent one when that standby had gone.

**Fix.** A second after a machine starts or becomes alone, it goes through its calls, and sends a memo for each key that has none and that no slave has been sent. It comes back for those whose destination is silent.
That covers a standby that has died, and tokens from before the upgrade, too.

**Cost.** A record at each end for each such key, at 10,000 a second. A disk that is lost sooner than that still takes the token with it.

**Test.** `a_token_that_the_standby_had_…` in `scripted/standbys/exposed.rs`.
