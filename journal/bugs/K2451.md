# K2451: a key that its slave has read and closed on stays on both disks, and he can fetch it again

**Known issue.** `curl`'s keys stay for a minute of newer ones, and its last for its lifetime. Apache HttpClient closes late, so all of its keys stay, up to the master's limit. A repeat is marked.

**Found by** a model listing what release 0.5.0 left open, as the cost of [L1490](L1490.md)'s fix.

**Why it stays.** Libraries and proxies close in order with a reply unread, so a close does not show that the slave has the key. Erasing it then lost keys. A slave that sends another request on the connection has his key erased at once.

**Test.** `a_slaves_last_key_would_be_erased_once_he_has_read_it_and_closed`, in `crates/lab/sim/tests/scripted/delivery/closes.rs`.
