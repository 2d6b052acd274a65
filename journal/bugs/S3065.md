# S3065: callers that have ended keep their seats at the called proxy, which can then refuse every connection for good

**Found by** a model testing the fixes of the clients, the proxy and pods.

**Promise.** PXY10: connections are reset when open files run short, and the log says how many fit.

**Takes.** Many proxies that call under one identity within 30 s, as replicas or a crash loop do, and a low hard limit on files. One peer can hold up to 124 seats so. The package's limit hides it.

**Steps.** The called proxy has 256 files, and logs room for 52 connections. Thirty callers start, and all but the first end. After 40 s, open ten connections through the first.

- Expected: all are carried.
- Got: none, in 2 of 2, with "the limit on open files leaves this pair only 52 connections". By reading, that lasts until a new caller starts.

**Control.** With two callers it holds.

**0.5.0** holds. It is new in 36f4af28.

**Cause, read.** Each session past a peer's second takes two seats (`Peer::inbox` in `crates/proxy/src/inbound.rs`). Silent sessions are dropped only when a new one begins.

**Fix.** Every 2 s the called proxy drops the silent sessions that hold seats.

**Test.** `bugs/cases/s3065_dead_sessions_keep_their_seats.py`.
