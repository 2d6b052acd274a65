# P2823: a `retire-node` that is refused stops other sites' pairs for seconds, if many keys wait there

**Found by** a model testing backlogs.

**Promise:** SVC1, DSK38, and exit code 2: "nothing changed".

**Takes:** plain use, with a backlog.

**Steps.** 500,000 keys with tokens wait between west and east, which has a standby. `retire-node north` is refused, since north keeps a pad.

**Expected:** no rekey is missed. **Got:** while the command runs, east's machines take over from each other, and pairs that have nothing to do with north get `overloaded` or `catching_up`. In the script a pair within east got no key for 11.7 s, and one from west for 8.4 s. In another run, west's locked memory went from 242 to 675 MB, and stayed.

It showed for 6 of 6 commands, on two or three cores, with longest gaps from 0.8 s to over 10 s. With no backlog they were 0.1 s. With a million keys, `replace` and `remove-standby` gave waits of 1.4 and 1.8 s, while `status`, `doctor`, `report` and `audit verify` cost no rekey.

**Cause** (read, not profiled). `Event::Holdings` (`node/src/engine/mod.rs`) runs `Ledger::holdings` and `Machine::custody` in one turn. They unpack every key, and decode every recorded deed. The partner takes that for a stall, as in S1820. `check_nothing_is_only_here` (`departures/only_copies.rs`) repeats the question for 10 s, so each successor stalls too.

**Fix.** Each stock's counts are kept as its keys change, so most answers look at no key. Wraps and deeds are counted in steps of about a millisecond, with three times as long between them. The count misses nothing that was there throughout, and starts again if the machine's role changes. The repeated question asks for no deeds.

**Cost.** A count of deeds takes four times as long, so the operator waits up to two minutes for it, after one short call that shows the machine to be answering.

**Tests.** `a_backlog_is_counted_in_short_steps_and_whole_although_the_node_serves_between_them` in `crates/lab/sim/tests/scripted/backlogs.rs`. It replaces the script.
