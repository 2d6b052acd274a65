# W2412: a proxy that is killed just as it connects gives its program an orderly close

The promise is a reset. The program takes the stream for a whole one with no bytes.

**Found by** a model [reviewing the proxy](../reviews/proxy.md), by reading. Another has since shown it, at both ends.

**Cause.** `Application::new` (`crates/proxy/src/application.rs`) sets the zero linger just after `accept` or `connect`. The window is microseconds, unless the process is held up in it.

**Fix.** The listener has the zero linger before it listens, and its connections inherit that. A target's socket has it before it connects.

**Cost.** None. An accepted connection takes one system call fewer.

**Test.** `bugs/cases/w2412_proxy_dies_as_it_connects.py`, which failed without the fix. A preloaded library times the SIGKILL.
