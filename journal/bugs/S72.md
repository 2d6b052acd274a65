# S72: a late memo to a silent node had a retry refused

**Found by** a model testing the fix of [W69](W69.md), which caused it. The slave's node and the standby fell silent together, and a retry got `overloaded` until that node was back.

**Cause.** A retry waited for any memo of its keys that was under way. That is meant for keys whose [cover was lost](L73.md) before any reply had carried them. The late memos of acknowledged keys came under it too.

**Fix.** Only a call whose keys nobody has seen waits for its memos.

**Test.** `a_silent_destination_holds_up_no_retry` in `scripted/standbys/sent.rs`.
