# Signed heads, atomic changes, constrained CAs and `replace`

A model that wrote none of this tested it on real processes, at `3a1ba3c3`, and compared it with release 0.2.0. Callers asked for keys 10 or 20 times a second, and each answer was recorded.
Lines were proxies that could be slow, long or cut. A firewall rule dropped packets. The machine was overloaded, so the times are rough. A large edition is 760 kB, and a slow line carries about 0.5 Mbit/s.

## Promises

| Promise | Trial | Result |
|---|---|---|
| A node that missed `revoke` does not serve that caller | Slow lines. It was killed twice in the transfer, restarted while cut off, and lost a holder. | Held. Earlier keys were collected afterwards. |
| | A round trip of 0.4 s | Held |
| | 10% of packets lost, in 8 starts | Held |
| | It is a standby, whose partner dies meanwhile | Held. The site then waits, as in 0.2.0, since the standby was behind. |
| | Two steps from the holder | Held on short lines, but not on long or late ones: [A60](../bugs/A60.md) |
| | DNS down | Held |
| | Release 0.2.0 made the change, before an upgrade | [A61](../bugs/A61.md), unless another change follows the upgrade |
| A broken transfer goes on | Lines that break every 8 s | [S89](../bugs/S89.md) |
| Both sides' revocations hold in a race | Three nodes start into a race, on slow lines | Held, and `pull` settled it |
| A lost edition can be given up | Its only holder dies, and is replaced | `pull --force` works, but nothing says so: [W95](../bugs/W95.md) |
| A change replaces all files or none | 40 kills during or just after `renew` and `restrict`: plain, read-only, the key mounted, and four other files mounted | Each restart passed `--check` and enforced the change. All 186 keys issued meanwhile were collected. |
| A read-only folder works | A new CA, a new bundle, and an empty data disk | Held |
| A release's data opens | A network, two operators' directories, and a change that 0.2.0 left half made | Held: keys, `pull`, `enrol` and `renew` |
| A constrained CA certifies only its own IDs | 480 certificates: 8 IDs, 5 placings, and 12 CAs, with ones beneath, above and shown by the caller | Held for DNS names, URIs and email addresses |
| A machine that others hear is not taken for dead | The operator cannot reach a lone machine, an active one or a standby. Or the link simulator is dead too. | Refused each time |
| | Its partner is off, cut off, or out of reach too | [L90](../bugs/L90.md), which the tester then fixed |
| An export's author must be proved | `audit verify` and `query`, with no CA, another CA and an empty file | Held |

## Smaller things

- A CA that is constrained to IP addresses alone may certify every ID, even an address outside its range.
- A bundle that is older than a read-only node's record gives it a mix of both, which `--check` refuses. The node starts, and its neighbours mend it.
- `keybraid request` fails in a read-only folder, and names the cause.
- If no node answers, `replace` is saved. The next `sync` then makes the checks, and refuses.

## Tests that were replaced

| Was | Is | As strict? |
|---|---|---|
| Three tests of a start while an edition or its files arrive | Two, with real heads and the same three cases | Stricter: the first answer counts |
| `an_edition_that_takes_over_a_minute_arrives` | The search in `spread/search.rs` | For the gate. No test now shows that a real connection outlasts a minute. |
| `a_peer_cannot_have_a_long_list_or_many_editions_parsed` | The same for heads | Yes, at the exact limits |
| `no_peer_can_stop_a_running_node_by_naming_an_edition_…` | Two tests | Stricter: a starting node too |
| `a_node_hangs_up_when_asked_for_files_that_it_has_replaced_…` | `a_starting_node_waits_on_when_…` | Yes: it checks the outcome |
| Six unit tests of hearsay and its limits | One kept, and the search | The limits have gone. The search missed A60. |
| `a_change_that_nodes_could_not_be_sent_is_refused_…` | A test of the CRL limit, and one that sends 33 MiB | Yes: the other limits have gone |
| `an_interrupted_replacement_is_finished_…` | The same, in `folder.rs` | Yes |
| A29's, A53's and A54's expected failures | They must pass | Stricter |
| Tests of `audit` that gave no CA | They give one, or `--allow-unsigned` | Yes, and each refusal is still for its own cause |

The fixes of A55 and L87 removed no test.
