# P738: over a line of 10 Mbit/s, `audit query` gets nothing from ten healthy nodes

**Found by** a model testing storage.

**What happens.** Ten sites have about 6,000 entries each. Over an operator's line of 10 Mbit/s, `audit query --since 1h` prints 0 of 61,440 entries, says `no answer` of all ten nodes, and exits with 1.
By arithmetic, Tidewater's 48 sites need over 100 Mbit/s for a query with no filter, and twice that with standbys. `--node` should avoid it.

**Trigger.** Plain use, with no fault.

**Promise broken.** `docs/storage.md#query`: a query finds keys by time, and exits with 1 "if a node does not answer" (TRL9, TRL10). `docs/production.md` asks for lines of 10 Mbit/s.

**Cause.** The first pages of up to 256 machines are fetched at once (`crates/keybraid/src/commands/audit/query.rs`, `MACHINES_AT_ONCE`). Each has over 1 MB, and must arrive whole within `CALL_LIMIT`, 5 s (`operator/cluster/src/operator.rs:28,216`). They share the line, so all run out together.

**The same elsewhere (not tried).** `report` also asks many machines at once, under the same limit.

**Runs.** 2 of 2. The control, at 1,000 Mbit/s, held.

**Fix.** A machine whose first page fails is asked for an empty one. If it answers, it is asked again alone.

**Test.** The script.

**Cost.** The first round still wastes 5 s on a narrow line, and a silent machine is waited for twice. `report` was not tried.
