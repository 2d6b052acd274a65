# L1482: behind nginx, a slave that closes with its reply unread loses the key

**Found by** a model testing clients behind balancers.

**How it showed.** The retry got 400. Behind nginx 1.22's `stream`, 8 keys of 10 were lost so, and 11 of 289 calls that Go, Node and Java cancelled after about 1 ms.

**Cause.** nginx takes the whole reply, and closes toward the node in order however its client went. Within 50 ms of the request, that finished the key.

**Fix and tests.** Those of [L1490](L1490.md). Asking for a balancer that resets, or trusting no close only behind a known one, would have left the libraries.
