# L15: two copies of one machine put IDs out of order

**Found by** a model testing the calls of applications.

**How it showed.** A machine was paused, and a copy of it issued a key. The original woke and, before it heard any peer, issued a lower ID. After a false `take-over` it could do so for ever to a pair of its own, and called the other's keys unknown.

**Cause.** A lone machine issued on its own word: for 3 s to another node, and always to a pair at its own.

**Fix.** A key leaves a lone machine only after a party that any rival must also reach has answered a question put after the call came.

- For a pair at two nodes that is the destination, where every key is bound. It gives the highest serial that it has bound from the node, in any grade. A source that hears of a rival's takes a new lease and renumbers what it had ready.
- For a pair at one node it is a quorum of witnesses, since a rival needs a lease. A key beyond this run's lease is called unknown only after the same question.
- A run whose witnesses may have lost a rival's lease moves up to the [clock's bound](W11.md).

**What failed.** Asking with a follower too. A rekey could then wait out the destination's takeover and the source's in turn, and seed 1825 of the fault search missed one by 4 ms. A follower's confirmation already rules out a rival, unless it is itself a copy.

**Lost keys.** A key that only the copy which stops had stored was always one between two applications of that node. Its [keepers](L33.md) now have it.

**What is left.**

- Both copies can deliver one key, and the original's reply is not marked as a repeat. That would take the same question in each `dec_keys`, which must work while the master's node is down.
- Order can still break if the destination or the follower has a copy too, or if both copies run on loans and serve one pair in different grades.
- The search keeps its `second-copy` excuse for the first.

**Cost.** A round trip in each `enc_keys` at a lone machine. In `drill steady --head-start 8 --duration 15` on eight cores, with the dev profile, the medians of three runs went from 2.89 to 3.23 cores for the nodes, and from 1.74 to 1.87 ms of wait. No run missed a rekey.
A lone machine refuses at the first call after its destination falls silent, and refuses pairs of its own while it has no quorum of witnesses. With two sites, that is whenever the other is down.

**Test.** `scripted/rivals.rs`, where the unmarked repeat is expected to fail.

## The unmarked repeat: an attempt

**No fix is free.** Cut the original off, and let the slave ask it for a key. It sees the same whether or not a copy has delivered that key. So it must mark, or hold back, every key until it has heard from some party that any copy must have reached.
A restarted node delivers on the word of its source or of any one witness, so only all of those together are such a party. An exact fix therefore marks every key while one of six nodes is down, or stops a restarted node's slaves until it has a quorum.

[L15.patch](L15.patch), against `fa87813f`, takes the cheaper way. A lone machine asks the key's source, or its witnesses for a pair of its own. It marks the key if no answer comes in 100 ms, or if the key is from an earlier session.
That misses only a copy which reaches a witness and not the source. All four cases of the test pass with it. It is left out because two of 401 scripted tests failed:

- With a tenth of the packets lost, a rekey that had waited at its source then waited here, and took over 200 ms. A shorter wait would mark every key on a long or busy path, and a receiver that refuses marked first keys could then never start.
- A flood that waits for each reply was slowed too much to flood, since each `dec_keys` takes at least 2 ms more.

The next try should ask beside the reply's commit, and repeat the question every few round trips. The search, the process tests and the drill were not run with it.
