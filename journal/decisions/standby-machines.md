# A standby on real machines

The protocol is in [takeover.md](takeover.md). This is about all that surrounds it.

## Telling the two machines apart

| Option | Verdict |
|---|---|
| One certificate for both | One machine could not be revoked alone. |
| A new role in the certificate | Every client checks that its server has the node role, and 0.1.0 takes an unknown role for an application. |
| A second name, `NODE.standby`, with the node role | Chosen. TLS, signing requests, `replace`, `renew` and bundles already go by name, so they needed only a longer list. |

The price is that no node may be called after another's standby. The standby's `node.toml` is written from the node's at each change, since
two machines with different witnesses could each win a vote.

Removing a standby looked like a plain edit, and is not. If the first machine forgets a second that still runs, the second asks the
witnesses and may win. So the command hands over and stops it before anything is saved.

## Clients

One type, `Site`, does the switching for the Rust client and the load generator, so that drills measure what users get. The trap is
`dec_keys` sent to both machines: the one that is asked second can say "not found" first, because the other's reply holds the key. So an
error waits up to 200 ms for the other machine, and only a success, a shortage or a full quota ends a call at once.

A standby first answered ETSI `status` with a stock of 0, which no drill noticed, since our own clients never read it. An encryptor that
polls before it asks would have stopped. The standby now asks its partner.

## The audit trail

Entries travel in each commit, but a machine that was away lacked that time's, and a new disk lacked all. Asking both machines hides this
only until the other is lost too. So after each change of role a machine compares the entries about keys since its trail was last whole,
and copies what it lacks. Copying the hash chain itself would have been exact, but each machine has events of its own.

## What went wrong

- **The drill ran out of files.** With 108 machines its proxy holds 11,600 sockets and the applications 12,000, against a limit of
  20,000. Applications now keep one connection each when two do not fit, which is harder on the nodes. That left 19,100 open, and a
  start on 2 cores still failed. Two distant standbys now hold no connection between them, which left 17,800.
- **A handover during an uneven repair cost 23 rekeys.** In the first run on separate machines, a script handed each site back to its first
  machine as soon as that was in step. Of 39 faults, 38 cost nothing, with worst waits of 110 to 177 ms. One partition took 1.3 s to
  heal. The machine reached its partner before it reached one other host, took the node back, and refused that host's pairs for a second. We did not
  make a handover test its peers first: an idle connection looks open throughout a partition, so it would have to ping them all.
  The logs also showed that a machine that had been cut off stayed without connections for up to a minute. It now dials after each change of role.
- **The first run behind HAProxy mostly tested nothing.** After a site's first fault its clients stayed on the second machine, and the script
  went on striking the first. The next run struck whichever machine they were on.
- **That run also drained a site.** It gave the busiest one 15 takeovers and 15 handovers in 290 s, starting a minute after the links did.
  From the seventh on its links were dry, and 6,000 rekeys were refused as a shortage. Each change of role costs link key.
- **A starved machine flaps.** With 100 busy loops on its core, it lost the node once, and was then dropped and taken back as a standby about 130
  times in 80 s. No rekey was missed, but p99.9 rose from 4 to 53 ms. A longer wait before taking it back would trade cover for that.
- **A starved network collapses.** All 108 machines and the load need 2 cores. On one, 93% of rekeys were missed, with 9 needless takeovers, and the checker
  counted 168 violations. The ten that it listed were calls left unanswered for over a second. On 3 cores, with the proxy, the start alone caused
  about 800 changes of role, and the run that followed had no miss or violation.

## Worst waits on separate machines

In milliseconds, from each fault until the next, in order. The hosts' network was tunnelled, and a rekey's median wait was 5 ms. With both
addresses a script handed the node back after each fault, so those columns include a handover.

| Fault | Both addresses, first run | Both addresses, second run | Behind HAProxy |
|---|---|---|---|
| Power cut | 159, 134, 145, 134, 147, 141, 139, 130, 133, 119, 159, 171 | 149, 142, 136, 137, 133, 149, 141, 145, 152, 114, 180, 150 | 425, 450, 445, 435, 479, 448, 424, 457 |
| Pause | 136, 131, 150, 123, 135, 147, 123, 124, 139, 170, 137, 136, 118 | 154, 119, 141, 129, 140, 137, 149, 129, 146, 101, 166, 124, 132 | 817, 827, 737, 745, 738, 721, 724, 611 |
| Cut off from machines | 142, 177, 156, 139, 151, 160, 141 | 168, 141, 157, 125, 148, 138, 136 | 232, 250, 286, 226, 225, 282, 250, 279 |
| Cut off from all | 129, 135, **252**, 149, 146, 126, 110 | 161, 176, 127, 152, 165, **203**, **225** | 447, 457, 462, 471, 412, 637, 482, 436 |

The second run was on later code, with the same times and kinds of fault. Its 8 late rekeys, like the first run's 23 refusals, came a second after
a partition had ended, when the script handed the node to a machine that had just lost all its connections. `hand-over` now waits until that machine
has every connection that its partner has. These runs were not repeated with it.

## Every drill, with its figures

These are for Tidewater at 3,000 rekeys a second, with a standby at all 48 sites and the default timers. The drills ran on one
virtual machine of 8 cores.

| Command | Missed | Wait: p99.9, longest |
|---|---|---|
| `drill steady --duration 120`, with no standby. The nodes use 1.0 cores. | 0 of 360,000 | 2.7, 6 ms |
| The same with `--standbys`. They use 2.0 cores. | 0 of 360,000 | 3.5, 8 ms |
| The same for 46 minutes, with `--duration 2760`. There was no takeover. | 0 of 8,280,000 | 3.8, 14 ms |
| `drill crashes --standbys`. Only its partition excuses any. | 0 of 1,260,000 | 5.1, 57 ms |
| `drill takeovers --standbys`, which kills each site's active machine in turn | 0 of 492,000 | 12, 67 ms |
| `drill steady --standbys --proxy --pin s15=7 --duration 120`, with 100 busy loops on that core for 80 s: 1 takeover | 0 of 360,000 | 53, 146 ms |

- `simulate saturation --load 1.27` serves every rekey, at 97.5% of the bound, with standbys or without. At 1.275 neither does.
- A takeover costs about 1 Mbit of link key across the network. One every 20 s at the busiest site, each with a handover back, drained its links.
- A cluster with too few cores to keep its 20 ms heartbeats changes roles for nothing, and misses rekeys.

On separate virtual machines, the four busiest sites each had two of their own, and the rest shared three. `keybraid load` made the calls.

| Fault at an active machine | Worst wait with both addresses: 39 faults | Behind HAProxy: 32 faults |
|---|---|---|
| Power cut | 180 ms | 479 ms |
| Pause | 166 ms | 827 ms |
| Cut off from other machines | 168 ms | 286 ms |
| Cut off from applications too | 225 ms | 637 ms |

No promise was broken. With both addresses, each site was also handed back to its first machine within a second of its return. Of 1,260,000
rekeys, 8 took over 200 ms, all at two of those handovers. Behind HAProxy, 139 of 720,000 were refused or failed, and 3,478 were late.
