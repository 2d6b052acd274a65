# The changelog up to 0.4.0

Each release's notes, as they were written. Their links lead to today's manual.

## 0.4.0

### Upgrading from 0.3.0

- Protocol 5 comes into force with `admin finalise`; new bundles have it. The store stays at format 6.
- Upgrade every audit collector and every operator's `keybraid` before finalise. Those of 0.3.0 fail after it.
- Keep moved masters' former homes running until `finalise` exits with 0, since it waits for their tokens. Under approvals, propose `finalise --force` only after such a home is lost.
- Until finalise, at a recovery node: a retry whose batch takes over 3 s to cross gets 503, as can a retry for a finished key within the lost site; deeds are not reviewed.
- After its upgrade a site refuses calls within it, for a slave with a recovery node, until that node has answered once.
- `crossings.db` gains indexes and side tables at the first start; 0.3.0 can still open it. A gateway fix holds once the pair's gateway and home are both upgraded.
- A tunnel agent ends other IPsec sessions for its subnets, and drops what the gateway itself sends there in clear. List what is meant to go outside the tunnel in `ipsec.except`. A child with a default route at both ends needs `if_id_out` or a mark.
- The agent's nftables table has a new name, which begins `keybraid_`, and no counters. Delete it if you go back to 0.3.0.
- The agent needs `ss`, and keeps a copy of its file in `/var/lib/keybraid-tunnel`. A WireGuard tunnel that is taken out of the file now stops. Put a subnet of the site that lies only inside another child's `remote_ts` in that tunnel's `except`.
- Upgrade both ends of the settlement example together.
- Convert any CA file that has a part in DER or UTF-16, since it is now refused.
- A CA for applications that is permitted only IP addresses certifies no ID, and one that is permitted only a directory name certifies only bare words. Give it DNS constraints.
- Until finalise, a retry for a short batch that only its deeds tell of gets 503, tokens do not follow a move, any two nodes can still feign a recovery to a machine of 0.3.0, and a slave's retry must list its IDs as before.
- While nodes run 0.3.0, a silent former home cannot be retired without `--force`, and a synchronous void at a gateway's upgraded standby gets 503.
- Under approvals, auditors' keys are pinned from the first approved change. A node with a read-only bundle waits once for a partner or a neighbour before it serves.
- Change a guarded site's `witnesses` only in the operator's directory.
- A guarantee within one site is booked for about three times as much link key. One that no longer fits is marked at the next change.
- Upgrade `keybraid audit` before it reads a long new export, and load the new `examples/prometheus/alerts.yml`. `audit export` exits with 1 if it has a hole, and `audit verify` for an old or empty disk beside a partner.
- Keys within a site that has a standby now take 2.5 times their size in link key. Run `plan` again. With one keeper they are marked single-path, or stay unwrapped until the slave is known to accept that.
- From finalise, recorders keep copies of `issued` and `delivered` entries, so a trail without a standby fills twice as fast. Raise `[audit] megabytes` to keep as much. The event `unknown` and the alarm `trail-gap` begin then too.
- With several gateways, let their machines reach each other's `api_listen`. While two of those run 0.3.0, a peer's keys are marked as possible repeats.
- `move` and `evacuate` wait up to 20 s for a master's tokens to follow, and otherwise exit with 1. After `--stopped`, calls with tokens wait for the old site's recorder; if that is lost too, run `replace-witnesses`. Give `--stopped` before retiring a dead home.
- A silent node cannot be retired without `--force` for `key_lifetime_s`, and at least an hour, after a home or its keeper has lost a disk.
- A revoked application whose key is not on record gets `catching_up`, not 401, at an isolated node or during a race.
- A tunnel agent takes another tunnel's subnets out of a wider WireGuard peer's `AllowedIPs`. Reload WireGuard's file after removing or narrowing such a tunnel.
- A tunnel agent drops the packets that a wider IPsec tunnel would draw only because its other end lists narrower subnets. List the same at both ends.
- Giving an enrolled application its first `recovery` is like a move: as a master it gets no key until its home and most of the witnesses confirm. Run `sync` after `--offline`. Under approvals it takes two proposals.
- A node with a read-only bundle waits for a partner or a neighbour again after its data folder is copied or moved.
- A `gateway.toml` with two peers whose names differ only in Unicode spelling is refused. `retire-node` refuses a machine that still owes a peer voids.
- Upgrade both tunnel agents before you take an IPsec child out of only one's file.
- `report` counts the keys that a node answered with, not trail entries. Its `collected` is wrong for foreign slaves while a gateway and a master's node run different releases. A refused hand-over exits with 2.

### Fixed

