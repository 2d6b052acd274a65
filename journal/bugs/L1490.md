# L1490: a Java slave that times out and asks again gets 400

**Found by** a model trying stock clients against release 0.4.0.

**How it showed.** With 2 ms timeouts and no token, Java 17's `HttpClient` lost 13 keys of 100, and `HttpsURLConnection` 4. Once, the second also lost 2 of 100 with 200 ms timeouts at a paused node.

**Cause.** An orderly close within 50 ms of the request finished the key. Java empties its socket as it closes, so a reply that it drops draws no reset.

The 200 ms case is the same rule, with a wrong time for the request. The node takes that from the kernel's time for the last data. Java closes with two alerts, `user_canceled` and then `close_notify`, and rustls ignores the first.
A node that wakes between the two takes the first for the request, replies, and sees a prompt close. `strace` showed that order. With each of Java's writes delayed by 8 ms, release 0.4.0 lost 26 keys of 40, and the fix none.

**Fix.** No close finishes a key: see [the decision](../decisions/lost-replies.md#a-close-is-no-evidence). A close that is so mistimed counts as prompt, so its key waits for a minute of newer ones.

At first the quota of read keys took the oldest, whatever was known of it. Seed 3299834884335 so lost a dropped reply after 8 s, to newer keys that had been seen to be read. Keys that were only closed on now have a quota of their own.

**Cost.** A second `curl` gets a marked repeat, and not 400. A slave that closes after each call leaves a minute of keys on both disks, and its last for its lifetime.

**Tests.** `crates/lab/sim/tests/scripted/delivery/closes.rs`, and `a_reply_that_is_taken_and_closed_on_at_once_…` on real processes. The search's slaves now close too, with replies read and unread.
