# P3603: on a full host, callers that dial for each call are all served late

**Found by** `bench handshakes`, which served 0.42 of what 0.5.0 did. Both served a small part of what the cores allow.

**Cause.** A node refuses by its wait for a core from 21 ms on, which suits a kept connection. A rekey with two handshakes waits for a core many times as often. So on a full host nodes admitted most calls, each of which cost a second handshake, and nearly all ended late.
Release 0.5.0 had the same fault, and served a little more. The likely reason is that it left a tenth of its calls in silence for a second, which kept their pairs from asking, where the [later door](S2415.md) answers them. Bringing back its pacing did not mend it. One build's runs differed fivefold, so the builds between could not be bisected.

**Fix.** Once eight masters have each dialled anew in two seconds running, and a caller has waited 50 ms at the door in the last 5 s, such a call counts its node's wait for a core twelve times. [The design](../decisions/meeting-an-overload.md#callers-that-dial-for-each-call) has the other factors that were tried.

**Cost.** Those callers' normal calls are refused from a wait for a core of 1.75 ms. Only a node on one thread measures that wait.

**Test.** `a_queue_for_the_cores_that_kept_connections_can_bear_sheds_callers_that_dial_each_time` in `crates/site/node/src/key_service/shedding.rs`, which was seen to fail with the old count. It does not show that a node applies the count, or what that gains. See also the one in `diallers.rs`.
