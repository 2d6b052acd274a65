# A51: every contact sends a starting node the whole edition, twice, so A45 needs no very slow line

**Found by** a model testing the fix of [A45](A45.md), whose open case this makes easier to reach. **Not attempted.**

**How it shows.** One node misses `revoke` and starts, with a CRL of 50,000 entries (3.8 MB). One copy crosses in a minute at 0.5 Mbit/s. With one line for all that reaches it, shaped by `tc`:

| Contacts | Line | One copy takes | Bob gets keys |
|---|---|---|---|
| Two | 8 Mbit/s | 4 s | Never, but all are refused for 32 s, and 32 MB cross |
| Two | 1.5 Mbit/s | 20 s | From 62 s to 78 s |
| Two, with standbys | 3 Mbit/s | 10 s | From 60 s to 102 s |

The rate that it needs grows with the number of contacts, which is larger in most networks.

**Cause.** The node calls every contact, and each calls it back. Every such exchange sends the whole edition, and then the files, without asking whether they are already on their way.
The copies share the line, so none is whole until nearly all are.

**Fix to try.** After the opening, let the taker name the IDs that it wants, and ask one machine at a time for each, and another only if that stalls. The same for files.

**Test.** None of its own. A45's shows what follows.
