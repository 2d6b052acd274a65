# L747: the Python client loses a key when its retry is cancelled as it starts

**Known issue.** The Python client loses a key when its retry is cancelled as it starts.

**Found by** a model trying what others' public reports describe.

**What happens.** A collection is cancelled, and so is a retry. The next call for that ID, on the same client, gets a final 400, although no call returned the key. The master has it.

**Trigger.** The first collection ends just before its cancellation, so its keys wait in `Abandoned`. A retry is then cancelled within about a microsecond of its start on the client's thread, as under a timeout that has already run out. It is rare: 6 keys in 141,600 such cancellations.

**Promise.** CLI6, CLI10 and CLI18: "After a failure or a cancellation, ask this client again for the same ID". So B1 too. It is a remainder of L180's fix.

**Cause (read).** crates/python/src/lib.rs:64-70, 92 and 170. `abort` does not stop a task that is being polled. `cancel` adds the retry's own empty slot, and then the retry's `take` removes every entry for those IDs, that one too. It puts the keys in a slot that nobody holds. The token was spent by the first call.

**Fix to try.** Remove an entry only when Python takes its result: have `take` clone, and `Call::result` remove. Or keep the token until `result`, and drop `Abandoned`.

**Runs.** 3 of 3, at keys 4, 100 and 10, and once by hand with `asyncio.timeout(0)`. The control, with one cancellation for each key, holds for 50 s. It is marked `by-timing`.
