# Four claims that a bug has no fix

A model that wrote none of these proofs read each one, with its test and the documented behaviour. It built no counter-design and ran none of the four tests.

Each proof offers two histories that look alike and need different answers. So for each: are the inputs really equal, which requirement forces the first history's answer, and does the proof reach as far as the bug's test?

| Bug | Verdict | It rests on |
|---|---|---|
| [L78](../bugs/L78.md) | **Holds only while the copy is unheard.** A slave that asks later now gets its key. | A network comes back from a blackout by itself |
| [C17](../bugs/C17.md) | Holds | A key that was plainly read is not served again |
| [L21](../bugs/L21.md) | Holds | By default, a pair with one path gets marked keys |
| [L15](../bugs/L15.md), a copy at each end | Holds for the order of IDs | A running pair that is cut off from its witnesses serves on, and no clock is trusted |

## L78

In one history every machine loses power on Monday. In the other they run until Tuesday and are all restored to Monday, but for a stray copy that is cut off. The disks are equal, and an outage of the same length makes the clocks equal.
The first network must serve, so the second does. No machine that can be reached has Tuesday's key, so a slave that asks then cannot have it. That much is sound.

Two steps do not follow.

- **That the key is lost.** The histories part once the copy is heard again. `the_key_outlasts_a_second_in_which_that_copy_is_cut_off` ends the cut, waits 2 s, and only then has the slave ask. The key is then on a running machine that can be reached.
  An ID's bytes never change, so the node could take the key from the copy and serve it, marked as a possible repeat. Counting that copy as a lost disk is a choice.
- **That the denial is final.** Only the second history has a master that was given that ID. The node cannot verify it, since each bind has its own tag key, so it looks like an invented one. The 400 is forced only because invented IDs must get 400.

The case has many bad machines, so it is past the fault budget, and giving the key up was a reasonable choice. But it was a choice, and the bug has [since been fixed](../bugs/L78.md#once-the-copy-is-heard-again): a stopped copy offers its keys to its partner.
A separate test keeps the copy cut off until the slave has its answer, as the proof does. [L1700](../bugs/L1700.md) and [L1703](../bugs/L1703.md) remain.

## C17

In one history the slave reads its key, and is later made to ask for that ID again. In the other its library takes the reply and drops it, and it asks again. The bytes, their times and the connection's state can all be equal, since the difference is inside the client.
The test is the first history exactly, and `a_key_goes_only_to_its_slave_and_only_once` requires a key to be refused after it was read.

A marked repeat would mend the second history, and the node gives one where it has no evidence of reading. But an unmodified client ignores the mark, so a replayed ID would then get its key, and no key could be erased before its lifetime.
A grace period does the same for a shorter time. So the proof holds, and only the client's `Idempotency-Key` can tell the two apart.

## L21

Both histories have one path, default terms and a slave that has never called. A node serves SKIP and ETSI 014 on one port, to the same certificates, so no setting tells them apart.
Neither slave need call before its master has a key. The master gets one answer in both, and the page's three rows cover what can follow.

Two other ways out fail. A mark in the key's ID is not read by an unmodified router. Encrypting the shipment from end to end hides the key from a relay only on an assumption about computing, so it is still the weaker kind of key.

The proof holds while the default is to accept one path. The opposite default would remove the bug, and refuse every pair with one path that works today.
The slave is refused rather than given a wrong key, and the key can still be collected by ETSI 014.

## L15, with a copy at each end

In one history two lone nodes are paused, and wake cut off from all but each other. In the other, copies of both have served meanwhile. The originals have equal memory, disks and messages.
The first pair must be served, since its own two nodes run and reach each other. So the second is, and its ID cannot depend on how far the copies went.

| Way out | Why it is not one |
|---|---|
| Ask a quorum, or hold a lease | It refuses the first pair |
| Take each ID from the clock at the call | The copies' clocks may have been ahead |
| Jump after a pause | The copies may have gone further than any fixed jump |

So the proof holds, as a choice between order and service in a minority. It has two bad machines, so it is also past the fault budget. A node that refuses once it has lost its witnesses and its second member would not have the bug.

It does not cover the rest of that page:

- **The unmarked repeat with one copy.** That argument assumes that a new process delivers on one peer's word. If a process serves only once a quorum has admitted it, the original can ask a quorum, and mark its reply when it has none.
  The page shows a cost, and this case is within the budget.
- **Copies of a leader and of its follower.** The same argument should apply to those two, but only if they are cut off from the destination too. Otherwise asking it would tell them. No test shows this case.
