# The client waits for `Retry-After` after `warming_up`

[The patch](client-retry-after.patch) needs `Refusal::WarmingUp`. With that variant added, the client's 13 tests pass, the new one included.
Without the patch the client retries this refusal like any other, from 10 ms. Apply it with `git apply`, and delete both files.
