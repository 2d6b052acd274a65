# W2600: a void of all is answered `voided` while all but the latest 1,024 keys can still be collected

**Found by** a model testing gateways and devices.

**Promise.** GW28 and GW17: a void of all covers the keys that were waiting, and gets 503 or `keybraid_void_goes_on` while it goes on.

**Takes** plain use for a window of about a second. One ordinary fault keeps it open.

**Steps.** The mock peer relays 4,096 keys for Alice, and then voids all. It gets 200, `voided`, with no message. Alice asks for the oldest key at once. In a second run, the gateway is killed just after its answer, and she asks 10 s later.

**Expected.** She gets no key.

**Got.** 200 with the key, both times. The peer cannot tell, since only the latest 1,024 are acknowledged. With 9,216 keys and no fault, she collected old ones for 0.7 s.

**How often.** 4 of 4 each. The controls, with 1,024 keys, held. The chores' tick could by chance hide it.

**Cause (read; the window fits).** `accept_void` (`crates/site/gateway/src/voids.rs`) only stores `Duty::EndUpTo`, and `void` ends just the latest 1,024 before `on_void` answers. The rest wait for `do_chores`, which looks once a second and is not woken. That duty is on the gateway's disk alone.

**Fix.** `Gateway::void` ends every key up to the highest pad before it answers. If that takes too long, or a holder is silent, the peer gets 503 or `keybraid_void_goes_on`.

**The same mistake elsewhere.** A void of all listed its keys from the gateway's book alone. After a first try had ended them there while the slave's node was silent, the repeat found none and was answered `voided`. Every holder is now asked for the list, and the answer is final only if all have given it.

**Cost.** The answer takes longer by about a tenth of a second for each 1,024 keys. A silent holder adds 0.4 s.

**Test.** `a_void_of_all_is_answered_only_once_the_oldest_key_has_ended` and `a_void_of_all_that_is_repeated_ends_what_a_silent_machine_has_kept`, in `crates/site/gateway/src/search/stories.rs`.
