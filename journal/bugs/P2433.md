# P2433: clients stay with the standby, and ask an heir too late

**Known issue.** No fix has landed.

**Found by** a model testing failover.

**Promise.** DSK27, DSK34 and the 200 ms. **Takes** a hand-over, or a pause after a slow answer.

**Steps.**

1. Hand over under load. Expected: clients turn to the active machine. Got: 3 s later, 772 to 800 of about 800 calls still ask the standby.
2. Stall the site for 130 ms, and pause its active machine a second later. Expected: no miss. Got: 14 to 61 missed rekeys, which took up to 297 to 507 ms.

**How often.** Each in 3 of 3 runs. The controls held.

**Cause, traced.** It is `Site::ask_best` in `crates/site/etsi/src/client/site.rs`. Nothing says that a reply was passed on. And a client that has had a slow answer waits four times as long, or 200 ms if it is in debt. At a busy site most clients are so all the time, which makes this a root of P2430 too. In one trace, a ready heir had received 5 of about 850 stuck calls.

**Fix.** Mark passed-on replies (`7-leave-the-standby.patch`). Send a second try at 50 and 100 ms, on condition that the asked machine's partner is silent (`1-conditional-second-try.patch`). With them both functions held, and the longest rekey took 154 ms. The rules for other clients in `docs/standbys.md` have the same flaw, and the Java client was not looked at.

**Test.** `bugs/cases/p2433_clients_are_slow_to_change_machines.py`.
