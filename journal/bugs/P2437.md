# P2437: a stream of revocations that went ahead cost every machine 11 ms for each

**Found by** a model, in [a run of 1,000 nodes](../measurements/continent.md#again-before-050), where 15% to 25% of rekeys were missed meanwhile.

**Cause.** A revocation that has waited 0.4 s goes ahead as an edition, and the command looked for such ten times a second. So in a stream nearly each had its own. An edition costs a machine about 10 ms, most of it in comparing with each contact: a handshake, signatures and many wakings. No one part is over a sixth.

**Fix.** All revocations that may go ahead go with the first that is due. So a stream makes two editions a second at most, and none waits longer than before.

Thirty machines of that network ran on one host, while ten revocations a second were held up for 8 s. These are three alternate runs.

| | Editions | A machine's CPU, in ms a second: median | Most |
|---|---|---|---|
| Before | 44 | 21; 16; 21 | 64; 68; 63 |
| After | 10 | 13; 14; 10 | 24; 28; 28 |

The run of 1,000 nodes was not repeated.

**What did not help.** Comparing over the open connection, with no handshake, took the median from 9.5 ms to 8.5.

**Cost.** A revocation may go ahead that the next delta would have carried. One edition costs what it did, against 7 ms for a delta.

**Test.** `a_stream_of_revocations_goes_ahead_in_few_editions_and_none_waits_longer_for_that`, in `crates/keybraid/src/commands/admin/batch/waiting.rs`.
