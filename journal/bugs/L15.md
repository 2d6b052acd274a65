# L15: two copies of one machine put IDs out of order

**Known issue.** While two copies of a machine both run and each is cut off from the other's peers, IDs can fall and a repeat can lack its mark.

**Found by** a model testing the calls of applications.

**How it showed.** A machine was paused, and a copy of it issued a key. The original woke and, before it heard any peer, issued a lower ID. After a false `take-over` it could do so for ever to a pair of its own, and called the other's keys unknown.

**Cause.** A lone machine issued on its own word: for 3 s to another node, and always to a pair at its own.

**Fix.** A key leaves a lone machine only after a party that any rival must also reach has answered a question put after the call came.

- For a pair at two nodes that is the destination, where every key is bound. It gives the highest serial that it has bound from the node, in any grade. A source that hears of a rival's takes a new lease and renumbers what it had ready.
- For a pair at one node it is a quorum of witnesses, since a rival needs a lease. A key beyond this run's lease is called unknown only after the same question.
- A run whose witnesses may have lost a rival's lease moves up to the [clock's bound](W11.md).

**What failed.** Asking with a follower too. A rekey could then wait out the destination's takeover and the source's in turn, and seed 1825 of the fault search missed one by 4 ms. A follower's confirmation already rules out a rival, unless it is itself a copy.

**Lost keys.** A key that only the copy which stops had stored was always one between two applications of that node. Its [keepers](L33.md) now have it.

**Open.**

- Order can still break if the destination or the follower has a copy too.
  Two first machines that wake to find only each other see just what they would if their partners had never served. Only a quorum of witnesses could tell them, so a fix would refuse every pair of two lone nodes that lack one.
- A repeat goes unmarked if the copy delivered it without ever reaching the key's source, or a quorum of witnesses for a pair of its own. See below.

**Cost.** A round trip in each `enc_keys` at a lone machine. In `drill steady --head-start 8 --duration 15` on eight cores, with the dev profile, the medians of three runs went from 2.89 to 3.23 cores for the nodes, and from 1.74 to 1.87 ms of wait. No run missed a rekey.
A lone machine refuses at the first call after its destination falls silent, and refuses pairs of its own while it has no quorum of witnesses. With two sites, that is whenever the other is down.

**Tests.** `scripted/rivals.rs`, in which `ids_rise_although_…` and `a_repeat_is_marked_although_…` are expected to fail. None shows a follower's copy.

## The unmarked repeat

**How it showed.** A copy delivered a key, and the original delivered it again with no mark.

**Fix.** While a reply to a slave is being committed, a lone machine asks the key's source, or its witnesses for a pair of its own. A source has one session at a time, so its answer shows that no copy has reached it since that session opened.
The reply is marked if no answer comes in 100 ms, or if the key is from an earlier session. Once a source has been silent for that long, replies do not wait for it. The search no longer excuses an unmarked repeat.

**No fix is both exact and free.** Cut the original off, and let the slave ask it for a key. It sees the same whether or not a copy has delivered that key. So it must mark every key until it has heard from some party that any copy must have reached.
A restarted node delivers on the word of its source or of any one witness, so only all of those together are such a party. An exact fix therefore marks every key while one of six nodes is down, or stops a restarted node's slaves until it has a quorum.

**What failed.** Asking before the commit added 2 ms to each call. Asking again every 40 ms made a rekey late when a tenth of the packets were lost, since it waited at both ends. Both now ask every 20 ms.

**Cost.** Two more messages for each `dec_keys` at a lone machine, which takes the longer of a sync and a round trip. Keys are marked while their master's node is out of reach or over 100 ms away, and so are those that wait through its restart or takeover.
