# L2405: the test that a relayed key outlives a move and its gateway's disk failed once

**Not reproduced.**

**Found by** a model [steadying CI](../decisions/steady-ci.md), on a loaded machine. The output was lost, so it may have been a timeout and no loss.

**Tried.** `a_relayed_key_outlives_a_move_and_then_the_gateways_disk` passed 630 times after that. It has now passed 20 more, on three shared cores of a host with a load of about 270.
