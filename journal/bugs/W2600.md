# W2600: a void of all is answered `voided` while all but the latest 1,024 keys can still be collected

**Known issue.** No fix has landed.

**Found by** a model testing gateways and devices.

**Promise.** GW28 and GW17: a void of all covers the keys that were waiting, and gets 503 or `keybraid_void_goes_on` while it goes on.

**Takes** plain use for a window of about a second. One ordinary fault keeps it open.

**Steps.** The mock peer relays 4,096 keys for Alice, and then voids all. It gets 200, `voided`, with no message. Alice asks for the oldest key at once. In a second run, the gateway is killed just after its answer, and she asks 10 s later.

**Expected.** She gets no key.

**Got.** 200 with the key, both times. The peer cannot tell, since only the latest 1,024 are acknowledged. With 9,216 keys and no fault, she collected old ones for 0.7 s.

**How often.** 4 of 4 each. The controls, with 1,024 keys, held. The chores' tick could by chance hide it.

**Cause (read; the window fits).** `accept_void` (`crates/site/gateway/src/voids.rs`) only stores `Duty::EndUpTo`, and `void` ends just the latest 1,024 before `on_void` answers. The rest wait for `do_chores`, which looks once a second and is not woken. That duty is on the gateway's disk alone.

**Fix.** Run `end_up_to` before answering, and give 503 or `keybraid_void_goes_on` if that does not finish in time. Better, send each holder the highest pad in one errand.

**Test.** `bugs/cases/w2600_void_of_all_is_answered_early.py`.
