# W2412: a proxy that is killed just as it connects gives its program an orderly close

**Known issue.** The promise is a reset. The program takes the stream for a whole one with no bytes.

**Found by** a model [reviewing the proxy](../reviews/proxy.md), by reading. Another has since shown it, at both ends.

**Cause.** `Application::new` (`crates/proxy/src/application.rs`) sets the zero linger just after `accept` or `connect`. The window is microseconds, unless the process is held up in it.

**A fix to try.** Set it on the listener, whose connections inherit it, and on a target's socket before it connects.

**Test.** `bugs/cases/w2412_proxy_dies_as_it_connects.py`. A preloaded library times the SIGKILL.
