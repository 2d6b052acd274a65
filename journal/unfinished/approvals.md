# Two-person control

`approvals.patch` adds `approvals = 2`, `keybraid admin approve`, pinned keys, one-operator revocations, `examples/approvals.sh` and `docs/approvals.md`. Apply it with `git am -3`.
It works on real processes. It has not landed because it missed the code freeze, and only its author has tested it.

The problem: in a trial, one operator trusted a home-made CA, certified a key as `bob`, and collected Bob's key. No alarm was raised.

## Design

The rule is a member of `map.json`: how many must sign, and the public key of each operator, machine and application. A node judges an edition by the rule **in force**, so changing the rule needs approval too.
Such editions have format 3, which earlier nodes refuse. A network with no rule has the same files as before.

Under the rule a command saves nothing. It writes a proposal, which is the signed edition with its files. `approve` works out the difference from its own directory, signs the edition's head, adopts the edition as `pull` would, and sends it.

| How one operator could get a key, or sign twice | What stops it | Tested |
|---|---|---|
| Trust a CA, enrol, move, or edit a shared file | A node believes no edition or head that lacks approvals | With an enrolment |
| The same by a delta | A delta takes no approval | No |
| Certify a key as an application | Its key is pinned under its name | Yes |
| Certify a key as a node or standby | `Trust` checks the pin in every handshake, the operator's included | As a caller |
| Certify a second operator, or sign twice | Only distinct keys that the rule lists count | Yes |
| Send a `node.toml` with another map, device or address to dial | It must be the one in the approved `records.json` | Yes |
| Send a node a certificate, a key, a device's CA or a mask | Certificates must be recorded, a key is refused, and a mask is dropped | The first two |
| Thaw a restored disk, or force a takeover, so that key is used twice | An order needs the signatures | Yes |
| Keep an approved order for later | It names a ticket that the machine redraws at each start and use, and lasts 15 minutes | Yes |
| Revoke the other operators, or race with their edition | One operator's edition has no files or history, and revokes only applications | Yes |
| Describe a change falsely | The approver sees a difference of the files, and the revocations must match those | Honest changes only |
| Keep a key that `bundle`, `enrol` or `renew` made | No key that the directory holds is pinned | `enrol`, `renew` |
| Propose its own key as Bob's | **Only the approver**, by asking Bob | |
| Turn the rule on with keys of its own | **Only the holders**, by reading `map.json` once | |
| Change a machine that was off when the rule came | **Open** until that machine has the edition | |
| On the path, pose as a node to an application, or as a device under the network's CA | **Open.** Keep the CA's key from operators | |
| Draw link key with a device's `client.key`, or from a link simulator | **Open** | |
| Use a `mask.key` or `storage.key` from the directory on a stolen disk | **Open** for masks. The example deletes the storage keys | |

## Options weighed

| Choice | Rejected | Why |
|---|---|---|
| A proposal leaves the directory alone | Save it, as `--offline` does | A rejected change would need undoing, would block an urgent revocation, and under `up` would reach the nodes' own folders |
| Sign the head | Sign the edition's ID | It has 128 bits, and the proposer writes both sides of a collision |
| An approval is for one edition | Sign a change and its preconditions, wherever it falls in the log | That is better, since two proposals could wait at once, but nodes would have to apply differences. Revocations do not outdate a proposal either way |
| Revocations reuse editions with no files | A new signed set and message | Nodes already store, enforce and spread those |
| Pins are in the map | In each application's line | It is simpler, but rules out deltas. `only_certs` cannot serve, since it implies a revocation |
| The file lists operators' keys | Their names | The CA's holder can certify any name |

## What has run

All in a debug build, on loopback. Nothing ran under load with the rule on. After the last rebase, only `cargo check` ran.

- `examples/approvals.sh`, twice.
- The four tests of `cargo test -p keybraid --test processes approvals::`. They found two bugs, both fixed: an approved `retire-node` became a second proposal, and `status` showed drift after a revocation.
- 106 existing process tests, with no rule: `apply`, `command_line`, `editions`, `certificates::access`, `races`, `two_operators`, `held_back` and `checked_first`. 105 passed.
  **`two_operators::random_changes…` has not passed.** A time limit cut off its first run. Its second failed when node `b` logged `stopping`, which only SIGTERM or SIGINT causes.
  Neither the test nor the patch sends those, and the sender is unknown. Settle that before landing.
- Clippy, ShellCheck and the link check.

Not run: the rest of CI, load, faults during `approve`, `approvals = 3`, an outside CA, real devices, `up`, a race between approved editions, a large directory, `add-node`, `add-standby`, `finalise`, the question at a terminal, and the new audit entries.

## Next

To land it:

1. Apply the patch, run CI, and add `docs/approvals.md` to the README's table and the changelog.
2. Add `Order` and `Proposal` to `crates/lab/fuzzing`.
3. Refuse to turn the rule on or off unless every machine answers. `needs_every_node` does that for CAs.
4. Have someone else try each row of the first table, under load.

Then:

- One approval should cover both steps of a move. It takes two, and the application gets no key as a master between them.
- `enrol` and `replace` take two proposals each. Let them take a signing request.
- `add-auditor` and new link simulators are refused, and `add-link --device` does not save the device's key.
- A node should make its own `mask.key` and `storage.key`, and `docs/deploy.md` should show a directory with no secrets.
- Each `revoke` is an edition until the next approved change. A command reads 16 from a node, and nodes pass on 64. A later one should replace those that it contains.
- A machine that is off while most of the operators change needs a new bundle, since editions carry no chain of rules.
- The difference goes by place in a list, so one insertion in a sorted list shows as many lines. `revoke-cert` says "Revoked" of what it only proposes.
