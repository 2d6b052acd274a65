# L781: `retire-node` of a stopped site destroys the keys within it, with exit 0 and no `--force`

**Closed.** A node that is retired while silent is judged by the machines that stay. Each reports the deeds that it stores as recorder, keeper or recovery node (`Machine::custody`), and `departures/custody.rs` refuses while one shows a key that only that disk can give out. Silence, or a release that cannot say, refuses too.

**Found by** a model reading the journal against the code.

**Where.** `only_copies.rs:44,231`, at `39c58c8e`.

**Cost.** A stopped node that has had applications needs its neighbours and the other homes to answer. One with a standby or no witnesses that was never recovered cannot be retired without being started, replaced or forced. See [the decision](../decisions/departures-ask-the-nodes.md).

**Test.** `bugs/cases/l781_retiring_a_stopped_site.py`.
