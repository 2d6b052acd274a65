# The Java client

**Problem.** A Java slave that timed out after 2 ms with the JDK's `HttpClient` lost 19 of 100 keys, and its own failover took 101 lines that covered four of the manual's six rules.

| Option | Why not |
|---|---|
| The Rust client through JNI | A bank must then approve and ship a native library for each platform, and cannot use its `KeyStore` |
| The JDK's `HttpClient` | It decides when a connection is reused and how it ends, and the node learns from just that whether a reply was read. In Java 17 it cannot be closed. |
| **HTTP/1.1 on `SSLSocket`, with Gson** | Chosen. A node's replies always state their length, so the parser is short, and it is fuzzed. |

Its rules are written twice, in Rust and in Java, so one suite drives all three clients through the same cases on real nodes.
It leaves out two refinements of the Rust one: it tries a host's addresses in turn, for 3 s each, and it asks the other machine after 50 ms for every call, where Rust repeats a collection after 20.

What the tests showed:

- `examples/java.sh` had 2,274 timeouts in 910 rekeys, through two takeovers, and lost no key.
- The JDK's Ed25519 verifies no signature of an empty message, so matching a key to its certificate failed until it signed something.
- A guess that a retry after a lost reply is marked as a possible repeat was wrong. Under the same token it is exact, and the suite now requires that.
