# L80: after a lost disk, a waiting call got a single-path key for a SKIP slave

**Found by** a model testing the clients and connectors. It is another case of [L50](L50.md).

**How it showed.** Bob has long used SKIP, and there is one path, so Alice is refused. Her node starts on an empty disk, and its link comes up while a call of hers waits. She gets a single-path key, and Bob a final 401 for it.
That was so at 5 of 10 such starts, and at none of 10 with the disk kept.

**Cause.** The name was looked up once, as the call arrived. The node hears Bob's name as the link's session opens, which is before any key can come, but after that.
A slave's call had the same mistake: see [K24](K24.md).

**Fix.** Each call looks the name up whenever it is considered. An order that waits for keys or memos is put back if its slave has turned out to use SKIP.

**Cost.** Such a call starts again once, within its 200 ms.

**Test.** `it_is_spared_by_a_call_that_came_before_the_news` in `scripted/delivery/blind.rs`.
