# What views refuse that release 0.2.0 served

Each argument gives two histories with the same inputs at the machine that is asked, and one bad machine at most. A second model's [verdicts](#the-independent-check) are at the end.

| Case | State |
|---|---|
| 1a. A node that restarts among a minority of its witnesses delivers no keys either | Agreed beforehand |
| 1b. So does a site there whose leader is stopped | The same, argued below |
| 1c. So does one whose standby restarts ([S90](../bugs/S90.md)) | **Open.** Part is impossible, and part is not built. |
| 2. `take-over` needs a quorum | It relays and reports again. Keys are argued below. |
| 3. A machine that a false `take-over` replaced needs another to come back | Argued below |
| 4. No takeover while most witnesses' disks hang | Issuing is argued below. Marked delivery is possible, and not built. |
| 5. A lone node loses its quorum with its witnesses' first machines | Won back where three near nodes have no standby. Elsewhere it takes three arbiters, as for a site with a standby. |
| 6. One witness can depose a leader | Won back |
| 7. A move waits for most of its old node's witnesses | The price of [W111](../bugs/W111.md), argued there |

## 1b and 2: a new leader with no quorum

A run leads from a disk, and hears neither its partner nor a quorum. In the first history that disk is the last one written. In the second, the machine led the majority from it, issued higher IDs, and was restored.
The operator's word is true in both, since the partner has stopped. An ID that it issues goes back in the second, and a key that it denies may be one that it acknowledged there.

A follower that is handed the node from memory is not restored, so it could go on safely for as long as it lived. But then the last view names a leader that has gone and a follower that has led outside any view.
If that machine is later restored, no record anywhere shows that its IDs were issued, but for the destinations'. That is the case of a restart in a minority, put off. So a handover there is refused, and a leader that must stop leaves its site waiting.

## 1c: a standby restarts

The leader hears a new run of its standby, and no quorum. In the first history the standby only crashed. In the second it first reached the majority, took over, served, and came back with an old disk.
So the leader can give no unmarked key, no final denial, no key for a token and none within the node.

It could still issue to a destination that answers a `Check` in a session from before the crash, since a successor would have ended that session, and it could deliver with a mark.
That needs a third kind of partner, which stores commits and is no member, and it would weaken invariant 2. It is not built.

## 3: after a false take-over

The last view names only the machine that was taken over to, which has since gone silent. In the first history it served nothing. In the second it acknowledged keys within the node, which only its disk has.
The replaced machine hears the same, and would deny those keys. No machine is bad in either. Release 0.2.0 resumed, and so gave that wrong answer.

## 4: most witnesses cannot store

Suppose that they chose a standby from memory. It issues a key within the node. Every machine then loses power, and the standby's disk comes back old.
No disk now differs from a history in which the takeover never happened, so only the clock keeps the next ID above that one, and the slave is denied its key.
Keys for other nodes could be issued under a `Check`, and delivered with a mark, as in 1c.

## The independent check

Only 1a was agreed beforehand. Every other case is service that release 0.2.0 gave.

| Case | Verdict |
|---|---|
| 1b, 2 | It holds for keys within the node, tokens and final denials. It is no proof for a destination that answers, since that has seen the second history's binds, or for marked delivery. Those are the price of [deleting loans](../decisions/loans.md). |
| 1c | It holds as far as it claims. Issuing under a `Check` and marked delivery are possible, so S90 is rightly open. |
| 3 | It holds only while that machine's recorder is silent or has restarted, since the recorder now has those keys' deeds. It takes a false word to get there, and one command to leave. |
| 4 | It holds for keys within the node and tokens. The rest is not built, and the threat model states the limit. |
| 5 | A choice, which arbiters undo |
| 7 | Some wait is needed: one copy is within the budget, and the original cannot tell by itself. But its recorder's or follower's confirmation would do too, as it does for a reply. `--stopped` and retiring the witnesses are the ways out. |
