# L747: the Python client lost a key when its retry was cancelled as it started

**Found by** a model trying what others' public reports describe. 6 keys in 141,600 such cancellations got a final 400, although no call had returned them. It was the rest of [L180](L180.md).

**Cause.** A cancelled call's keys were handed from slot to slot, and a retry that was cancelled while it ran put them in one that nobody held.

**Fix.** Keys enter one table as their collection ends, and leave it only when a call returns them. It goes by key, so a retry may ask in any order or for a part. A call that is interrupted while Python builds its result puts them back, which also mends [L915](L915.md).

**Cost.** A copy of each key while its call lasts.

**Test.** `test_a_key_is_kept_until_a_call_returns_it` in `crates/python/tests/test_client.py`.
