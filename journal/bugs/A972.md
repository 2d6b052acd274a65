# A972: a revocation while the gateway's disk is lost voids nothing

**Closed.** Every book keeps a revoked name's keys until a gateway says that the peer has acknowledged their void. It asks each machine where either name has lived, and a gateway that lacks those IDs takes them on.

**Found by** a model testing the fixes to gateways.

**How it showed.** Alice gets a key for Zoe, abroad. The gateway loses its disk, and Alice is revoked before it returns. `sync` exits with 0, and Zoe still collects the key.

**Cause.** Only a gateway's own book led to [voids](A662.md). An empty one copies the books of the pairs in the directory, and a revoked name has no pair. A disk that was lost while a void was owed had the same effect.

**Cost.** Until the peer has acknowledged, each holder asks again every 1 to 8 s.

**Test.** `bugs/cases/a972_revocation_while_a_gateway_has_no_disk.py`.
