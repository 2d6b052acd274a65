# L180: a cancelled collection in Python lost its key

**Found by** a model testing the Python client.

**How it showed.** Of 529 collections that `asyncio.wait_for` cancelled, 16 got a final 400 when they were asked for again.

**Cause.** The call runs on the client's own thread. If its reply had come but Python had not yet taken it, cancelling threw the keys away, and the next request on that connection told the node that they had been read.

**Fix.** The client keeps each cancelled collection, and the next call for the same IDs takes its keys.

**Test.** `test_a_collection_that_is_cancelled_after_its_reply_came_…` in `crates/python/tests/test_client.py`.
