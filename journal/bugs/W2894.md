# W2894: after each takeover, more keys count as uncollected although every key was collected

**Known issue.** `status`, the dashboard and `keybraid_uncollected_keys` show them.

**Found by** a model trying the dashboard in a browser. Three takeovers left 27, 41 and then 70.

**Cause,** by reading. A new run cannot tell which of its partner's ready keys were issued, so it keeps them for a lifetime. `Ledger::uncollected` counts them with those that are known to wait.

**A fix to try.** Count them apart. `retire-node` reads the same figure, and must go on waiting for both.

**Test.** `takeovers_would_leave_no_key_counted_as_uncollected`, in `crates/lab/sim/tests/scripted/counts.rs`.
