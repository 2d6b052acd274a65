# L67: a fall of `key_lifetime_s` and one empty disk shortened a waiting key's life

**Found by** a model testing the fix of [L61](L61.md).

**How it showed.** A key was issued under 3,600 s, and the setting fell to 5 s. Either node restarted with an empty disk and got the key back. The slave got 400 after 630 s.

**Cause.** Each node kept the longest lifetime only on its own disk.

**Fix.** Each tells the other as a session opens, and a key that is sent again gets at least that.

**Cost.** A few bytes in each new session. The stock's other waiting keys get that lifetime too.

**Test.** `crashes::a_waiting_key_keeps_its_lifetime_through_a_fall_of_the_setting_and_an_empty_disk`.
