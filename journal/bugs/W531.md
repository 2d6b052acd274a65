# W531: an ID falls across a gateway, beside a second copy

**Closed.** Each mark names its run. A machine believes one only from the run that it is in session with, and only for keys that are younger than that session.

**Found by** a model in the last check of release 0.3.0, once.

**Cause.** A machine gives out a [ready key](../decisions/gateway.md#options) only if neither it nor its partner has given a higher ID. It asks the partner at that one's address, where the original answers for the time in which the copy served.

**Cost.** While a copy is in session and the original answers at its address, no ready key is given out. So a slow peer's pair is served only under tokens. The same holds while the two machines run different releases.

**Test.** `bugs/cases/w531_ready_key_and_a_second_copy.py`.
