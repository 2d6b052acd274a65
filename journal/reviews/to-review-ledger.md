# A check that changed with wrapped keys

It has had no independent check.

| Check | Change |
|---|---|
| The deed that the search watches | It follows the deed to a later recorder. In seed 20010131 every disk went back to before the key, and the first recorder's rightful erasure had kept that from counting. |
