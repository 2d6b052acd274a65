# S1013: a void of many long keys never ends

**Found by** a model testing the fixes to gateways.

**Promise.** A void may name 1,024 IDs, and [gets 503](../../docs/gateways.md#what-a-peer-sees) only while a machine is silent or catching up.

**How it showed.** The slave collects 320 keys of 8,192 bits. A void of those and of one waiting key got 503 for all of the 10 s that it was tried. With keys of 256 bits it is answered at once.

**Cause.** A claimed row keeps its entry, so the report on `Change::Void` carries each key's hidden bytes. That passes `MAX_REPLY_BYTES` (`crates/site/gateway/src/lines.rs`), and `end` (`voids.rs`) takes the slave's node for silent.

**The same mistake elsewhere.** Read, not run: the waiting keys' pads are not given up, and the stored duty is repeated for two hours. An asynchronous void gets `failed to void` for the waiting keys too.

**Fix.** The report on a void leaves out the hidden bytes.

**Cost.** None is known: the report is shorter. It was not timed.

**Test.** `bugs/cases/s1013_void_of_many_long_keys.py`.