The [known issues](../README.md#known-issues) have what is left of any bug below.

- A recovery node and a standby no longer give one key to two pairs, and a site that returns keeps every key that a retry got elsewhere (K612, K820, L600, L613, L628, W603, W931). A call with a token now waits for its site's sync and then its recorder's. Keys of refused calls last their lifetime, outside the quota.
- A retry gets its first keys after `move`, `evacuate` and `evacuate --back` (W786). Finished keys stay finished through a move, a lost disk or a replaced site (K602, K611, W606), and keys are marked as they should be (K609, W624).
- Pads are kept only where they can reach the recovery node, which gives out no expired key and ends no live token (L607, L623, W932, P933). Masks are renewed across restarts (K793).
- IDs no longer fall after a replaced machine wakes (W560), a raised lifetime survives a crash (L783), and a node that stops reports its finished keys (K726). Expired keys fill no quota (W561).
- A restarted node fetches its deeds several times faster (S560). A site whose disk hangs, or whose lines lose 40%, is recovered (S798), and after finalise nobody waits for a removed standby (S614).
- Guarantees within a site are booked in full, and keep their link key while others' keys are sent again (P760, P762). One that lapses in a recovery raises its alarm, and `plan --dir` says so (W763).
- A recovery is believed only on the word of a quorum of the site's witnesses (A787). A successor no longer takes near sites for far (P561).
- Removals ask the nodes what would be lost, and take silence as unknown. Short of `--force`, none takes a needed copy of a key or a token (L605, L680, L781, L921, L922, W683, W705, W923).
- `move` and `evacuate` see recoveries, and `evacuate` leaves recovered applications where they are (S766, W681, W685, L693).
- `pull` waits for silent machines, and merges recoveries, moves, approved keys and formats (A706, L684, L687, L692, L702, S690, S691, S704, S705, W686, W694, W704).
- `revoke` goes ahead during a race or under approvals, and holds through its signer's expiry under approvals, a re-enrolment and an empty disk (A688, A700, A788, A792, A920, W701). It covers each encoding of a key, and a CRL covers its CA's other keys (A705, A753).
- Under approvals, `restore`, operators' renewals, `pull --force`, `certs` and `finalise` work (L700, A701, A702, S700 to S703, W700, W951). A backup has the files that `gateway.toml` names (S689). `finalise` checks each machine itself (W682).
- A recovery node keeps a lost site's keys and tokens for as long as their holders do (L780, L821, W610), and a large retry there crosses once (S601).
- It waits for no dead former recorder (S608), and keeps the masks that it needs (L822).
- A key within a site is acknowledged only once its slave's recovery node has the mask (L604, L823).
- A damaged row of `crossings.db` is dropped and copied again (W678). A failed write or sync of it stops the node (W914).
- An ID that a peer sends for a second pair, or that we exported, gets `failed` (K664). Other bytes under a waiting key's ID get 400 at any machine (W790). IDs are remembered for at least two hours (K677).
- Revoking either name of a pair voids its keys at the peer, both ways; `status` warns until that is acknowledged (A662, W663). Keys that 0.3.0 exported are left to expire.
- A peer's key lives as long as its pad: through a raised lifetime, a pause or a clock's jump (L784, L629, L910), and a lost site (L660).
- Voids are stored and always acknowledged, spare later keys, free the quota, and drop keys that a refused call had named (W670, L679, S661, W665). A void leaves a key that its slave has been sent, for its retry (L971, W970).
- A token whose keys crossed a gateway gets them for a minute after its last try, and then 503 for their lifetime (K734, W786). IDs rise across a gateway beside a second copy, and keep their form whatever `version_4_ids` says later (W531, W990). Crossings are in two machines' trails (L666).
- A replaced machine, or an expired peer, is refused on connections that are already open (A672, A677).
- Books catch up with no time limit: retire or replace a machine that will not return (L674).
- A peer gets 401 for a SKIP slave without `accept_single_path` (L673), an answer within 1.8 s (S678), and ETSI's names in `details` (W671). A Keybraid whose lifetime is not 3,600 s states it in `message`.
- `dec_keys` for a peer's key says `catching_up`, not `peer_unreachable`, while a book is silent (S911). `status` and the metrics count refusals across a gateway (W679). `GET status` has `gateway.awaited_books` and `gateway.peers_owing`.
- One pair's or machine's trouble no longer stops others (S627, S668, S677, P667, P678). A change of the map drops ready keys (W669, K912).
- Tunnels stay guarded through saved rulesets, renames, many subnets and earlier sessions, and a route-based one no longer cuts its machine off (K642, K740, K741, K744, K961, S646, S647, S743).
- They also stay guarded through a bad file at boot, overlays, earlier connections, hubs, nested subnets and containers (K794, K940 to K942, K944, K947). They survive a restart of WireGuard, a new child and thousands of routes (S644, S645, S745, S943).
- A slave's retry may name its IDs in any order, or only some (L653). Any SKIP call counts as a first one (L648).
- With a recovery site in its URL, our client reports a final 401 at once, by the new `keybraid_served_here`, and leaves a home that is cut off (W640, S641). It connects despite a silent name server or address, or a fork (S650, S651, S750), and `close` holds after a slow call (W652). The settlement example starts at a far site (S649).
- A device's `null` batch or odd member spoils nothing (S916).
- A bad page hides only its own audit entries, and exports are signed in parts (L727, S735, W724). `audit query` finds a key by either network's ID, and works on a narrow line (W676, W732, P738). An old disk, settings changed while stopped, and changes of approvers are recorded (W720, W728, W924, W925). A full disk no longer blocks a start (S723).
- History survives kills and a clock that jumps ahead (L729, L737). `report` follows moves, `plan` counts keys within a site and real demand, and one dead site hides no other's alert (W722, W730, W764, W765, W767, W768).
- The Python client loses no key to a cancellation or a signal (L747, L915).
- Commands use all of a joined CA file or a batch, or name what they cannot use. A renewed CA's constraints bind (A703, A704, A746, W751).
- A site with a standby wraps the keys within it and, from finalise, keeps its tokens at a recorder, so they outlive both disks (L9, L782, W1030). `take-over` no longer goes back to waiting for the same recorder (S994).
- A moved master's tokens outlive its former home, and a batch that 0.3.0 half collected gets no second keys (W695, W906, W1007, W1021, W1026, S1003, S1020, S1025, P1004). Keepers cannot choose a retry's key (K789). Finished keys and a former recovery node's masks are erased (K793, K795, K975).
- No race, stale directory or expired operator drops a revocation (A934, A935, A937). A revoked caller gets its 401, and one that was enrolled again gets none (W532, W993). New nodes' masks are unique (K733). No race has an application served at two nodes (W1190).
- `retire-node` is refused while the node may have a needed key or token (L936, L1000, L1080). `--stopped`, `take-over` and `replace-witnesses` are refused while any machine hears that one (W1040, W1083). `apply` makes no node with applications `relay_only` (W1041).
- A peer's ID that another pair has had fails at any gateway (K664). A pair's IDs keep one form, and a revocation's voids are kept until the peer acknowledges them (K1012, S1010, S1013, A1011, A1014, A1240 to A1242). A pair that has moved to another gateway gets 503, not 401, and one that `restrict` has parted can still be voided (S1290, P1295).
- An IPsec tunnel comes up with the children that both ends have. The traffic of a missing child or WireGuard peer takes no wider tunnel, nor does a subnet that only one end has (K948, K957, K1092, K1281, S966, S1113). Peers' names take either Unicode spelling (P752).
- Who got a key is in two trails, and so is a change made offline (L721, L736, L785, L1081, L1214). A cut export fails `verify`, unless a later file goes on with it (W1023, W1215). A hand-over or SIGTERM first answers the calls that have keys. `report` follows hand-overs, recoveries and a clock that goes back, and a cap's debt outlives a disk (W725, W799, W900, W1024).
- Bulk is served after a hand-over, and so is a fast link among very slow ones (P769, P800). Links save a key for each guarantee (P761). Fewer far pairs starve (S88, S420), a starved standby refuses in time (S797), and a call made at both machines gets no false `quota` (S1060).
- A move starts a pair's quota afresh, and a moved caller's keys and tokens wait behind no backlog (S561, S1005, P1001, P1006). Keys end in time after a recovery or a lost disk (K995, W1201), and a moved master's retry loses no single-path mark (K1002, K1311).
- A far pair has a key ready after ten idle minutes (P1224). A lasting flood of handshakes is turned away (P460). `drill --skip` reports no false mismatch (T1225).

## 0.3.0

### Upgrading from 0.2.0

Old and new machines do not connect, so the upgrade is a short outage. Follow the runbook: the standbys first, which can still go back, then the rest, `admin finalise` and `admin thaw`.
Each data folder becomes format 6, which earlier releases cannot open. Nothing stored is lost.

- Start each machine from the disk that it stopped with, and replace or restore none until the alarm `one-copy` is clear.
- You can still stop every machine and then start them all, with no way back. Each converts once its partner and most machines are up. Then run `admin finalise` and `admin thaw`. If a partner is dead, run `admin finalise --force` and then `admin take-over --all`.
- From an earlier release, upgrade straight to this one in the same way, and also take the operator's steps of the sections below. From `57f07a3`, upgrade link simulators first.
- Back up the directory again, since each bundle gains a `mask.key`. With an outside CA, copy those to any other copy of the directory.
- Allow 256 MiB more in each data folder, for the history.
- Afterwards run `keybraid admin replace-witnesses`. It also replaces lists that you set, where it finds better ones.

The manual defines the [terms](../docs/README.md#terms). A token is an `Idempotency-Key`.

| If you | Then |
|---|---|
| Trust a CA that has name constraints | It certifies only SAE IDs within them, and other applications get 401. Widen the CA, or rename the application. |
| Run `audit verify` or `audit query --export` with no CA | They exit with 1. Give `--ca`, `--dir` or `--allow-unsigned`. |
| Read `lost` from `audit query` | It says `unknown` unless it has every trail |
| Read `status --json` | `dry_in_s` is null unless the link is dry or its site has no supply. See `trend` and `warnings`. `has_loan` is gone. |
| Read the text of `status`, for over 300 nodes | It lists only nodes in trouble. Use `--json`. |
| Recompute the trail's hashes with a tool of your own | An entry that names a `certificate` has a new stored form. Earlier entries keep their hashes. |
| Run within 3% of what your links could carry | Add supply, since a key now costs [about 1% more](bugs/P550.md) link key |
| Copied the alert rules | Take the new ones |
| Read `GET /admin/v1/holdings` | It has `pads` and `unwrapped`, in place of `shares` and `unshared` |
| Act on the reason of a 503, or on classes | There is a new reason, `warming_up`: ask again after `Retry-After`. Reports and metrics can show the class `guaranteed`. |
| Ask for 8 KiB of key or more in a normal call | It waits while 2 MiB of such calls are unanswered, as bulk ones do, and gets `overloaded` after 90 ms |
| Have critical pairs | Links keep ten minutes of their key, up to half of their peak, so other classes are refused sooner in a shortage |
| Set `witnesses` in a node's settings by hand | When you change it, put the old list in `former_witnesses` |
| Restart a machine, even a standby, while its site reaches a minority of its witnesses | The site answers `catching_up` until it reaches most of them. `hand-over` is refused there, and `take-over` only lets it relay. |
| Restart a machine that has no standby while its recorder is down | It only relays until that is back, or until you run `admin take-over` |
| Start every node after a blackout | A node needs all but one of its witnesses, unless all of its own machines are back |
| Retry with an `Idempotency-Key` | A retry waits for a commit. It gets 503 from 0.5 s before its keys expire until 3 s after they are erased, which needs most witnesses, and at a node with no standby that reaches neither its recorder nor most witnesses. |
| Move an application | The move waits for most of its old node's witnesses. A slave's earlier keys wait for its old node, or for `move --stopped`, and are marked single-path if a node that holds them is silent. |
| Have a pair within a node that has no standby | Its keys cost 2.5 times their length in link key, where they cost twice. They are refused while all their keepers are silent. After a restart with a neighbour down, an unknown key gets `catching_up`. A node with no witnesses has one copy of them, and of its tokens. |
| Run `sync`, `pull` or any change in a script | They exit with 1 while a node awaits an edition that your directory lacks. `pull --force` gives that edition up. |

### Added

- New keys are hybrid: a relay must break ML-KEM and X25519 to read one. `audit query --json` says which are, and the alarm `bad-path` names a path that altered one.
- Nodes renew `mask.key` and erase its old masks, so do not have other tools keep restoring it. The alarm `old-mask` warns of a stall.
- Far pairs rekey without waiting for each other's node. Reports score far, slow and cold rekeys apart.
- A machine with no standby has a recorder: a near witness that confirms its replies, and keeps its tokens and wrapped keys.
- An application can have a recovery node, which serves it with no operator once its site is lost. Our clients take both sites' URLs. `admin evacuate` moves all of a node's applications, and brings them back.
- [Gateways](../docs/gateways.md) exchange keys with other operators by ETSI GS QKD 020. Both networks need disks that sync within about 10 ms.
- With [`approvals = 2`](../docs/approvals.md), nodes obey a change only if two operators have signed it. One can still revoke an application. Upgrade every machine before you turn it on.
- Commits overlap on slow disks, so far fewer rekeys miss there.
- From this release on, machines upgrade one at a time, and can go back until `admin finalise`.
- A map of over 300 nodes is divided into areas, with no setting, and the dashboard shows it city by city. There are `generate continent`, `simulate --jobs`, `bundle --region` and `drill --host`.
- Each machine keeps 400 days of use, refusals and alarms, for `keybraid report` and the dashboard. Sites have forecasts, and there is `plan --peak`.
- `audit export --follow` can resume, and alarms are fields in the JSON log.
- `admin guarantee` reserves a rate that outranks every class and survives the loss of any one link. The alarm `guarantee-at-risk` watches it.
- From 10,000 applications, changes travel as signed deltas. `admin batch` takes many from a file or a pipe.
- `keybraid tunnel` keys WireGuard and unpatched strongSwan, and the kernel stops a tunnel whose key is too old.
- There is a Python client, an OpenAPI file, a Containerfile and a Kubernetes example. The systemd units are more tightly confined.
- `demo` measures what its machine can carry, and says what load it chose.
- Scenarios take lines with delay, jitter, a rate limit and loss. `simulate` charges for long turns, and has `--idempotent`. Reports count `possible_repeats`.
- The trail says who was given control, how a setting changed, and which certificate asked for a key.
- Metrics say what calls wait for.
- A plain `admin thaw` asks first at a terminal.

### Fixed

The [journal](bugs/README.md) has each bug, and some are [still open](../README.md#known-issues).

- One member's CA could collect another member's keys.
- A starting node served a revoked application while a change arrived slowly, or while DNS was down. A change of a node's files could be half made.
- A revoked application was served for seconds across a cut that had healed, and `pull --force` could undo a revocation.
- A retry could get a second set of keys, or a key that its slave was then refused.
- Restores and copies of a machine could erase acknowledged keys, or lower IDs, in several ways.
- On a slow line between a site's machines, a key could be acknowledged with one copy.
- A key within one node could be lost, or wrongly rebuilt, after a lost disk.
- A takeover with many uncollected keys missed rekeys, and so did calls with an `Idempotency-Key` on slow disks.
- Modest and slow pairs were refused in a shortage, and all pairs for seconds after every node restarted. One normal application could empty its site's reserves.
- `replace` took a running machine for dead if the operator could not reach it.
- Sites changed roles for a slow line, a flapping neighbour or a lossy standby, and a restart flooded a slow line.
- A restart or takeover let a capped master run ahead of its cap.
- `examples/maintenance.sh` and `rollout.sh` could signal an unrelated process as they ended.
- A call's time in the queue did not count against its deadline.
- Far nodes became witnesses, and other changes overwrote a list that was set by hand.
- The dashboard, `status`, `plan`, `/readyz` and the alert rules claimed more than they knew.
- No key flowed over a path that drops large packets, with a host name that ends in a dot, or from a device that answers 401 or 403 for an expired key.

## 0.2.0

This release fixes bugs. The [journal](bugs/README.md) has each one, and some are [still open](../README.md#known-issues).

### Upgrading from `9f647e8`, `7c3bf81` or `57f07a3`

Old and new machines do not connect, so the upgrade is an outage. Nothing stored is lost. From a release before `9f647e8`, also take the operator's steps of the sections below.

1. Upgrade `keybraid` wherever you keep a copy of the operator's directory, and wherever you run `keybraid audit`.
2. Run the new `keybraid node --check` on each machine. A limit of 0, `reserve_age_s` under 15, `threads` over 256 or a malformed `[dial]` now stops the start.
3. With SIGTERM, stop each machine that is not active, and then the rest: another order can cost reserves of link key. Install the release on all, and start them. From `57f07a3`, first empty each real link device, and destroy any saved state that it could go back to. Each reads its trail once and needs a little free disk. Its data folder becomes format 5, which earlier releases cannot open. Key IDs jump ahead.
   Then destroy any copies of data folders from before it. A node that once had a standby, and has none now, discards the reserves that it leads.
4. Run `keybraid admin thaw`, and then `keybraid admin replace-witnesses`.
5. Run `keybraid admin export > FILE` and `keybraid admin apply FILE`, and bring your own network file into line. Until then `apply` refuses a file that loosens a limit, moves a moved application or links two existing nodes.

Earlier releases kept no record of the following, so the upgrade cannot see to them:

| If you have | Then |
|---|---|
| Enrolled a revoked name again, within a key's lifetime | Keys that are waiting count as its present holder's. Revoke and enrol it again if a thief may have taken any. |
| Replaced a link's devices | Their key may still be stored. `retire-link` and `add-link` erase it. |
| Replaced an application's or an operator's key that later leaks | Give its certificate to `revoke-cert`. |
| Renewed an auditor and then revoked them | Give their earlier certificates to `revoke-cert`. |
| Keys waiting between two applications of a node that has no standby | They keep their one copy, and raise no alarm. Have them collected first. |

| If you | Then |
|---|---|
| Have two devices at one node that count their IDs alike | Give each an [`id_series`](../docs/devices.md#keys-that-come-twice), or the one behind yields nothing and raises `repeated-ids`. A new `number` no longer resets a device's IDs. |
| Have slaves that never show that they read a key | Such keys now stay for their whole lifetime, and by default a master meets `quota` at about 27 a second. Raise `quota_keys` or lower `key_lifetime_s`. |
| Have a pair with both ends at a node with no standby | Its keys now survive that node's disk, because [two neighbours keep shares](../docs/keepers.md). That costs twice their length in link key, and can meet `shortage`. Without two such neighbours they are marked single-path, and pairs that refuse those get none, so add a standby or a link. A node with no link serves as before. |
| Have a disk whose syncs are slow | Each reply with keys now waits for one, so they must take under 90 ms. At a node with no standby, calls with an `Idempotency-Key` or for a slave at the same node need under 45 ms. With a standby, calls that are both need under 60 ms. |
| Name a device's `ca` outside its bundle | Copy the file in. |
| Copied the HAProxy, stunnel or alert recipes | Take the new ones. HAProxy checks `/servingz`, and its slaves must keep their connections. stunnel has two files. |
| Copied the settlement example | Its stream has a new format, so upgrade both ends. |
| Move a machine by starting a copy of it | Stop the old process first. The holder keeps the node, and the copy that loses refuses calls until it is restarted. |
| Restart one machine of a pair alone | It waits for its partner, unless it was serving alone with that disk. If the partner will not return, run `admin take-over`. |
| Remove machines | A removal is refused while the machine has the only copy of a key, a move is unfinished, its partner cannot win the vote, a lone machine needs its vote, it keeps a share of a neighbour's unfinished key, or its trail cannot be exported. A key that was read under an `Idempotency-Key` counts until it expires. Revocations go ahead meanwhile, and other changes wait. `admin --force` overrides that, and with `replace` or `remove-standby` erases the machine's pad. Move a node's applications in one `apply`, and retire it in the next. |
| Remove a standby from a node whose applications pair with each other | It waits, for up to two minutes, for their keys that were issued with the standby in step, and is refused if they are not collected, leaving the first machine active. Then stop the standby, keep its disk for `key_lifetime_s`, and remove it. |
| Run `thaw` or `take-over` from a second copy of the directory | `pull` first. They refuse a copy that has missed a change. |
| Make bundles by hand | List each removed link under `withdrawn.links`, so that a node which loses its disk still asks that neighbour. |
| Have witnesses that are down for good | Name them to `replace-witnesses`, which discards the node's reserves. It refuses a node that answers. |
| Run `pull` in a script | It stops while silent nodes could decide the race (`--force`), or if a revoked operator's changes matter (`--revoked-operator keep` or `drop`). It keeps the loser's enrolments and moves, and unsigned hand edits as `.old1`. |
| Trust a very large CRL | `admin` refuses a change that adds to a directory that has about 130,000 entries. |
| Run `install-cert` for a name that was revoked | It refuses any key that the name is known to have had, and a certificate that is valid from before the revocation, unless it answers the directory's own request. For a CA that backdates, add `--force`. |
| Change a CA `--offline` | Renewing the operator into it, and `drop-old-cas`, need `--force`. |
| Read exit codes | `export` and `apply --dry-run` exit with 1 when no node answers (use `--offline`), and so do an unfinished hand-over or take-over, `thaw` with a site that is waiting, `plan --dir` with a silent node or a waiting site, and any command that fails after it has written a file or started a node, or whose answer or output is lost. `audit query` exits with 2 if damage could hide a match. |
| Run `audit verify` on some machines' exports | Add `--allow-partial`. For an export from a machine since revoked, use `--ca`. |
| Join audit exports with a tool of your own | A full trail stores recent entries again when a copied one would push them out, so two exports can have the same entry. `keybraid audit` counts it once. |
| Run `up` or `bundle` in a directory with other files | They refuse to overwrite any. |
| Install a bundle with `cp -R` | Use `cp -RT`. |
| Have a certificate chain of over 8, or over 3 of one name | It is refused. |
| Run `check` on a history | Give the run's own `--duration`, `--load` and `--seed`, or `--partial`. It excuses less, so a verdict can change. |
| Use the Rust client | `Key` has `single_path` and `possible_repeat`, so compare `id` and `bytes`, not whole keys. Call `close` when you are done with a connection. In `keybraid_cluster`, `pull`, `revoke_certificate` and `ask_what_is_in_use` have new signatures. `keybraid_etsi::SharedNews` is gone, and `Site::without_spare` takes no argument. |

### Fixed

- Key was used twice after witnesses were changed, a paused machine woke among restored ones, `thaw` followed a take-over, or devices repeated their keys. Replaced devices' key stayed in use.
- Keys that were sent again or followed a moved slave could take one path against their pair's terms, or unmarked.
- Acknowledged keys were lost to a raised `key_lifetime_s`, an old disk that won the vote, a takeover before news of a name, `replace`, `apply` and `pull`. So were the keys of a slave that crashed or cancelled in mid-reply.
- Revocations were undone by a new enrolment, a race, a restored backup, a change of CA or a failed write.
- A move or a takeover wiped out a master's debt under its cap.
- Strangers, one caller or one peer could stall a node or fill its memory.
- SIGTERM, a deaf machine, a hung disk, `remove-standby` or a blocked log could stop a covered site. A hand-over could fail with a false `second-copy`, or give up after a stall.
- Two runs could take one lease, and a lone machine could issue IDs below its copy's.
- A node that had yet to hear of a change gave a final 400 or 401. It now says `catching_up`.
- A crash lost half a second of audit entries. One empty disk lost keys between two applications of a node, and a master's retry then got new keys.
- A second copy of a machine, or one with files from before its standby, could overwrite acknowledged keys. Two moves of one master at once could lower its IDs.
- A disk that was only a little behind could overwrite its partner's just after a takeover or a restore.
- After a lost or restored disk, a master's retry could get other keys, or ones that had been erased.
- A SKIP slave could be refused a key, and a SKIP master's key could take one path, before their nodes had heard that they use SKIP.
- A link whose reserve had very many small pieces could not open again.
- Damage to the journal or the trail went unnoticed, and a jump of the clock emptied a quiet trail.
- A moved slave's backlog starved other pairs, and its read keys came back. Pairs that had collected every key were refused for `quota`.
- Devices with small stores, short replies, stuck counts, slow answers or a lost backlog starved their link.
- Rekeys were refused for links that were reopening, healing or bursting, a relay's hung disk, a refused batch or a young slow link. New connections were closed with no answer.
- A restore, a crash or a silent node took back a rise of `key_lifetime_s` for waiting keys.
- Collected keys were recorded as expired, and some expired ones were not recorded.
- The Rust client's `close` waited for each connection in turn, and missed those to a machine that calls had left.
- Many wrong verdicts, exit codes and pages from `status`, `plan`, `audit`, `check`, the dashboard and the alert rules.

### Changed

- Nodes need more CPU, and their peak throughput is lower: see [what the fixes cost](measurements/node-cost.md#with-nearly-all-the-fixes).
- A key that was not seen to be read ends only by its lifetime or a revocation. One read under an `Idempotency-Key` goes only to that value.
- A machine with no follower asks the destination, or its witnesses, before each `enc_keys`. Every machine asks the source before a `dec_keys` reply. A key is marked `keybraid_possible_repeat` if no answer comes, or if its master's node has since restarted or changed machine.
- While the master's node is out of reach, `dec_keys` gets 503 and not 400 for an expired key, and for a finished one that the slave's node no longer remembers.
- Reserves are discarded when most of a node's witnesses restart together, or when a machine takes over with a disk that nothing vouches for.
- Retiring a device, a link, a relay or a link simulator erases its key, and the unissued stock that crossed it. So does forcing a machine out.
- Nodes write no `in-doubt` entries, since no crash loses one. A key's `expired` entry may be in its slave's node's trail.
- An application's first SKIP call gets 503 until the node has stored that it uses SKIP. A slave that guesses at IDs gets `rate_limit`.
- Plain `thaw` is also your word that no earlier process of any machine still runs.
- Second lanes obey floors, so more keys take one path, marked, in a shortage. Once a slave has used SKIP, its masters get 503 in place of a single-path key that it would be refused.
- While two operators' directories of applications are in conflict, only a revoked caller gets a final 400 or 401. Others get `catching_up` until `pull`.
- A link's reserve holds at most 131,072 pieces.
- A starting node answers `catching_up`, for up to 60 s, while a later edition reaches it or a neighbour. A start takes up to 2 s longer while a neighbour is down. The log says when a limit has closed a connection.
- A node listens only once it has caught up with changes, shares its limit on open files among its callers, and drops log lines rather than wait. `/readyz` is 503 while a sync takes over 1 s, and for up to 3 s after a start, until the nodes that it is a witness for count on it again.
- The data folder has a 2 MB file, `reserve`, so that a full disk can start. Audit entries age by running time as well as by the clock.
- The admin API has `leave` and `holdings`, the trail has `leave` and `stay`, and a link's status has `made_bytes`.
- Large bulk calls wait while 2 MiB of them are unanswered.
- New alarms: `one-copy` and `repeated-ids`. New metrics: `keybraid_recent_alarm` and `keybraid_log_lines_dropped_total`.
- `max_key_per_request` in `status` is at most `quota_keys`.
- The load generator's applications each dial for themselves when files are short. `check` fails a key within a lone node that has no keeper.
- `demo` lowers its load below eight cores, and says so. `up` ends on SIGHUP.

## `9f647e8`

### Upgrading from `7c3bf81`

Machines upgrade one at a time, with no outage. Nothing stored is lost.

1. Upgrade `keybraid` wherever you keep a copy of the operator's directory, and wherever you run `keybraid audit`.
2. Run `keybraid admin certs`, and mend each warning. A chain that `openssl verify` refuses stops working, so check your applications' and devices' own certificates with it too. A device's alternative names, if it has any, must include its host.
3. Run `keybraid admin sync`. Each CA from `trust-ca` keeps only the roles that it is seen to be used for. `admin certs` lists them, and `trust-ca FILE --role …` sets them. Do that for any CA that shows "for every role".
4. Install the new release on each machine and restart it. At a node with a standby, wait for cover before the other machine. Its data folder becomes format 4, which `7c3bf81` cannot open.
5. If any node has a standby, run `keybraid admin replace-witnesses`, and check that `status` lists no site as yet to move to new voters. Do not edit `witnesses` before then. If `status` warns that voters have standbys, add [arbiters](../docs/standbys.md#voters).

| If you | Then |
|---|---|
| Use the default `reserve_s` | It is now 2,400, not 600. Full reserves take four times the memory and disk: 6 MB for each 20 kbit/s link, and twice that in memory on an active machine with a standby. Keys are spread only once they are full. Set `reserve_s = 600` on every node to keep the old size. |
| Rely on bulk traffic drawing on the reserves | It now gets only the inflow that others leave. Make it `normal`. |
| Bring a revoked application back with `apply` | Use `admin enrol`. |
| Run `install-cert` or `drop-old-cas` in a script | They stop if they may cut someone off. Add `--yes` to go ahead. |
| Name a node to `replace-witnesses` | That is now your word that it has stopped, until you `replace` it. |
| Copied the alert rules | Take the new ones. `NodeNotReady` is part of `NodeDown`, and `CertificateExpires` of `Alarm`. |
| Copied the HAProxy recipe | The new one gives up on a silent machine sooner. The old one still works. |
| Copied the stunnel recipe | The new one speaks TLS 1.2, unless you delete one line. |
| Read the text of `status` or `audit verify` in a script | The rows of who is going without have changed, and "Unbroken" names the machine. `status --json` has only gained members. |
| Match log lines | A machine that only loses its standby no longer says "is now active". |
| Use `simulate --tune`, or pinned `search` seeds | Several constants have gone, and seeds draw other runs. |

### Added

- A machine that is past its capacity refuses the excess at once as `overloaded`, critical pairs last. `--crowded` is for many nodes on few cores.
- Arbiters: nodes with no links, which only vote. `status` and `plan --standbys` name the fewest machines that would stop a site. `admin take-over --all` ends a blackout.
- `audit verify --dir` answers for the whole network: that no ID went to two pairs, and which IDs a crash has left in doubt.
- `trust-ca --role`. CRLs in CA files, and constraints on URIs, email addresses and directory names, are obeyed.
- `status`, the dashboard and the alerts show a site that answers but cannot serve, and an application that keeps getting 401. One cause gives one page. The dashboard finds pairs of sites and standbys, and its commands can be pasted.
- For experiments: `devices = {}` for link devices of a real size, `simulate --reserve-s` and `--spread-ms`, the overload cases of `bench`, `--hasty` for `drill` and `load`, and a count of each excuse that a checker used.

### Changed

- A slave that loses a `dec_keys` reply may ask again until the key is [finished](../docs/api.md#lost-replies), not for 3 s. Such keys stay on disk for longer. Past `quota_keys` of them, the one asked for least recently goes.
- A site with a standby is voted on by nodes that have none. A machine that is losing its peers, or whose certificate is about to expire, hands over.
- Standbys cost less CPU when idle, and wait for each other when starved. A change of role wastes less link key, and is kept from distant nodes for 200 ms. A busy node takes a sixth to a quarter less CPU for each rekey.
- A busy site takes over 70 ms after its active machine falls silent, not 100. The Rust client repeats a `dec_keys` at the other machine after 20 ms.
- Handshakes yield to calls. In a rush the newest go first, and one that has waited 0.5 s is closed.
- A link saves a little key through a deep shortage, so that refusals do not come back after it. Reserves last longer in a rush. A second lane carries one byte in 32 unless the key is spread.
- Critical pairs are served first in any shortage, pairs that seldom ask take turns, and a greedy pair costs its neighbours nothing.
- `simulate`, `drill` and `check` shed no more refusals than a shortage explains, and none while a lower class is served over the same links. They fail a run that starves a pair of sites. A verdict can change.
- The systemd unit fails a start or a reload that the node fails, and never gives up restarting.

### Fixed

- A slave that timed out and asked again after 3 s lost its key.
- Keys that no master had got filled a pair's quota, and locked it out.
- A second copy of a machine that outlived the original could issue lower IDs.
- A slave could be told "not found" just after its node was paused or had lost its disk, or it had moved.
- A machine that had been replaced could wake and have an acknowledged key erased, issue lower IDs, or spend pad that its copy had spent. Each needed a second copy or an old disk too.
- A move during both a takeover and a change of witnesses could lower a master's IDs.
- A node that had lost its disk got its keys back so slowly that the other node's disk could take them with it.
- A machine could stay saturated by callers that time out and reconnect.
- Losing one machine at every site stopped the whole network.
- A network of bursty links or shielded pairs could go on refusing for good after a rush. A bulk flood emptied the reserves.
- A takeover or a crash lost audit entries without saying so.
- A CA trusted for applications could certify an operator or a node. Chains that OpenSSL refuses were accepted, and so were expired device certificates. `revoke-cert` confused two CAs of one name.
- `apply` undid `revoke`, `restrict`, `cap`, `move` and `retire-link`, and any change overwrote a certificate that had been renewed on its node.
- A node could hang when a link went silent while requests of several sizes waited.
- A link whose device gives small keys was held to about 2 Mbit/s.
- A renewed CA or a one-hour certificate raised false alarms. A malformed key ID was reported as a missing key, and a health probe as a refused caller.
- HAProxy would not start if one machine's name did not resolve.

## `7c3bf81`

### Upgrading from 0.1.0

The wire protocol has changed, so 0.1.0 nodes and new ones refuse each other, and this one upgrade needs an outage. Nothing stored is lost.

1. Run the new `keybraid admin certs`. Nodes now refuse all that is beneath a CA that has expired or was given to `revoke-cert`, so move off such a CA first.
2. Stop every node, install the new release, and start them all. Each migrates its data folder from format 2 to 3, at 0.4 s for a million audit entries. 0.1.0 cannot open it afterwards.
3. Run `keybraid admin thaw`, or `thaw --discard` if any disk is a restored copy. Do so whenever every node has restarted, as when `up` resumes.
4. Run `keybraid admin sync` from the directory that made the last change, which signs the first edition of the configuration. Run `admin pull` in any other copy.

| If you | Then |
|---|---|
| Ask for keys under 128 bits | They are refused. Set `short_keys = true` on the application and run `admin apply`, or enrol with `--short-keys`. |
| Edit `map.json`, `applications.jsonl` or `ca.pem` on a node, or post them unsigned | Edit them in the operator's directory, and run `admin sync`. Remove an application by revoking it. A node's own settings and certificate change as before. |
| Gave a name another node with `--offline` | Run `admin sync` once the network is up. Until then that master gets `catching_up`. |
| Gave `--ca-cert` an intermediate and its root | The root stays trusted until you run `admin drop-old-cas`. First run `trust-ca` again for each CA that you added that way. |
| Ran `replace` on a machine with a link simulator | Renew, and give its old `links.pem` to `revoke-cert`. From now on, install that simulator's bundle again after `replace`. |
| Renew with the same key, and then revoke the old certificate | That revokes both. Use a new key. |
| Have names in a network file that start or end with a space, or read alike | Edit them. Applications already enrolled under such names keep working. |
| Verify 0.1.0's audit exports with `--ca` | Add `--allow-unsigned`. Without `--ca` they verify as before, with a warning. Queries report 0.1.0's restarts as crashes, since it recorded no stops. |
| Recompute the audit trail's hashes yourself | New entries have a new stored kind, with `path_bits`. Old ones hash as before. |
| Look for `PASS` in a report | Test the exit status. A run whose unserved rekeys were all shed or excused now says `DEGRADED`, and exits with 0. |
| Test `status`'s exit status | It is also 1 for drift, lost cover, and up to 10 minutes after a pair was refused. |
| Purge the package | That deletes `/etc/keybraid` and `/var/lib/keybraid`. Export the audit trail first. |
| Build from source | Use Rust 1.95. `packaging/build-deb.sh PROGRAM` needs `keybraidd` beside PROGRAM. |
| Move an existing node to IPv6 | Change `0.0.0.0` to `[::]` in its `node.toml`. |

Paths in the source tree have moved, except `crates/keybraid` and `crates/client`:

| Was | Is |
|---|---|
| `crates/{core,etsi,node,store,tls}` | Under `crates/site/`. The HTTPS server is the new crate `keybraid-https`. |
| `crates/{cluster,dashboard,model,plan}` | Under `crates/operator/` |
| `crates/{check,drill,fuzzing,links,sim}` | Under `crates/lab/` |
| `fuzz/run.sh` and its corpus | `crates/lab/fuzzing/libfuzzer/` |
| `interop/` | `crates/keybraid/tests/interop/` |
| `keybraid-plot`, `keybraid-generate` | The modules `keybraid_plan::plot` and `keybraid_sim::generate` |

### Added

- [Standbys](../docs/standbys.md): a second machine takes over by itself. `--standbys`, `admin add-standby`, `remove-standby`, `hand-over`, `take-over` and `set-balancer`. Clients take two URLs, or use the HAProxy recipe.
- [`admin move`](../docs/operations.md#move-an-application) keeps an application's certificate, its acknowledged keys and the order of its IDs.
- [Cisco SKIP](../docs/skip.md), with a stunnel recipe for routers that have only a pre-shared key.
- [Signed editions](../docs/operations.md#how-a-change-spreads) of the configuration, which nodes fetch from one another. `admin apply`, `export` and `pull`, drift in `status`, and `plan --dir`.
- [An outside CA](../docs/certificates.md) that keeps its key: `keybraid request`, `admin sign` and `install-cert`. `admin add-auditor` gives a read-only role, and `admin certs` warns of expiry.
- Signed audit exports, `audit query --export` and `--events`, and `--log-format json`. The trail records changes, refused callers, each key's bits on each path, and its own gaps.
- Caps on an application's rate: `max_bits_per_s`, `admin cap` and `uncap`. The excess gets the reason `rate_limit`.
- `admin thaw`, `replace-witnesses` and `retire-simulator`.
- Several links between two nodes, hosts with only IPv6, and SAE IDs in a subject alternative name.
- `keybraidd`, the node alone, which the package runs.
- Alarms: `frozen-key`, `second-copy`, `no-cover`, `no-active`, `config-conflict`, `config-behind`, `certificate-expiring` and `quota`.
- For experiments: faults on one machine of a node, the scenario `takeovers`, `simulate --tune`, `--batch`, `--idempotent` and `--odd-size` on `drill` and `load`, and more cases in `bench`.

### Changed

- A slave that does not read its `dec_keys` reply may ask again for 3 s. That reply is marked `keybraid_possible_repeat`. The Rust client keeps an unanswered call open for its retry, and [other clients should too](../docs/standbys.md#applications).
- `dec_keys` for an ID above all that the slave's node has seen asks the master's node first. If that cannot be reached, the answer is 503 `catching_up`, not 400.
- `quota_keys` limits each pair, not each master, and collected keys never count. Revoking an application erases its uncollected keys.
- Routing carries more of the bound, and shares a shortage more fairly between sites and between pairs, so a greedy pair hurts only itself. With key to spare, no relay sees over half of a key.
- `simulate`, `drill` and `check` judge a shortage by the key that links really released, so a verdict can change. Reports list who was refused and why.
- The dashboard stays red while anyone is going without, groups alarms by cause, and works by keyboard. `up` keeps its address and token in `dashboard.url`.
- Large batches no longer stall, mixed key sizes no longer slow a stock, and fast links carry large keys at their full rate.
- An application that names itself as the other end gets 400. A metric with no samples has no HELP or TYPE line. CSV output puts `'` before a name that is a formula.

### Fixed

- Restoring every node's disk used key twice. So did a device that served part of a reply again.
- A second copy of a node left the original without link key.
- Enrolling a revoked name at another node lowered its pairs' IDs.
- A revoked certificate's ECDSA twin was accepted. So were certificates beneath a revoked CA, a named intermediate's siblings, an expired CA, and an expired certificate's open connections.
- A stale copy of the operator's directory undid revocations, and a node that had been down missed them.
- A killed `admin` command, or a full disk, left the directory half changed. An emptied `applications.jsonl` removed every application.
- Requests were refused just after several relays went silent, after a node returned with an empty disk, and in a far pair's first rekeys. A run of declined bookings could loop.
- No key came from devices that are late or slow, answer only GET, or spell IDs and base64 in their own way, and no alarm said so. Slow DNS kept nodes apart.
- SEC 1 and PKCS#1 keys, and a certificate and key in one file, did not load. Other formats now get the `openssl` command that converts them.
- A base URL that ends in a slash, a client that shuts its write side, a stray CRLF, SIGHUP during a start, and `admin … | head -1` all failed.

## 0.1.0

The first release.

- Nodes relay key over several link-disjoint paths under one-time pads, and serve it through ETSI GS QKD 014.
- They recover from crashes, old or lost disks, partitions and tampering without reusing key.
- Links take their key from the link simulator or from any ETSI 014 device.
- `demo`, `up` and `fault` run a network on one machine; `bundle` deploys one, and `admin` changes it live.
- `drill`, `simulate` and `plan` test a scenario on real processes, in virtual time and against the bound.
- A dashboard, `status`, Prometheus metrics and an audit trail show what a network is doing.

## Steps of an upgrade

Take the row for your release, and each later one.

| From | Before | Afterwards |
|---|---|---|
| 0.1.0 | Leave any expired or revoked CA. Empty each real link device, and destroy its saved state. Upgrade link simulators first. | `admin sync` from the directory that made the last change, and `admin pull` in its copies |
| `7c3bf81` | Mend each warning of `admin certs` | `admin sync`, then `trust-ca --role` for any CA that is "for every role" |
| `9f647e8` | `node --check` on each machine. Stop standbys first. | Destroy copies of data folders. `admin export`, and `apply` that file. |
| 0.2.0 | Allow 256 MiB more in each data folder | Replace or restore no machine while `one-copy` is raised. `admin replace-witnesses`. |
| 0.3.0 | Upgrade every audit collector and operator's command. Convert CA files that are not plain PEM. | `plan` again, and take the new alert rules |
