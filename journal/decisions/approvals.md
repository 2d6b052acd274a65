# Two-person control

The problem: in a trial, one operator trusted a home-made CA, certified a key as `bob`, and collected Bob's key. No alarm was raised.

## Design

The rule is a member of `map.json`: how many must sign, and the public key of each operator, machine and application. A node judges an edition by the rule **in force**, so changing the rule needs approval too.
Such editions have format 3, which earlier nodes refuse. A network with no rule has the same files as before.

Under the rule a command saves nothing. It writes a proposal, which is the signed edition with its files. `approve` works out the difference from its own directory, signs the edition's head, adopts the edition as `pull` would, and sends it.

[The review](../reviews/approvals.md) lists each guard, how it was tested, and what stays open.

## Options weighed

| Choice | Rejected | Why |
|---|---|---|
| A proposal leaves the directory alone | Save it, as `--offline` does | A rejected change would need undoing, would block an urgent revocation, and under `up` would reach the nodes' own folders |
| Sign the head | Sign the edition's ID | It has 128 bits, and the proposer writes both sides of a collision |
| An approval is for one edition | Sign a change and its preconditions, wherever it falls in the log | That is better, since two proposals could wait at once, but nodes would have to apply differences. Revocations do not outdate a proposal either way |
| Revocations reuse editions with no files | A new signed set and message | Nodes already store, enforce and spread those |
| Pins are in the map | In each application's line | It is simpler, but rules out deltas. `only_certs` cannot serve, since it implies a revocation |
| The file lists operators' keys | Their names | The CA's holder can certify any name |
| An operator's lone revocation repeats and replaces its own earlier ones | One edition each | Nodes pass on 64 editions, so the 65th was [lost](../bugs/A480.md) |
| It replaces them by what it revokes | By naming them in its history | One operator could name an approved edition there, and nodes would not fetch that |
| It replaces no other operator's | One for all | `--revoked-operator drop` would then undo an honest operator's revocations with a thief's |
| A change of the rule needs every machine | A chain of rules in each edition | That would let a machine catch up, but not guard one that missed the first rule |

## Not built

- One approval for both steps of a move, and an `enrol` or `replace` that takes a signing request. Each takes two proposals.
- A node that makes its own `mask.key` and `storage.key`. Its holder writes them, and no command can check that for the mask.
- Applications that pin their node's key.
- A difference that matches the items of a list. It goes by place, so one insertion in a sorted list shows as many lines.
