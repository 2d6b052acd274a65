# W2892: after a forced takeover, `report` can count too few keys, and state no doubt

**Known issue.** No key is affected. [W2270](W2270.md) has the errors that it does state.

**Found by** a model trying the dashboard in a browser. It had 5,667 keys issued and 5,682 collected, with `in_doubt` at 0.

**How it shows.** Kill a standby under load, and then its partner. Start the standby, run `take-over --all`, and start the partner. In one of two runs the report had 335 of 381 keys. If the partner is stopped in order instead, the count is right.

**Cause.** Not traced. Probably a killed machine works out its last counts from its own disk, which the forced takeover has overwritten.

**Test.** `bugs/cases/w2892_report_after_a_forced_takeover.py`.
