# S72: a late memo to a silent node had a retry refused

**Found by** a model testing the fix of [W69](W69.md), which caused it. The slave's node and the standby fell silent together, and a retry got `overloaded` until that node was back.

**Cause.** A retry waited for any memo of its keys that was under way. That is meant for keys whose [cover was lost](L73.md) before any reply had carried them. The late memos of acknowledged keys came under it too.

**Open.** A fix was tried. With it the script no longer showed the bug and the scripted tests passed, but the fault search did not finish in time.

**Fix to try.** Let only a call in `Retries::unseen` wait for its memos.

**Test.** [s72_late_memo_holds_up_a_retry.py](../bugs/cases/s72_late_memo_holds_up_a_retry.py), expected to fail.
