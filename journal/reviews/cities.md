# Areas, and the tunnels' guard

A model that wrote neither tested both on real processes. The machine had a load of 150 to 240 on 32 cores, so these runs say nothing about the 200 ms.

## Areas

The network was `generate cities --nodes 330`, with each link raised to 20 kbit/s. Twelve pairs between cities rekeyed twice a second: four plain, four shielded, and four that refuse one path.
Every reply was recorded. Of 13,055 keys, none differed between its ends, repeated or came out of order, and no shielded or refusing pair's was marked as less. The paths behind those marks were not audited.
Eleven keys whose slave's node was stopped were collected later. Any from the last seconds, as the network was ended, were not asked for again.

| Fault | What the pairs saw |
|---|---|
| A relay killed in a foreign city on the path | 1 refusal in 526 calls |
| A foreign city split from one of its trunks, by three paused nodes | Plain pairs got marked keys, and the others were refused once their stocks ran out. All were back within 1 s of its end. |
| A city cut off | Its pairs were refused as `shortage`, and were back within 1 s. Its dashboard did not list them: [W380](../bugs/W380.md). |
| Two cities merged while three nodes were paused | Those caught up by themselves. Then 3 of 4,044 calls were refused. |
| From 330 linked nodes to 298, while three were dead | Pairs that had a path were refused for up to 5 s as the change spread: [P380](../bugs/P380.md) |
| 1% of packets lost; then foreign links cut and diverging; then two foreign relays killed | 1 refusal in 1,844 calls. The cut link still had a reserve. |

A drill with slow lines did not become ready within its 60 s, so those ran only in virtual time: three trunks with 10 ms, 2 Mbit/s and 2% loss, with cuts, kills and a partition.
It had no violation, and failed by one missed rekey in 1,440: a first call, refused as `warming_up`.

## The guard

Each step sent IPv4, IPv6 and forwarded packets, and counted those in clear on the wire. The systemd units were not run, nor [S181](../bugs/S181.md) on a real device.

| Step | Devices | Result |
|---|---|---|
| Both agents killed, or paused, past `max_age_s`; killed with 10% loss too | Both | It stopped, with nothing in clear, and came back with the agents |
| All rules flushed with dead agents, then `--guard` | Both | Traffic passed under the stale key until the guard ran. The manual now says so. |
| `except`, in both families | WireGuard | It passed while the tunnel was stopped |
| The interface down, and then the table deleted | WireGuard | Nothing in clear, when tried 1.5 s later |
| The table flushed; the guard with no private key | WireGuard | In clear: [K380](../bugs/K380.md) and [K381](../bugs/K381.md). Both held after their fixes. |
| Both peers made anew with no key, with dead agents | WireGuard | It passed: [K382](../bugs/K382.md) |

With 10% loss and a key every 2 s, WireGuard lost well over a tenth of its pings.

## Changed checks

These verdicts come from reading the changes.

| Check | Verdict |
|---|---|
| `a_hundred_seeds_with_areas_break_no_promise` | Sound. Its mark takes out one symptom of one seed. |
| `every_recipe_gives_valid_files_at_its_supply` | As strict for the shapes that it had |
| `threads` | As strict: more turns than batches also meant only that two had overlapped |
| The plant `SkipCheck` | Sound, but it now shows only that the search notices the loss of both questions together |
| A copy's quota, T220 | Looser only where the copy both issued the keys and refuses, which is right |
| Bystanders, T240 | Stricter |
| The tours' steps for K182 and K183 | Stricter |
| `firewall = false` in `processes/tunnel.rs` | As strict. No assertion was dropped. |
| `seeded.rs` | Its assertions are stricter, and its model is kinder than the device. `IsStalled` is true at once if the keys differ, and never otherwise. A device says so after 125 s, and also if the line is down. |
| `keys_bound_ahead_are_issued_for_only_three_seconds_of_silence` | As strict, with the true reason |
