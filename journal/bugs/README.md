# Bugs

Each page says who found the bug, how it showed, its cause, the fix and its test.

<!-- Made by `python3 -m bugs known-issues --write`. -->

## Key is used twice, or is weaker than it seems

- [K1](K1.md): witnesses that had been left vouched for a backup
- [K2](K2.md): a machine that had been taken over from vouched for spent key
- [K3](K3.md): a device that got another number had its pad used twice
- [K4](K4.md): devices that went to another relay had their pad used twice
- [K5](K5.md): key outlived the devices that it came from
- [K6](K6.md): an emptied leader hid a digest under spent pad
- [K7](K7.md): a key that was sent again took one path
- [K8](K8.md): the settlement example accepts a replayed or spliced stream
- [K9](K9.md): a store of unknown size was taken for an empty one
- [K10](K10.md): the Rust client drops a key's marks
- [K11](K11.md): a process that slept through its copy trusted its memory
- [K12](K12.md): a standby that was behind became active, and its key was thawed
- [K13](K13.md): a renewed client certificate reset a device's number
- [K14](K14.md): an `id_series` cut a device off from its own past
- [K15](K15.md): a moved slave's key took one path, and was not marked
- [K16](K16.md): a status that understated the store shrank the window of spent IDs
- [K17](K17.md): a device whose CAs were changed by hand kept its pad
- [K18](K18.md): a SKIP master's key went whole through one relay after its slave moved
- [K19](K19.md): a device whose series was renamed lost its past
- [K20](K20.md): a device kept its pad when its `ca` line was removed or added
- [K21](K21.md): keys that a relay in hostile hands had seen were issued after its revocation
- [K22](K22.md): a retired link simulator's pad stayed in use
- [K23](K23.md): after an upgrade from 0.1.0, a device's repeats became pad
- [K24](K24.md): after a lost disk, a SKIP master's key went whole through one relay
- [K25](K25.md): a restart forgot which of a device's keys might be repeats from 0.1.0
- [K26](K26.md): one relay could see all of a key that was not marked
- [K27](K27.md): a sole neighbour could read a key within one node
- [K30](K30.md): 
- [K180](K180.md): IPsec traffic left in clear while strongSwan was down
- [K181](K181.md): an IPsec session outlived its key once both agents were stopped
- [K182](K182.md): a WireGuard tunnel outlives its key once both agents are stopped
- [K183](K183.md): a tunnel's traffic leaves in clear while nothing claims it
- [K250](K250.md): a replaced machine's disk gave a retry the key that its heir had issued
- [K380](K380.md): a tunnel's table stayed empty after it was flushed
- [K381](K381.md): the guard failed at boot whenever the agent could not start
- [K382](K382.md): a lease covered a WireGuard device that had lost its key
- [K420](K420.md): a collected key stayed at its master's node
- [K490](K490.md): WireGuard peers that are replaced as their agents stop pass traffic
- [K602](K602.md): a key that was read under a token is not finished, if its home learnt of that from another node
- [K609](K609.md): a key within one node comes back over one path, and has no mark
- [K611](K611.md): replacing a lost site brings its finished keys back to life
- [K612](K612.md): one key goes to two pairs, by a retry at the recovery node and then by the standby
- [K642](K642.md): an IPsec gateway's own traffic left in clear while strongSwan was down
- [K643](K643.md): an IPsec session from before the agent goes on carrying the tunnel, with no PPK
- [K654](K654.md): saved firewall rules bring an old table back, and neither the guard nor the agent replaces it
- [K664](K664.md): one ID, with its bytes, goes to two pairs through one gateway
- [K677](K677.md) (**limit**): a gateway takes a key that its peer sends again after two hours for a new one
- [K726](K726.md) (**limit**): the keys that a slave's node last gave out stay on disk while it is silent, and until they expire if it crashed
- [K733](K733.md): two nodes get the same `mask.key`
- [K734](K734.md): a key that crossed a gateway stays on both of our disks, if its master sent an `Idempotency-Key`
- [K740](K740.md): an IPsec session from before the agent carried the tunnel's traffic, with no PPK
- [K741](K741.md): a saved ruleset brought back an old firewall table
- [K744](K744.md): with over 40 local subnets, a valid tunnel.toml got no firewall
- [K789](K789.md) (**limit**): a master's former home that lies can choose the key for an `Idempotency-Key` that it guesses
- [K793](K793.md): a node that restarts within every 6 hours never renews its mask, with no alarm
- [K794](K794.md): a tunnel is no longer guarded once its file is bad, or has dropped it
- [K795](K795.md): a restart puts off the end of keys that were read under a token
- [K820](K820.md): a false `rolled-back`, and perhaps a key issued twice
- [K912](K912.md): a gateway's ready key outlives `replace --force` of a relay that saw it
- [K940](K940.md): an IPsec gateway's connection from before the guard goes on in clear
- [K941](K941.md): an overlay on an IPsec gateway leaves in clear while strongSwan is down
- [K942](K942.md): two agents in containers overwrite each other's firewall
- [K944](K944.md): an IPsec hub's own traffic to a part of a spoke leaves in clear
- [K947](K947.md): an IPsec tunnel with no session sends its traffic to another tunnel's peer
- [K948](K948.md): with nested WireGuard peers, a reload can hand one's packets to the other
- [K956](K956.md): two agents overwrite each other's firewall if each file is at the top of a volume
- [K957](K957.md): a new IPsec child's traffic takes a wider tunnel
- [K960](K960.md): an IPsec session that starts between two looks carries a tunnel's traffic
- [K961](K961.md): a WireGuard tunnel's traffic left by another tunnel
- [K967](K967.md): a translated connection from before the guard goes on in clear
- [K975](K975.md): a recovery node fetches a finished key again, and keeps it
- [K995](K995.md): a collected key is still stored long after a site was lost
- [K1002](K1002.md): a key crosses one path for a moved master's retry, and is then served with no mark
- [K1012](K1012.md): a gateway sends one key under two IDs
- [K1091](K1091.md): a WireGuard tunnel's widened subnet stays with the wider peer
- [K1092](K1092.md): a subnet that is added to an IPsec tunnel takes a wider tunnel
- [K1093](K1093.md): a revoked pair's key goes to another pair, through another gateway
- [K1114](K1114.md): a gateway with an empty disk sends one key under two IDs
- [K1281](K1281.md): a wider IPsec tunnel's other end can draw a narrower tunnel's traffic
- [K1282](K1282.md): with nested IPsec tunnels, the wider can take the narrower one's traffic
- [K1285](K1285.md): a WireGuard peer keeps all its subnets if the cut would leave it none
- [K1311](K1311.md): a moved master's retry has no mark, although the key has since reached her node over one path
- [K1361](K1361.md): a key that crossed a gateway stays on its master's disks
- [K1363](K1363.md): a standby takes a used pad for a ready key
- [K1481](K1481.md): keys that Apache HttpClient collects are never finished
- [K1502](K1502.md): a standby that has just rejoined takes a used pad for a ready key
- [K1520](K1520.md): a key that a slave read while he was away is not finished once he is back
- [K1521](K1521.md): after several lost disks, a moved slave's read keys stayed stored until they expired
- [K1720](K1720.md): one slave's late closes bring `quota` to its master's other pairs (K1481's remainder)
- [K1741](K1741.md): three new links give an ID to a second pair
- [K1744](K1744.md): the subnets that `tunnel --check` prints let traffic leave in clear
- [K2120](K2120.md) (**open**): root can give a tunnel another key or session, which passes traffic until an agent looks
- [K2140](K2140.md): keepers that come together again give an ID to a second pair
- [K2141](K2141.md): a moved slave's new home keeps a finished key that a silent holder knew of
- [K2143](K2143.md): a retired gateway's IDs go to other pairs
- [K2146](K2146.md): after a lost disk, read keys beyond a stock's newest 2,048 stayed stored until they expired
- [K2322](K2322.md): after two moves, a collected key can stay stored at its slave's former home
- [K2401](K2401.md): a key that was dropped while it was being sent again was later shipped with no bytes
- [K2403](K2403.md): after a lost disk, a key got the longest lifetime of any key between the same two nodes
- [K2404](K2404.md): a peer's key that comes to both of a gateway's machines at once can be collected under two tokens
- [K2406](K2406.md): a key that had been read came again, marked
- [K2407](K2407.md): a single-path key loses its mark if its pair's terms narrow, its source loses its disk and its destination's goes back
- [K2409](K2409.md): nine fixes did not hold while 0.4.0 ran beside 0.5.0
- [K2441](K2441.md): each restart of the master's node started a key's lifetime again
- [K2443](K2443.md) (**limit**): key is used twice after a false `thaw`, or once snapshots of running processes are resumed
- [K2445](K2445.md) (**open**): the directory keeps each mask in the clear although the machines use an HSM
- [K2450](K2450.md): a crash could put off the erasure of a read key by 24 s
- [K2451](K2451.md) (**open**): a key that its slave has read and closed on stays on both disks, and he can fetch it again
- [K2503](K2503.md): `revoke` does not erase uncollected keys within a lost site
- [K2530](K2530.md): after the master's node loses its disk, its waiting keys live ten minutes longer than `key_lifetime_s`
- [K2531](K2531.md): a restart undid a lower `key_lifetime_s` for keys that were issued under it
- [K2532](K2532.md): one late collection and one orderly restart started the minute again for all newer keys that were read under a token
- [K2567](K2567.md): a reload that lowers the proxy's `max_age_s` does not bind the key in force
- [K2651](K2651.md): a key outlives its lifetime by ten minutes once its master's node has lost its disk
- [K2852](K2852.md): `revoke` does not erase keys that came back from a stopped copy
- [K2853](K2853.md): after a move, a new key from one master started the minute again for another master's read keys
- [K2857](K2857.md): a move started the minute again if the master's node was away for 30 s
- [K2871](K2871.md): 0.4.0's `finalise` skips the upgrade's steps, and a foreign slave gets one key under two IDs
- [K2875](K2875.md): `storage-key` moves a key that was linked to another device into the bundle, without a word
- [K3021](K3021.md): after two plain moves, a key that was read under a token is given to any other call
- [K3024](K3024.md): moving a master to the recovery node revives a lost site's finished key
- [K3040](K3040.md): the proxy and the tunnel agent use single-path keys, and say nothing of it
- [K3045](K3045.md): one byte that is not UTF-8 in WireGuard's file stops the agent from barring an unsafe layout
- [K3063](K3063.md): after one cancelled collection, Python's `close` leaves other keys to be collected again
- [K3092](K3092.md): `storage-key` and `renew` still move a linked key from its device to beside the data
- [K3094](K3094.md): while a backlog is being erased, another pair's keys are served half a minute past their lifetime
- [K3097](K3097.md): `replace` silently puts the storage key beside the data, although `node.toml` kept it on another device
- [K3201](K3201.md): after a site is lost with no recovery, a key that was read there under a token can go to another call
- [K3220](K3220.md): the last keys of a backlog between sites can be collected past their lifetime
- [K3510](K3510.md): an heir issued earmarked keys that crossed a link which has just been retired
- [K3660](K3660.md): a slave's node served an expired key until its source had told it
- [K3661](K3661.md): a slave's node that had just started served any expired key
- [K3662](K3662.md): a key that only a stopped copy had got a whole lifetime again
- [K3684](K3684.md) (**open**): a finished key within a site can be fetched again after a lost disk, if its keepers had not heard
- [K3803](K3803.md): on an old disk, a key that its deed had dated took the longest lifetime of any other
- [K4040](K4040.md) (**open**): a key does not expire while its master's node waits to get it back
- [K4041](K4041.md) (**open**): a slave's node that has just started can still serve an expired key
- [K4042](K4042.md) (**open**): after an old disk, a key within a site can take the lifetime of its keepers' older keys
- [K4120](K4120.md): after an old disk, a key within a site took the longest lifetime of any other pair's
- [K4140](K4140.md): a peer's key still leaves under two tokens, if its slave lives at the gateway
- [K4143](K4143.md) (**open**): a single-path key still loses its mark after K2407's two bad disks, if the slave's node is the source's recorder
- [K4160](K4160.md): a peer's key can leave under two tokens, if a machine was out of reach as it was read
- [K4221](K4221.md) (**open**): a key that was read at a standby can be fetched again until its partner has heard
- [K4223](K4223.md) (**open**): after a lost disk, a key that nobody had dated starts its lifetime only when its bytes are back
- [K4224](K4224.md) (**open**): after a lost disk, a key that was bound before a fall of the lifetime can take the longer one
- [K4225](K4225.md) (**open**): a master's reply lacks the single-path mark that its key got while the reply waited
- [K4227](K4227.md) (**open**): after restarts and old disks, a key can take a longer lifetime that had ended before its issue

## Saved data is lost

- [L1](L1.md): a slave that cancels with the reply unread loses its key
- [L2](L2.md): a slave that is killed in mid-reply loses its key
- [L3](L3.md): a collection that cannot print, or is cancelled, loses its key
- [L4](L4.md): keys that were read crowded out one that was not
- [L5](L5.md): one pair's rekeys finished another pair's key
- [L6](L6.md): a slave that was down was taken to have moved on
- [L7](L7.md): a retry under its token got 400
- [L8](L8.md): a takeover erased the keys of a new name
- [L9](L9.md): an old disk won the vote
- [L10](L10.md): a replaced process took the node back
- [L11](L11.md): `replace` of a running machine left the revoked one active
- [L12](L12.md): One `apply` moved applications and retired their node
- [L13](L13.md): `status` was clean while keys had one copy
- [L14](L14.md): a journal that was cut to no bytes went unnoticed
- [L15](L15.md) (**open**): IDs can fall if both of a pair's nodes have a second copy, or after a false `take-over`
- [L16](L16.md): a key that a copy had loaded expired early
- [L17](L17.md): `admin` signed edits that nodes refuse
- [L18](L18.md): `remove-standby` after `replace` dropped audit entries
- [L19](L19.md): a jump of the clock emptied a quiet audit trail
- [L20](L20.md): A power cut left empty certificate and key files
- [L21](L21.md): a SKIP slave was refused its master's single-path key
- [L22](L22.md): a raised lifetime was ignored
- [L23](L23.md): a stale disk outranked the current one by a clock
- [L24](L24.md): the key that a slave asked for waited behind a backlog
- [L25](L25.md): a huge ledger lost its newest keys
- [L26](L26.md): `pull` settled a race for the minority
- [L27](L27.md): `pull` revoked an application that nobody had revoked
- [L28](L28.md): An edition that dropped a running standby left both machines serving
- [L29](L29.md): A `move` after a hand edit forgot the application's real home
- [L30](L30.md): a moved slave's deliveries left no trace in a crash
- [L31](L31.md): a crash of all a node's machines lost half a second of audit entries
- [L32](L32.md): `up --dir` overwrote a user's own CA and keys
- [L33](L33.md): 
- [L34](L34.md): `add-ca` deleted the only copy of the CA's key
- [L35](L35.md): a slave that pipelines loses its keys when replies are dropped
- [L36](L36.md): one large key blocked the restoring of all others
- [L37](L37.md): a lone machine that restarted empty overwrote its standby's disk
- [L38](L38.md): an old disk held back keys for a node that was retired
- [L39](L39.md): a moved slave never got its keys while its class was refused
- [L40](L40.md): one flipped bit in a reply loses the key
- [L41](L41.md): behind HAProxy, a slave that times out can lose its key
- [L42](L42.md): a move forgot that a slave uses SKIP
- [L43](L43.md): A running node left while the other copy of its keys was gone
- [L44](L44.md): `retire-node` checked nothing if the machine that answered was not active
- [L45](L45.md): The kept trail of a replaced machine lacked its last keys
- [L46](L46.md): A backup with an unsigned retirement could not be restored
- [L47](L47.md): After a race, `pull` carried out an unsent removal with no check
- [L48](L48.md): a restarted standby paired with a refused copy and overwrote the lone machine
- [L49](L49.md): a machine with files from before `add-standby` overwrote its standby
- [L50](L50.md): a node forgot, or never noted, that a slave uses SKIP
- [L51](L51.md): A rolling `replace` that waited for `/readyz` lost acknowledged keys
- [L52](L52.md): `replace` took away the only copy of a key whose reply the slave never read
- [L53](L53.md): `replace` overwrote the old machine's kept trail with the new machine's
- [L54](L54.md): a delivery at the master's node vanished in a crash, and was not listed as in doubt
- [L55](L55.md): A machine with a partner left with all of its trail's events
- [L56](L56.md): Two operators who each replaced a node at once took both copies of its keys
- [L58](L58.md): A node that had lost its disk retired as having left no keys
- [L59](L59.md): keys that waited for a second path kept another pair's key from its slave
- [L60](L60.md): The kept trail lacked a machine's last keys if its syncs took a few milliseconds
- [L61](L61.md): a fall of `key_lifetime_s` and a restart shortened a waiting key's life
- [L62](L62.md): With an expired operator certificate, a running machine left with no check
- [L63](L63.md): One `apply` retired a dead node and the running one that had the only copy of its keys
- [L64](L64.md): `replace` took away every copy of a key that was read under an `Idempotency-Key`
- [L65](L65.md): The `--force` that `install-cert` asks for also carried out a held-back removal
- [L66](L66.md): 
- [L67](L67.md): a fall of `key_lifetime_s` and one empty disk shortened a waiting key's life
- [L68](L68.md): a slave is told that an acknowledged key is gone
- [L69](L69.md): a node that had lost its disk retired before its keepers' shares were back
- [L70](L70.md): a restore took back a rise of `key_lifetime_s`
- [L71](L71.md): a new machine that copies a full trail drops recent entries before old ones
- [L72](L72.md): after the clocks were put back, a standby never got the audit entries that it had missed
- [L73](L73.md): a key that was asked for as the standby failed had one copy
- [L74](L74.md): a rise of the lifetime was lost while the slave's node was silent
- [L76](L76.md): 
- [L77](L77.md): a crash took back a rise of `key_lifetime_s`
- [L78](L78.md): after a restore of every node, a key that only a stray copy of a standby had was not found
- [L79](L79.md): an old disk gave a retry keys that had been erased
- [L80](L80.md): after a lost disk, a waiting call got a single-path key for a SKIP slave
- [L81](L81.md): with a relay down, a master's node never heard that its slave uses SKIP
- [L82](L82.md): a copy that led nobody could overwrite its partner's later disk
- [L83](L83.md): a rollback that no witness sees still gave a retry keys that were erased
- [L84](L84.md): an old process of a machine won the vote as its partner paired with a later copy
- [L85](L85.md): just after a takeover, an old disk won the vote and overwrote a key that both disks had
- [L86](L86.md): a key with a borrowed ID is erased when its source goes back to a disk with a later lease
- [L87](L87.md): the operator's own DNS made a running site look dead
- [L88](L88.md): an original that was cut off erases the keys that its copy issued
- [L89](L89.md): an original that was cut off ends keys that its copy gave to a retry
- [L90](L90.md): `replace` took a serving machine for dead if its partner could not tell
- [L95](L95.md): an heir to a restored disk gave a retry new keys
- [L100](L100.md): a mask's holder could retire with the only copy of a mask
- [L101](L101.md): 
- [L110](L110.md): a leader took its partner's answers to one session for the next
- [L120](L120.md): a node with a new disk could be retired before it had its facts back
- [L180](L180.md): a cancelled collection in Python lost its key
- [L200](L200.md): a disk that was lost during the upgrade took keys and tokens with it
- [L230](L230.md): a recorder erased wrapped keys as soon as a standby returned
- [L231](L231.md): an heir issued keys that its partner had told the destination to erase
- [L232](L232.md): a replaced machine erased the pledged keys that its heir had issued
- [L233](L233.md): a refused call took with it the keys that a copy had given to its retry
- [L234](L234.md): a successor threw away the facts that it had fetched
- [L235](L235.md): a wrapped key was lost if its node and its recorder both failed it
- [L250](L250.md): a restored standby passed for an heir, and erased issued keys
- [L260](L260.md): a key with one pad and no mask lost its token with the disk
- [L350](L350.md): retiring a recovered site lost the keys between its applications
- [L360](L360.md): a peer's key is not copied again after a move or a lost disk
- [L420](L420.md): a recovery node was retired with the last wraps
- [L430](L430.md): a retry's second reply erased its key at the recovery node
- [L520](L520.md): a backup left out the masks
- [L560](L560.md): an evacuation made a recovery node give up a lost site's wraps
- [L561](L561.md): a master got keys that a change of devices had just erased
- [L600](L600.md): a site that returns erases the key that a retry got at its recovery node
- [L604](L604.md): a key within a site is acknowledged before the recovery node has its mask
- [L605](L605.md): retiring a slave's former home leaves its waiting keys on one disk, with no warning
- [L607](L607.md): a key within a site rests on keepers that the site's loss cuts off
- [L613](L613.md): a site with a standby returns without the deeds that its recovery node has used
- [L620](L620.md): a home that comes back erases the key that a retry got at its recovery node
- [L621](L621.md): across a gateway, a master gets a dead key after its slave has been enrolled again
- [L623](L623.md): a recovery node gives a retry a key that has expired
- [L628](L628.md): after `take-over`, an old disk erases a key between two nodes that a retry has had
- [L629](L629.md): after a pause, a book's clock races, and ends new keys at once
- [L648](L648.md): `/entropy` does not count as a first SKIP call
- [L653](L653.md): a retry under the same token gets 400 if its IDs are in another order
- [L660](L660.md): after one lost site, a relayed key gets 503 until it expires
- [L666](L666.md): a covered gateway that loses one disk loses the trail of its crossings
- [L673](L673.md): across a gateway, a master gets keys that its SKIP slave is refused
- [L674](L674.md): a book that has not been copied gives no warning, so a later lost disk loses relayed keys
- [L679](L679.md): a void of all is repeated for 10 s, and destroys keys that were relayed after it
- [L680](L680.md): a recovery node is replaced while it has the only copy of a recovered slave's keys
- [L684](L684.md): `pull` forgets a recovery that took place on the losing side of a race
- [L687](L687.md): `pull` drops a move that was in force at a machine which is down, if its partner answers
- [L692](L692.md): `pull` merges only the part of a losing side that answering nodes hold, and drops its later moves
- [L693](L693.md): a recovery node that is set by a slower clock does not cover the keys that are waiting
- [L700](L700.md): no backup can be restored under approvals
- [L702](L702.md): after 1,000 changes on one side, the other side of a race vanishes unlisted
- [L721](L721.md): one lost disk erases the record of who got a key between two nodes, until its slave collects it
- [L727](L727.md): one bad disk block makes a running node's whole trail unreadable, old and new
- [L729](L729.md): a clock that is far ahead for a moment erases history, and the report does not say so
- [L731](L731.md): a gateway's crossings are on one disk, although its node is covered
- [L736](L736.md): a change made offline is in no trail, if a large batch follows it
- [L737](L737.md): with many pairs, a kill costs the history far more than a second
- [L747](L747.md): the Python client lost a key when its retry was cancelled as it started
- [L780](L780.md): a recovery node ends a lost site's wraps and tokens by its own `key_lifetime_s`
- [L781](L781.md): `retire-node` of a stopped site destroys the keys within it, with exit 0 and no `--force`
- [L782](L782.md) (**open**): a site with no recovery node that serves while cut off, and then loses every disk, loses those calls' audit entries, tokens and keys within it
- [L783](L783.md): a raise of the lifetime is lost, and the slave gets 400
- [L784](L784.md): a gateway ignores a raise of the lifetime, so a relayed key gets 400
- [L785](L785.md): one lost disk erases the trail of keys within a node
- [L821](L821.md): a master's retry erases the only wrap of a moved slave's key
- [L822](L822.md): a lost site that returns with another `mask.key` makes its recovery node erase the masks that it needs
- [L823](L823.md): a site with no `mask.key` acknowledges keys that its recovery node cannot open
- [L910](L910.md): a jump of a gateway's clock voids a relayed key
- [L915](L915.md): a signal during a blocking Python collection loses its keys
- [L921](L921.md): an open `batch` pipe spreads an unchecked removal
- [L922](L922.md): a recorder is replaced with a lost site's only wraps
- [L936](L936.md): `retire-node` can lose keys whose lifetime was raised by hand
- [L971](L971.md): a void that fails still ends a slave's retry
- [L992](L992.md): a void ends a slave's retry at a book that has not heard of the claim
- [L1000](L1000.md): retiring a master's former home leaves its waiting keys, and their tokens, on one disk each
- [L1070](L1070.md): a book that has dropped a damaged row gives no warning for a second
- [L1080](L1080.md): a hand-over hides a lost disk from `retire-node`
- [L1081](L1081.md): a restart forgets which audit entries have no copy
- [L1100](L1100.md): a later wrap takes an unmarked key from its SKIP slave
- [L1200](L1200.md) (**open**): a slave that drops a reply, and collects newer keys for a minute or up to a quota before it retries, loses that key
- [L1214](L1214.md): a busy node never copies its backlog of trail entries
- [L1260](L1260.md): a disk that is lost in a blackout takes its last audit entries with it
- [L1261](L1261.md): one change names only its first 10,000 enrolments
- [L1310](L1310.md): a master's former home stops her later keys from being sent to a node that lost them
- [L1350](L1350.md): a former recorder's old deed ends a key that both keepers still have
- [L1482](L1482.md): behind nginx, a slave that closes with its reply unread loses the key
- [L1490](L1490.md): a Java slave that times out and asks again gets 400
- [L1491](L1491.md): an idle node empties a device, and discards the key
- [L1493](L1493.md): `Owners` leaves before its commit, and a revocation erases another pair's key
- [L1500](L1500.md): a site lets a former recovery node erase its masks before it has stored that
- [L1541](L1541.md): a node whose recorder is far and slow loses its last audit entries with its disk
- [L1700](L1700.md): after a restore of every node, a stray copy that took a dead machine's place lost the keys that only it had
- [L1701](L1701.md): a key was lost if stopped copies at both of its ends offered it at once
- [L1702](L1702.md): a stopped copy's revoked keys hid its later ones
- [L1703](L1703.md): after a restore of every node, a copy that was stopped before `finalise` never offered its keys
- [L1747](L1747.md): a link loses its reserve, uncounted, when its witnesses come back
- [L1800](L1800.md): a standby lacks the audit entries of a commit that outlasts its session
- [L2000](L2000.md): a node that is between two recorders gives slaves keys with one copy of their audit entries
- [L2001](L2001.md): after a restart, a busy pair loses a key that its slave has only just read or asked for again
- [L2125](L2125.md): after `finalise` and a move, a key from 0.4.0 was refused to a SKIP slave
- [L2271](L2271.md) (**limit**): an imported key is lost with all disks of its gateway and its slave's node
- [L2273](L2273.md) (**limit**): a link discards its reserve when its witnesses restart together
- [L2311](L2311.md): audit entries are lost if a node with no standby and its recorder each lose a disk, however far apart
- [L2405](L2405.md): the test that a relayed key outlives a move and its gateway's disk failed once
- [L2410](L2410.md): a key within a site that has no wrap yet gets none once its slave has moved
- [L2411](L2411.md): a waiting key was missing from a copy of its node's files
- [L2414](L2414.md): a full link seemed to draw a third of a device's key, where the manual says a fifth
- [L2444](L2444.md) (**limit**): a key is lost if both of its nodes lose their disks before one has sent it to the other
- [L2452](L2452.md) (**open**): at its master's limit, a slave whose call timed out loses that key
- [L2562](L2562.md): after a dead connection, the Java client loses its last key in an `abort` or a crash
- [L2565](L2565.md): the end of a reply is lost if its reader has half-closed, and stops reading for some minutes
- [L2590](L2590.md): while the far device is down for seconds, a link draws and drops the near one's whole store, uncounted
- [L2850](L2850.md): after a takeover, an acknowledged key expires early, and its slave gets 400
- [L2856](L2856.md): `retire-node` loses a key within a silent node, if its one neighbour is back on a very recent copy
- [L2870](L2870.md): applying the Kubernetes manifests takes running pods' keys away, so they cannot start again
- [L2872](L2872.md): Python's `close` finishes a key that a cancelled collection never returned
- [L3023](L3023.md): moving a master to the recovery node loses an acknowledged key of a lost site
- [L3042](L3042.md): `backup` to a link or a pipe exits with 0, and the archive does not get there
- [L3060](L3060.md): the proxy's new probes reset a connection whose sender has closed in order, and its last bytes are lost
- [L3064](L3064.md): with real link devices, an apply from another directory still leaves a pod unable to start
- [L3222](L3222.md): a key within a site that comes back to an old disk gets a lifetime that has since been lowered
- [L3481](L3481.md) (**open**): an apply from a directory that lacks a pod's `gateway.toml` removes it from the pod
- [L3550](L3550.md): a revoked slave's `delivered` is not copied again after a lost disk
- [L3551](L3551.md): audit entries stay on one disk once a dead recorder is retired, or a dead standby removed
- [L3553](L3553.md): `finalise` turns a full audit trail over many times, which erases its starts and gaps
- [L3700](L3700.md): a standby that was away for longer than a full trail lasts misses its entries, and the site counts as covered
- [L3720](L3720.md): audit entries stay on one disk once their recorder's standby is removed
- [L3721](L3721.md): a `delivered` at a recovery node is not copied again after a lost disk
- [L3723](L3723.md): while a node's standby is down, its recorder does not fetch audit entries again
- [L3725](L3725.md): a moved slave that goes on collecting keeps his bare keys from being wrapped
- [L3742](L3742.md): a link drops its near device's whole store while the far one answers 404 to everything
- [L3785](L3785.md): a link drops its near device's whole store if the far one's key service alone is out for 40 s
- [L3801](L3801.md): the search fails an heir that starts without a key between two applications of its own site
- [L3862](L3862.md): a link drops its near device's whole store, if the far node restarts while its device's key service is out
- [L3881](L3881.md): an old disk ended keys before it had heard of a rise, if the slave's node was silent for a few seconds
- [L3902](L3902.md): retiring a dead site left its waiting keys on one disk with no alarm
- [L4043](L4043.md) (**open**): once a dead site is retired, its waiting keys stay on one disk
- [L4121](L4121.md): once a recovered site is retired, one keeper's lost disk freed the token of a key that its slave had
- [L4260](L4260.md) (**open**): a key that was kept from refused calls expires early

## A revocation does not hold, or one caller stops a node

- [A1](A1.md): a revoked name's keys came back when it was enrolled again
- [A2](A2.md): a handshake that straddles a revocation is served for good
- [A3](A3.md): `pull` undid a CRL's revocations
- [A4](A4.md): forged editions keep a revocation from coming into force
- [A5](A5.md): a revocation is ignored after a failed write, while a disk hangs, or beside invalid settings
- [A6](A6.md): A renewed auditor's earlier certificate outlived `revoke-cert`
- [A7](A7.md): An earlier release's `admin` widened a CA and lifted a restriction
- [A8](A8.md): After an upgrade, `apply` undid `restrict`, `cap`, `move` and `retire-link`
- [A9](A9.md): `audit` accepted an export that a revoked machine signed
- [A10](A10.md): one stranger's certificate chain stalls a node
- [A11](A11.md): strangers' hellos keep all new callers out
- [A12](A12.md): a peer or a revoked operator fills a node's memory
- [A13](A13.md): one caller's large bodies or pipelining delay a critical pair
- [A14](A14.md): keys that had been sent outlived a revocation
- [A15](A15.md): keys taken from a standby during `revoke` survived it
- [A16](A16.md): A leaked key was certified again
- [A17](A17.md): A node that missed the operator's move to another CA served a revoked application for good
- [A18](A18.md): A restored backup that rotated the operator's certificate undid later revocations
- [A19](A19.md): a hand-over wiped out a master's debt under its cap
- [A20](A20.md): A hand edit revived a revoked certificate
- [A21](A21.md): `remove-standby` left a `[dial]` line
- [A22](A22.md): `replace` missed a certificate from a renewal that lost a race
- [A23](A23.md): `revoke` turns a leaked certificate into another application's
- [A24](A24.md): Earlier nodes ignored a CRL and a CA's limits in silence
- [A25](A25.md): A race voided a `revoke` and a `retire-link`
- [A26](A26.md): a site that was down during `revoke` serves the revoked application as it starts
- [A27](A27.md): the slave's node delivered a revoked master's keys
- [A28](A28.md): `apply` withheld a restriction from a name that was enrolled again
- [A29](A29.md): A large CRL stopped every later change
- [A30](A30.md): `install-cert` revived a revoked certificate of an application's own CA
- [A31](A31.md): a move wiped out a master's debt under its cap
- [A33](A33.md): A saved removal that could not go ahead held up `revoke`
- [A34](A34.md): `revoke` did not erase keys whose owner the master's node had forgotten
- [A35](A35.md): a name that was revoked at the upgrade left its keys to its next holder
- [A36](A36.md): `install-cert` revived a certificate that was revoked by a hand edit
- [A38](A38.md): A `retire-node` that lost a race to `renew` held up every later change
- [A39](A39.md): the upgrade left a revoked auditor's earlier certificate working
- [A40](A40.md): A `replace` that lost a race to `renew` left the old machine in service
- [A41](A41.md): After a revocation that went ahead and a `pull`, `install-cert` revived the revoked certificate
- [A42](A42.md): a lost `replace --host` that was held back blocked `revoke` and `sync --force`
- [A43](A43.md): a name that was enrolled again while its site waited after the upgrade kept the revoked holder's keys
- [A44](A44.md): after a colleague's renewal and a `pull`, `revoke-cert` left an auditor her access
- [A45](A45.md): a node that was down serves a revoked application while a later edition is arriving
- [A46](A46.md): a thief's key comes alive at the next revocation of its name
- [A47](A47.md): a starting node serves a revoked application if its neighbours are starting too
- [A48](A48.md): a disk from before the upgrade gives a revoked holder's keys to the name's next holder
- [A49](A49.md): a starting node serves under its old files while its neighbours fetch the new ones
- [A50](A50.md): a starting node forgets an awaited edition while it fetches an earlier one
- [A51](A51.md): every contact sends a starting node the whole edition, twice, so A45 needs no very slow line
- [A52](A52.md): a change made while a node starts ends its wait for the one that it missed
- [A53](A53.md): a starting node's wait ends if it asks for files while its neighbours are replacing them
- [A54](A54.md): a node in its first minute stops serving while a change arrives
- [A55](A55.md): a constrained CA certified another member's name
- [A56](A56.md): the trail did not say who was given control, or how a setting changed
- [A57](A57.md): a revoked application was served while DNS was down
- [A58](A58.md): a file that could not be replaced left a change half made
- [A59](A59.md): `audit verify` passed an export by anyone
- [A60](A60.md): a node two steps from the holder serves a revoked application
- [A61](A61.md): an edition from release 0.2.0 holds up no start
- [A190](A190.md): a revoked application is served across a cut that has healed
- [A192](A192.md): `pull --force` undoes a revocation of which nodes have only the head
- [A260](A260.md): a stream of revocations put off an erasure for as long as it lasted
- [A370](A370.md): a power cut during an upgrade took away the way back
- [A480](A480.md): one operator's 65th revocation never reached a node that had been off
- [A481](A481.md): an approval counted whatever had become of its certificate
- [A482](A482.md): `pull` believed an edition that lacked approvals
- [A483](A483.md): what one operator revoked was taken in, or undone, unchecked
- [A490](A490.md): a restart or takeover gave a capped master a new lead
- [A622](A622.md): a revoked master's keys stay good behind a gateway
- [A662](A662.md): a revoked master's keys can still be collected behind a gateway
- [A672](A672.md): a machine that `replace` has revoked still gets errands, and its word makes a key `relayed`
- [A677](A677.md): a peer whose certificate has expired is served for as long as it keeps its connection
- [A688](A688.md): a name that is revoked and enrolled again in one batch keeps its guarantees
- [A700](A700.md): one operator's revocation is lost once his certificate has expired
- [A701](A701.md): the rule pins an application's earlier key, and shuts out its present one
- [A702](A702.md): an auditor's certificate works although nobody has approved it
- [A703](A703.md): name constraints that come with a CA's renewal are ignored
- [A704](A704.md): `revoke-cert` revokes only the first CA of a file that `trust-ca` took whole
- [A705](A705.md): a revoked P-256 key works again with its point compressed
- [A706](A706.md): if the edition that turns approvals on loses a race, the machines that took it obey nobody again
- [A746](A746.md): `trust-ca` silently drops a part of a joined file, so a revoked certificate gets keys
- [A753](A753.md): after a CA changes its key, its CRL revokes nothing that the old key signed
- [A787](A787.md): any two nodes can feign a recovery, and choose an `up_to` that no true one outranks
- [A788](A788.md): with a read-only configuration, one lost disk undid a node's revocations until it caught up (A58's remainder)
- [A791](A791.md): a CA that is constrained only by IP address or directory name could certify any application
- [A792](A792.md): under approvals, one operator can crowd out another's revocation, and one is refused while a race is unsettled and a machine is down
- [A920](A920.md): `apply` does not take a revoked name out of `peers`
- [A934](A934.md): `revoke` before `pull` spares a name that was enrolled again
- [A935](A935.md): nodes pass on only about 60 revocations during a race
- [A937](A937.md): a revocation made during a race is lost once its signer expires
- [A945](A945.md): `revoke-cert` on a holder's chain lifts its CA's name constraints
- [A950](A950.md): after a gateway has gone back to 0.3.0, a revocation leaves its earlier keys alive abroad
- [A953](A953.md): the upgrade swaps a renewed CA's name constraints for its earlier ones
- [A972](A972.md): a revocation while the gateway's disk is lost voids nothing
- [A991](A991.md): the answer to one void settles another, so a revoked master's keys live on abroad
- [A1011](A1011.md): enrolling a name again leaves its voids on one disk
- [A1014](A1014.md): a void that the peer refuses raises no warning
- [A1112](A1112.md): a peer gets an answer about another peer's revoked pair
- [A1240](A1240.md): voids that the peer refuses keep later ones from being sent
- [A1241](A1241.md): the warning ends while a void has yet to reach the far slave's node
- [A1242](A1242.md): retiring a gateway drops the voids that it owes, and their warning
- [A1291](A1291.md): a gateway is retired before it knows that it owes voids
- [A1484](A1484.md): a bundle that is one change behind undoes `revoke-cert`, once all nodes restart
- [A1580](A1580.md): a `pkcs11:` URI was read as a path, and printed with its PIN
- [A1746](A1746.md): a stopped gateway retires with voids owed, after a `restrict`
- [A1960](A1960.md): a machine whose key's token is away heard of no revocation, and served revoked applications over open connections
- [A2200](A2200.md): a revoked application gets a key as a cut heals
- [A2402](A2402.md): a revoked caller got a key as a cut healed, once, in CI
- [A2408](A2408.md) (**open**): a revocation among other changes in a batch file, or under approvals, waits behind a large change
- [A2442](A2442.md) (**open**): a node that is cut off goes on serving a revoked caller
- [A2449](A2449.md): a slave abroad can collect a key again after its master's revocation
- [A2592](A2592.md): after a revocation, a pair's latest key stays good abroad while other pairs' long-collected keys are voided
- [A2873](A2873.md): the Java client takes keys from servers whose certificates the Rust client refuses
- [A3047](A3047.md): `revoke` waits in silence while `approve` asks its question, or `export` is in a pager
- [A3095](A3095.md): `revoke` still waits while `apply --dry-run` is in a pager
- [A3482](A3482.md): the Java client judges some rare certificates differently from the Rust one
- [A3685](A3685.md): a file of revocations waits behind a large change
- [A3864](A3864.md): a file of revocations waited behind a large change, if one of its names is revoked already
- [A4142](A4142.md): a file of revocations still waited behind a large change, if it spelt a revoked name in another Unicode form

## Wrong answers

- [W1](W1.md): a final 400 or 401 from an old directory
- [W2](W2.md): in a move both nodes gave 401
- [W3](W3.md): a machine with no role gave final answers
- [W4](W4.md): a key that was read came back
- [W5](W5.md): after a lost disk, a master's retry got new keys
- [W6](W6.md): `audit query` believed a damaged block
- [W7](W7.md): `/readyz` was wrong both ways
- [W8](W8.md): the follower's device reported an eavesdropper unheard
- [W9](W9.md): commands gave wrong verdicts
- [W10](W10.md): Five slips in `admin`
- [W11](W11.md): two runs shared serial numbers, and IDs went back after a crash loop
- [W12](W12.md): A node that was linked later had no witnesses
- [W13](W13.md): `status` stopped starting relay, and counted keys that could not be had
- [W14](W14.md): `Connection: close` cuts off a large batch
- [W15](W15.md): three slips at the interfaces
- [W16](W16.md): the alert rules give false, missing and double pages
- [W17](W17.md): `quota` for a pair that had collected every key
- [W18](W18.md): a collected key was recorded as expired
- [W19](W19.md): full reserves hid a cut link and a shortage
- [W20](W20.md): settings that cannot work were taken
- [W21](W21.md): Slips with certificates, advice and `audit verify`
- [W22](W22.md): slips in files, `drill`, `plan` and `up`
- [W23](W23.md): the dashboard says things that are untrue
- [W24](W24.md): the Rust client gives up early, and reports a refusal as a timeout
- [W25](W25.md): a node with no links counted as retired
- [W26](W26.md): applications that share a common name count as one caller
- [W27](W27.md): an old disk delivered finished keys after a second restart
- [W28](W28.md): three kinds of trouble give no page
- [W29](W29.md): a machine with no role answered `status` with 0 keys
- [W30](W30.md): three slips of the operator's tools
- [W31](W31.md): evidence was dropped while a second copy of the call was answered
- [W32](W32.md): `certificate-expiring` clears as a busy application is shut out
- [W33](W33.md): two slips at the clients
- [W34](W34.md): a retry got IDs below those of a takeover
- [W35](W35.md): behind the HAProxy recipe, a slave that closes after each call never finishes a key
- [W36](W36.md): a moved slave's read key came back after a hand-over
- [W37](W37.md): `status` stayed at 0 beside keys of another size
- [W38](W38.md): a moved slave's collected key was recorded as expired
- [W39](W39.md): `/readyz` gave 200 while the standby's hung disk stopped every `enc_keys`
- [W40](W40.md): a key that was read came back after a move
- [W41](W41.md): a key that a moved slave asked for in vain was never recorded as expired
- [W42](W42.md): after its source restarted, a collected key was recorded as expired
- [W44](W44.md): a moved master's IDs went back after a quick restore of every disk
- [W45](W45.md): after a move, the old node listed a served pair as going without
- [W46](W46.md): two wrong answers about keys that are gone
- [W47](W47.md): a standby listed a served pair as going without
- [W48](W48.md): `status` stayed at 0 for a pair at one node
- [W49](W49.md): two moves of one master at once gave it two homes, and its IDs went back
- [W50](W50.md): a node whose every sync outlasted a call said that it was ready
- [W51](W51.md): A revocation that went ahead was reported as missing from every node
- [W52](W52.md): a count that was seldom refreshed hid a cut link
- [W53](W53.md): `node --check` refused a node that had missed a retirement
- [W54](W54.md): an order that was put back was charged twice against its cap
- [W55](W55.md): an old disk brought back a finished key between two applications of one node
- [W56](W56.md): a master's retry gets other keys
- [W57](W57.md): `thaw` from a directory that had missed a node skipped its guard
- [W58](W58.md): `close` left read keys collectable after a switch of machines
- [W59](W59.md): one stall of a covered machine listed a pair that was served
- [W61](W61.md): a machine that was leaving said that it was ready
- [W62](W62.md): after a lost disk, a master's retry got other keys if its slave had moved
- [W63](W63.md): the trail did not name the relays that saw a local key's shares again
- [W64](W64.md): a crash of the slave's node had a collected key recorded as expired
- [W65](W65.md): after a lost disk, a master's retry got other keys if its class had changed
- [W66](W66.md): a key that ended first at the slave's node was never recorded as expired
- [W67](W67.md): a moved slave's old node gave a final 400 for a live key
- [W68](W68.md): a machine with a map from before its standby served on borrowed serial numbers
- [W69](W69.md): after `remove-standby` and a lost disk, a master's retry got other keys
- [W70](W70.md): a node that started cut off stopped waiting for its slave's former home
- [W71](W71.md): a moved slave's old node repeated a key with no mark
- [W72](W72.md): one large call left the `quota` alarm raised
- [W73](W73.md): a refused share raises `shortage`, although no call was refused
- [W74](W74.md): a replaced machine recorded delivered keys as expired
- [W75](W75.md): a retry got the keys that its call had given up
- [W76](W76.md): an old disk recorded a key that was read as expired
- [W77](W77.md): a key that its slave had been sent got no late memo
- [W78](W78.md): the wait for a former home was spent on calls that could get no key
- [W79](W79.md): another application's move marked first replies as possible repeats
- [W80](W80.md): a retry got new keys before its slave's former home had time to answer
- [W81](W81.md): `one-copy` stayed raised for keys that no disk had
- [W82](W82.md): after two racing moves, a slave's old node repeated a key unmarked, and denied a live one
- [W83](W83.md): in a conflict of editions, a slave got a final 400 or 401 for a live key
- [W84](W84.md): a node that was restored to before a slave's move issued lower IDs
- [W85](W85.md): a dropped reply let a second fetch overtake the evidence that another was read
- [W86](W86.md): a slave that moved to its master's node got a key again at its old node, unmarked
- [W87](W87.md): after a long outage, a retry got a key that its slave's node had dropped
- [W88](W88.md): after a lost disk, a retry got the keys of an attempt that had been refused
- [W89](W89.md): a retry gets new keys if the slave's node has erased the first for a revocation that the master's has not heard of
- [W90](W90.md): an altered small shipment passed its check once in 256
- [W91](W91.md): a slave got a final 400 for a key that it could collect later
- [W92](W92.md): wrong reports after a cut or a lost site
- [W93](W93.md): two false pages
- [W94](W94.md): the dashboard misled
- [W95](W95.md): `sync` reports success while nodes wait for a lost edition
- [W98](W98.md): a restart ends a token's last 3 s
- [W110](W110.md): an original that was cut off denied a key that its copy had issued
- [W111](W111.md): a move took its ceiling from a machine that its copy had outdone
- [W180](W180.md): `tunnel --check` passed files that could never work
- [W210](W210.md): a far stock in a shortage said `warming_up`
- [W250](W250.md): a moved pair's call overtook one that waited for its keepers
- [W270](W270.md): an idle site with a standby said `catching_up` for any wait that ran out
- [W380](W380.md): a city's dashboard left out pairs that start in another city
- [W430](W430.md): a retry got new keys after a recovered site's recorder lost its disk
- [W440](W440.md): a recorder dropped a site's facts for another node's view
- [W450](W450.md): a peer hears `voided` for a key that the slave has
- [W451](W451.md): a voided key is delivered after a move and an old disk
- [W452](W452.md): a key that only a silent machine remembers is denied, or repeated with no mark
- [W453](W453.md): a node of 0.2.0 gives out keys that never cross
- [W470](W470.md): a healthy start turned the headline amber for ten minutes
- [W520](W520.md): advice gave a file's name as a command
- [W530](W530.md): `voided` for a key that a second copy of a machine gave out
- [W531](W531.md): an ID falls across a gateway, beside a second copy
- [W532](W532.md): a final 401 for a name that has been enrolled again
- [W560](W560.md): a deposed run's unconfirmed keys are replayed, and IDs fall
- [W561](W561.md): expired keys fill a quota while the witnesses are away
- [W570](W570.md): recovered applications were listed as going without
- [W571](W571.md): a site that had run out of key was forecast to last 10 s
- [W580](W580.md): a site that came back from a recovery gave a retry a second key
- [W603](W603.md): a retry gets a final 400 if the recorder had only part of its batch
- [W606](W606.md): a finished key is given out again at its slave's next home
- [W610](W610.md): a site with an empty disk tells its recovery node that a live key is gone
- [W615](W615.md): `move` to the home of a recovered application exits with 0, and does nothing
- [W624](W624.md): a moved slave's shielded key is marked as single-path
- [W625](W625.md): a home that returns on an empty disk disowns a live key, so a retry gets a second one
- [W626](W626.md): a retry gets a final 400 if the recorder has only part of its batch
- [W640](W640.md): with a recovery site in its URL, our client turns a 401 into `catching_up`
- [W652](W652.md): after one slow call, `close` leaves collected keys for another caller
- [W663](W663.md): `relayed` for a key whose pad a revocation has erased
- [W665](W665.md): a void leaves alive a key that its application never had
- [W669](W669.md): an ID falls across a gateway after a standby has come and gone
- [W670](W670.md): an asynchronous void gets 202, and is then neither done nor acknowledged
- [W671](W671.md): three answers differ from ETSI GS QKD 020 V1.1.1
- [W676](W676.md): `audit query --id` finds nothing for a key that came from a peer
- [W677](W677.md) (**limit**): a master can get a key that a revocation abroad has ended, until the peer's void arrives
- [W678](W678.md): one changed bit in `crossings.db` gives the slave a different key, with 200
- [W679](W679.md): `status` and the metrics show nothing while every call across a gateway is refused
- [W681](W681.md): `evacuate --back` brings nobody back to a home that they reached by an earlier evacuation
- [W682](W682.md): `finalise` from a stale copy of the directory converts the data folders while a machine still runs 0.2.0
- [W683](W683.md): a running recorder is taken out with the only record of a node's retries
- [W685](W685.md): `move` and `evacuate` exit with 0 and do nothing for an application that has been recovered
- [W686](W686.md): after two moves race, a moved master's IDs fall at a site whose two machines are on different sides
- [W694](W694.md): `pull` silently undoes a `finalise` that lost a race
- [W695](W695.md): the upgrade from 0.2.0 loses the tokens of keys within a node that had lost its disk
- [W700](W700.md): `admin certs` never sees an application's certificate that was installed under approvals
- [W701](W701.md): `sync` exits with 0 while a machine lacks one operator's revocation
- [W702](W702.md): a delta exits with 0 while its node awaits an edition and serves nobody
- [W703](W703.md): a name's new holder inherits the revoked one's guarantee
- [W704](W704.md): `pull` says that it took a change which lost a race
- [W705](W705.md): `approve` skips the checks on a machine that does not answer, and acknowledged keys get a final 400
- [W720](W720.md): an old or empty disk goes unnoticed by `audit` if its machine has a partner
- [W722](W722.md): a report charges a pair for the time down of a site that it has left
- [W724](W724.md): retention overtakes an export, which exits with 0 and is then called a forgery
- [W725](W725.md): a hand-over takes keys out of the report
- [W728](W728.md): settings that a node takes at its start are in no trail
- [W730](W730.md): two refusals at a standby that is cut off become one long episode, although the pair was served between them
- [W732](W732.md): `audit query` finds nothing for a key that is in the trail, and exits with 0
- [W751](W751.md): `admin batch` exits with 0 and does nothing, for a file whose lines end in CR
- [W763](W763.md): a guarantee ends when its slave is recovered
- [W764](W764.md): `plan` takes keys within a site for free, and reports ample supply in a shortage
- [W765](W765.md): after a cut, `plan --dir` says that a guarantee "survives the loss of any link"
- [W767](W767.md): while one site is down, no alert tells of a dead machine at any other
- [W768](W768.md): in a shortage, `plan --peak` counts retries as demand, and a batch as one key
- [W783](W783.md): nineteen places in the manual contradicted each other
- [W786](W786.md): a retry gets a second key after `move`, after a minute across a gateway, or after `evacuate --stopped`
- [W790](W790.md): after a restart, an ID with other bytes is called `relayed`, so the two ends differ
- [W799](W799.md) (**open**): a cut link raises no alarm while its reserve is full and its device's count stands still
- [W900](W900.md): a clock that is behind for a moment makes the history seem to begin early
- [W906](W906.md): a batch that was half collected under 0.3.0 gets a second set of keys
- [W907](W907.md): after an old disk, a half-collected batch gets a second set of keys
- [W914](W914.md): a node goes on after a failed sync of `crossings.db`, and looks healthy
- [W923](W923.md): `--offline` skips the checks on retiring a lost site
- [W924](W924.md): the trail omits changes to two-person control
- [W925](W925.md): a machine's trail lacks approvers and lost races
- [W931](W931.md): a node that recalls half a batch answers its retry with 400
- [W932](W932.md): a key that has only lapsed frees its token at the recovery node
- [W951](W951.md): under approvals, `finalise` takes effect with no check of the machines' releases
- [W955](W955.md): our client gives a replayed ID its key after a failed collection
- [W959](W959.md): a chosen challenge joins two settlement streams
- [W970](W970.md): `relayed` for a key that a refused call had named, and that has been dropped
- [W990](W990.md): a late change of `version_4_ids` makes a pair's IDs fall
- [W993](W993.md): a revoked caller's new connection is closed, with no 401
- [W1007](W1007.md): a new recovery node never fetches the tokens of a retired home
- [W1021](W1021.md): once a master's old home is retired, its tokens are on one disk
- [W1022](W1022.md): after going back, the trail reports an edit that nobody made
- [W1023](W1023.md): an export that was cut short passes, if another follows it
- [W1024](W1024.md): a report charges a recovered pair for its lost site
- [W1026](W1026.md): a former home is retired before it has handed over its tokens
- [W1030](W1030.md): a site whose two disks go back unseen ignores its recorder, and a retry gets a second key
- [W1040](W1040.md): a false word that a machine has stopped is taken while others hear it
- [W1041](W1041.md): `apply` makes a node `relay_only` while applications live there
- [W1082](W1082.md): `finalise --force` enters a word that the operator never gave
- [W1083](W1083.md): `--stopped` is taken while a node that is no neighbour hears the machine
- [W1111](W1111.md): `status` warns of voids for a pair that both sides have revoked
- [W1190](W1190.md): in a race, a home and its recovery node both issue to one master
- [W1201](W1201.md): after a lost disk, new keys outlive their lifetime
- [W1210](W1210.md): `report` counts keys for calls that a gateway refused
- [W1212](W1212.md): `report` counts a retry again after a restart or a move
- [W1215](W1215.md): an export that resumes in a new file is called a forgery
- [W1262](W1262.md) (**limit**): a clock that is put forward as its machine reboots counts as time down
- [W1263](W1263.md): an old disk goes unnoticed if its partner never saw the entries that it lacks
- [W1264](W1264.md): `report` can miscount keys at a takeover, a move or a gateway's refusal
- [W1292](W1292.md): the warning of voids outlives a retired gateway that saw them through
- [W1300](W1300.md): after a collector is killed, its files are refused unless they are joined
- [W1321](W1321.md): a slow hand-over makes `report` count collections twice
- [W1342](W1342.md): `report` miscounts a foreign slave's keys while a site's two machines run different releases
- [W1353](W1353.md): a disk that may be old forgets the token of a key that has just been finished
- [W1492](W1492.md): an empty folder with a new storage key passes for a new machine
- [W1561](W1561.md): an orderly stop of a busy gateway is recorded as a crash
- [W1600](W1600.md): a gateway drops optional extensions
- [W1680](W1680.md): `plan --dir` calls one busy pair "674 pairs"
- [W1681](W1681.md): a machine's death has no row in the history, and 8 s without cover read as 2
- [W1721](W1721.md): after a takeover, `audit verify` can say that an ID went to two pairs when only one got it
- [W1940](W1940.md): a site that keeps pausing has a green headline, and its takeover no reason
- [W1941](W1941.md): in a shortage the dashboard lists equal links, and not the one to upgrade
- [W2020](W2020.md): a restart that waits for its recorder says that too few witnesses answer
- [W2080](W2080.md) (**limit**): a key that waits across its master's move and a restart can be marked as single-path although it took two
- [W2122](W2122.md): a read-only bundle with a key from `request` answers every change with 500
- [W2123](W2123.md): `explain` gives the wrong step for four faults
- [W2124](W2124.md): `doctor --config` passes some machines that are short of CPU
- [W2144](W2144.md): a pair that had always refused one path got marked keys after a move
- [W2145](W2145.md): overlapping calls of one pair could be answered out of order as the recorder changes
- [W2160](W2160.md): a command said that nothing was changed, after its revocation had gone ahead
- [W2161](W2161.md): a void of all keys missed one whose call had met a full queue
- [W2210](W2210.md): a slave that had moved to its key's source could get the key again after reading it
- [W2270](W2270.md) (**open**): after a lost machine or a move, `report`'s counts can be off by its `in_doubt`
- [W2274](W2274.md): `doctor` passed rare long stalls, and failed frequent short ones
- [W2280](W2280.md): a delta with nothing to save exits with 0 while a machine lacks the change
- [W2310](W2310.md): a collected key can be recorded as `expired` if its slave's node then loses its disk
- [W2320](W2320.md): the search sent a moved slave's call to a copy whose daemon would not admit it
- [W2321](W2321.md): after `move --stopped`, a retry gets new keys if the home's recorder has lost its disk
- [W2400](W2400.md): a retry gets new keys after several disks are lost at once
- [W2412](W2412.md): a proxy that is killed just as it connects gives its program an orderly close
- [W2413](W2413.md) (**open**): `doctor` can call a site fit whose rare stalls make rekeys late
- [W2446](W2446.md): another node's copies can push a node's own entries out of its audit trail
- [W2448](W2448.md): calls that overlap on two connections may be answered out of order
- [W2457](W2457.md): a lone machine that was replaced as the manual says fails `audit verify`
- [W2500](W2500.md): a master that moves away and back within 3 s of a refused call gets a lower ID
- [W2501](W2501.md): after one old or lost disk, a retry gets a second key although the recorder has its token
- [W2571](W2571.md): a plain restart of the called proxy raises `bad_records_total`, the alarm for tampering
- [W2598](W2598.md) (**open**): a peer's key is taken under an ID that one of our own pairs has, so one ID goes to two pairs
- [W2600](W2600.md): a void of all is answered `voided` while all but the latest 1,024 keys can still be collected
- [W2621](W2621.md): `explain` says that nothing was wrong in a period when the pair was refused at a node that it has since left
- [W2622](W2622.md) (**open**): an application whose certificate has expired gets no keys, and `explain`, `doctor` and `status` say that all is well
- [W2623](W2623.md): `report` lists an orderly restart as a takeover from a machine that "was paused, or short of CPU"
- [W2624](W2624.md): for a read-only bundle, a second `storage-key --no-wait` exits with 0 and makes no new key
- [W2625](W2625.md): a restored directory has no Kubernetes manifests, and no later change writes them
- [W2741](W2741.md): in a pod, a node whose sync has failed is restarted on the same disk, and `status` is clean
- [W2760](W2760.md): `explain` blames a healthy site's start or witnesses for refusals that an unfinished move causes
- [W2761](W2761.md): ten seconds of 401s page the operator nearly a minute after they have ended
- [W2762](W2762.md): after a blackout, links that are filling each raise tickets that they "will be dry within 5 minutes"
- [W2763](W2763.md): a collector saves exports that an expired certificate signed, and its file then fails `audit verify`
- [W2851](W2851.md): a retry gets a second key after the new home's lifetime, while the first still waits
- [W2854](W2854.md): W2501 also gives a second key to a retry within a site that has a recovery node
- [W2855](W2855.md): W2500's falling ID also comes with far keepers, and with `evacuate --back`
- [W2874](W2874.md): `sync` silently undoes a renewal on the machine, if the new certificate ends sooner
- [W2876](W2876.md): `node --check` and `doctor` pass a storage key that does not open the data
- [W2878](W2878.md): between a move's two proposals, a slave does collect new keys, against the manual
- [W2890](W2890.md): the dashboard's advice on which link to upgrade moves among links that are alike
- [W2891](W2891.md): a forecast can say that a site's key holds while its pair is refused for want of key
- [W2892](W2892.md): after a machine is killed, `report` can count too few keys, and state no doubt
- [W2893](W2893.md): the timeline said that nothing was on record when filtered by `alice->bob`
- [W2894](W2894.md): after each takeover, more keys count as uncollected although every key was collected
- [W2895](W2895.md): the timeline's rows were out of order after a takeover
- [W2896](W2896.md): after the takeover that it had advised, the dashboard said to find who had restored the disk
- [W2897](W2897.md): the dashboard cut off long advice and showed backticks, and a report was too wide for a phone
- [W3020](W3020.md): after `move --stopped`, a retry gets a second key if its token came from a home that has been retired
- [W3026](W3026.md): after a lost disk, a retry gets a second key if its slave has moved and the pair has been shielded
- [W3044](W3044.md): a gateway's machine with no `gateway.toml` passes every check, and counts as cover
- [W3061](W3061.md): after more than 256 collections at once, the Python client gives a replayed ID its key again, with no mark
- [W3080](W3080.md): a recorder that was replaced while it was cut off passes for whole, and a retry gets a second key
- [W3098](W3098.md): in a second copy, `renew` of a machine whose key is in a token exits with 0 and renews nothing
- [W3221](W3221.md): a machine can answer a call after it has been taken over from, if the call came before
- [W3300](W3300.md) (**limit**): a machine that has been taken over from can still answer a call that was made before that
- [W3301](W3301.md): a retry got an ID below the heir's, from the disk of a machine that had been taken over from
- [W3483](W3483.md): `tunnel --check` passes a value that strongSwan refuses
- [W3530](W3530.md): with slow disks, a token's reply left before its deed if only the standby was cut off from the recorder
- [W3552](W3552.md): a collected key is still recorded as `expired` after a short rollback, if the recorder has restarted
- [W3681](W3681.md) (**open**): a witness that lies can make a trail record an old disk or a replacement
- [W3682](W3682.md) (**limit**): a retry gets new keys if its node and all of its witnesses go back to disks from before the recorder was named
- [W3683](W3683.md): a node goes on after a failed sync of its next storage key
- [W3722](W3722.md): after a lost disk, a finished key within a site comes back, and is recorded as `expired`
- [W3724](W3724.md): a collected key is recorded as `expired` if its slave has moved away and back
- [W3740](W3740.md): a node whose sync fails as it starts is restarted on the same disk
- [W3780](W3780.md): an emptied disk passes `audit verify` if its witnesses have each lost a disk before
- [W3781](W3781.md): a node that runs short of open files for a moment stays down, as after a failed sync
- [W3782](W3782.md): a trail records a replacement that nobody made, after its machine's keys have changed
- [W3783](W3783.md): a collector's exports report one old disk or crash anew, each time that a recorder's trail turns over
- [W3786](W3786.md): on a release build, a finished key within a site is still recorded as `expired` after a lost disk
- [W3787](W3787.md) (**open**): a full recorder drops later own entries while it keeps earlier ones
- [W3802](W3802.md): a retry can get a new key if both of its site's disks go back, and the first machine to lead then dies
- [W3821](W3821.md): the log says that a standby is back when it has just fallen silent
- [W3880](W3880.md): before `finalise`, a retry gets new keys if release 0.5.0 succeeds a site that was still fetching its deeds
- [W4020](W4020.md): a refused `hand-over` blames the witnesses where the standby is too slow
- [W4060](W4060.md): a site that has lost its quorum names no silent witness if their standbys answer
- [W4141](W4141.md): across a gateway, a late retry for several keys can get a final 400
- [W4161](W4161.md): after a machine with a slow disk is killed, `report` can count too few keys, beyond its doubt

## Replies that are lost

- [C13](C13.md): a part of W11: both of a node's machines won the vote
- [C17](C17.md) (**open**): a slave that takes a whole reply, drops it and calls again on that connection loses the key, unless it sends an `Idempotency-Key`

## Something stops or hangs

- [S1](S1.md): `remove-standby`, or a refused `apply`, stopped a site
- [S2](S2.md): sites moved to arbiters that were not installed
- [S3](S3.md): Only the first of three arbiters voted, and retired voters were kept
- [S4](S4.md): a blocked standard error hangs every call
- [S5](S5.md): a rush of callers, with few open files, stops the node
- [S6](S6.md): a full disk could not start with a lower `[audit] megabytes`
- [S8](S8.md): a hung far device stalled the link's other devices
- [S9](S9.md): a host name defeats the client's deadline
- [S10](S10.md): the stunnel recipe does not start again after a kill
- [S11](S11.md) (**open**): standbys on too few cores take over needlessly, and calls can hang
- [S12](S12.md): one empty `Shelve` kept a node from starting
- [S13](S13.md): a false report or an altered secret did lasting harm
- [S14](S14.md): a voter remembered an incarnation from a wrong clock
- [S15](S15.md): a stopping machine won the vote, and exited with it
- [S16](S16.md): a machine whose disk had just hung took the node
- [S17](S17.md): a deaf machine took the vote
- [S18](S18.md): One host stopped a site that was said to need three
- [S19](S19.md): A second operator stopped or rolled back the link simulators
- [S20](S20.md): small stores at both ends stopped a link for good
- [S21](S21.md): the Rust client fails for 40 s once its connections go silent
- [S22](S22.md): a crash of the slave's node left a pair refused
- [S23](S23.md): keys that expired together stalled a site
- [S24](S24.md): with two sites, a restarted node hands over no key while the other is down
- [S25](S25.md): health checks crowd each other out
- [S26](S26.md): No other copy of the directory could follow a change of CA
- [S27](S27.md): SIGTERM never stopped a node with a slow disk
- [S28](S28.md): An offline change of CA locked the operator out
- [S29](S29.md): the Rust client sticks to an overloaded machine
- [S30](S30.md): A node that was down during `pull` refused every later edition
- [S31](S31.md): `revoke-cert` of one operator's key locked out another operator
- [S32](S32.md): with few open files, idle connections bury others' health checks
- [S33](S33.md): the settlement stream dies if the receiver's node is down at the first key
- [S34](S34.md): An edition shut out the operator who brought it
- [S35](S35.md): a master with many slaves had a pair refused for an hour
- [S36](S36.md): one SKIP call stopped the keys of a name's next holder
- [S37](S37.md): a file system that reports no size was taken for a full one
- [S38](S38.md): Keys that a retired node had never issued kept its slaves' nodes from leaving
- [S39](S39.md): a small store at only the far end stopped its link
- [S40](S40.md): a hand-over failed after the two machines' dials had crossed
- [S41](S41.md): `pull` kept a lost `replace` but spoilt its bundle
- [S42](S42.md): a refused copy of the standby turned SIGTERM into a site that stayed stopped
- [S43](S43.md): a stopping machine with a slow disk hung calls
- [S44](S44.md): `quota` for a pair that had collected every key
- [S45](S45.md): After a device's client certificate was renewed, no other copy of the directory could reach a standby
- [S46](S46.md): a shared Rust client stopped its own pair with `quota`
- [S47](S47.md): `pull` did not keep a `remove-standby` that had lost a race
- [S48](S48.md): Voters could be retired from under a lone machine
- [S49](S49.md): a short cut left a site without cover for a minute
- [S50](S50.md): a forced removal that lost a race retired its node's links
- [S51](S51.md): While a removal was held back, `apply` made only the retiring half of a rewiring
- [S52](S52.md): a revoked application's signing request failed a whole batch
- [S53](S53.md): under a disk quota, a lower `[audit] megabytes` did not let a node start
- [S54](S54.md): calls that a slow disk refused filled the master's quota for an hour
- [S56](S56.md): after an empty disk, a spur blocked every local call with a token
- [S57](S57.md): a busy site was never covered again by a machine with a slowish disk
- [S58](S58.md): with a slowish standby, SIGTERM stopped the site
- [S59](S59.md): SIGTERM within a second of one slow sync at the standby stopped the site
- [S60](S60.md) (**limit**): large keys that follow a moved slave can fill a thin link
- [S61](S61.md): a pair with no uncollected keys is refused for `quota`
- [S63](S63.md): a removal dismissed a site's only machine, if the partner had stopped during the export
- [S64](S64.md): after two calls overlap, a connection finishes no key
- [S65](S65.md): the Rust client's `close` waited 2 s for each connection
- [S66](S66.md): two devices at one address with different series locked the directory
- [S67](S67.md): a node whose certificate was from a CA that lost a race was cut off
- [S68](S68.md): a machine gave way while its witnesses' disks hung, and pairs within the node stopped
- [S69](S69.md): each refused `remove-standby` renewed the keys that it waited for
- [S70](S70.md): two copies of a machine both went on, under different lists of witnesses
- [S71](S71.md): with the standby active, a busy pair within its node made every `remove-standby` fail
- [S72](S72.md): a late memo to a silent node had a retry refused
- [S74](S74.md): a reserve of very many small pieces kept its link from opening again
- [S75](S75.md): for an hour after a lost disk, a takeover left retries refused until the partner was back
- [S76](S76.md): after a lost disk, keys that are sent again can fill a thin link
- [S77](S77.md): one hand-over set off others without end
- [S78](S78.md): each probe sent the ledger again
- [S79](S79.md): a lossy standby took the node from a healthy machine
- [S80](S80.md): one site's restart made another take over
- [S81](S81.md): a flapping neighbour made a healthy site change roles
- [S82](S82.md): far nodes became a city's voters
- [S83](S83.md): a device that forbade expired keys stopped its link
- [S84](S84.md): nodes never connected over a path that drops large packets
- [S85](S85.md): a host with a final dot matched no certificate
- [S86](S86.md): the reserve file held no space where zeros are free
- [S87](S87.md): a device with old cipher suites gave no key, and nothing said why
- [S88](S88.md): a shielded pair within a site gets no keys if it asks for too many and all other sites are far
- [S89](S89.md): a node never starts serving on lines that break within each piece
- [S90](S90.md) (**open**): a site among a minority of its witnesses stops if its standby restarts
- [S95](S95.md): a machine that had given way would not relieve its partner for a minute
- [S100](S100.md): 
- [S110](S110.md): two copies of a machine took turns for ever if their witnesses were far off
- [S140](S140.md): a first session was opened under a secret that was gone
- [S180](S180.md): the first good key after failures still waited out their pause
- [S181](S181.md): a WireGuard slave that dies in a rekey leaves the devices on different keys
- [S182](S182.md): an IPsec connection that named its certificates never loaded
- [S191](S191.md): a revocation that loses a race of deltas leaves every node waiting
- [S200](S200.md): the small example did not come back from a blackout with one relay missing
- [S250](S250.md): neither of two copies stopped, after a replayed announcement
- [S251](S251.md): a proposal that was never chosen held up a move
- [S252](S252.md): a lone node on long, lossy lines replaced its recorder without end
- [S253](S253.md): a copy stopped a healthy node whose witnesses were far
- [S300](S300.md): a call just after a restore went unanswered
- [S320](S320.md): the history could take the room that the store needs
- [S350](S350.md): a key within a lost site did not follow its slave beyond the recovery node
- [S351](S351.md): a retry waited for pads that no keeper would send
- [S370](S370.md): an export that was killed and resumed left a file that could not be read
- [S420](S420.md): on far, lossy lines, a pair that asks for the largest batches gets none
- [S421](S421.md): a recovered pair stopped when its recovery node lost its disk
- [S460](S460.md): with slow syncs, a pair can be refused long after a fault
- [S480](S480.md): a machine that missed a change of `approvals` took no later change
- [S560](S560.md): a restarted node is slow to fetch a backlog from a far recorder
- [S561](S561.md): a normal slave's backlog is slow to follow it
- [S601](S601.md): a large retry at a recovery node never ends, and burns link key without limit
- [S608](S608.md): a dead former recorder stops every call with a token at the recovery node
- [S614](S614.md): a node waits for ever for a recorder that `remove-standby` has taken away
- [S627](S627.md): calls that a slow peer refused fill the quota beyond a gateway, and stop the pair for an hour
- [S641](S641.md): our client stays with a cut-off home, although its recovery site serves it
- [S644](S644.md): WireGuard that restarts with its saved key passes nothing until the next rekey
- [S645](S645.md): adding a child to an IPsec tunnel stops the whole tunnel
- [S646](S646.md): an agent that got another identity was blocked for good by its old table
- [S647](S647.md): the guard of a route-based IPsec tunnel cut the gateway off the network
- [S649](S649.md): the settlement stream never starts if the receiver's site is far away
- [S650](S650.md): with one of two name servers down, our client never connects
- [S651](S651.md): a tunnel agent never tries the second address of its peer
- [S661](S661.md): pads that nobody can collect fill the quota, and stop a pair for `key_lifetime_s`
- [S668](S668.md): pairs whose far node is down starve healthy pairs across the gateway
- [S675](S675.md): with a slow peer, a pair gets no key at all
- [S677](S677.md): one refused pair turns every pair's keys to the peer's silent machine
- [S678](S678.md): while a gateway's disk hangs, its peer's calls get no answer
- [S689](S689.md): a backup has `gateway.toml` but not the files that it names, so the restored bundle cannot start
- [S690](S690.md): a race whose losing side names a new recovery node can never be settled, and then no revocation can be made
- [S691](S691.md): `pull` retires a node that is an application's recovery node, and the next restart of its home sends it there
- [S700](S700.md): whoever has missed the machines' new keys cannot catch up
- [S701](S701.md): an approved removal that must wait stops every other approval
- [S702](S702.md): operators cannot renew their certificates under approvals, and are locked out when those expire
- [S703](S703.md): `pull --force` can never be approved, and trying it stops all approvals
- [S704](S704.md): a machine whose new key loses a race is shut out
- [S705](S705.md): a race cannot be settled once the smaller side's signer has expired
- [S723](S723.md): after a full disk, a lower `[audit] megabytes` cannot start a node that was erasing a reserve
- [S735](S735.md): an export that is cut within a character makes the collector's whole file unreadable
- [S742](S742.md): an agent that gets a new SAE ID is blocked for good by its own old table
- [S743](S743.md): a large set in the machine's own firewall stopped every tunnel
- [S745](S745.md): a WireGuard peer with thousands of `AllowedIPs` gets no key
- [S748](S748.md): WireGuard that restarts with its saved key passes nothing until the next rekey
- [S749](S749.md): adding a child to an IPsec tunnel stops the children that were up
- [S750](S750.md): a forked Python process's own client never connects, if its parent was waiting for DNS
- [S766](S766.md): the runbook for a lost site stops the streams that were recovered
- [S796](S796.md): some seeds of the fault search stalled, with no proved cause
- [S797](S797.md): takeovers miss rekeys on machines that are short of CPU
- [S798](S798.md) (**open**): a site is not recovered if its recorder is lost too, or its line loses 20% to 30%
- [S905](S905.md): keys of refused calls stop a pair once the slow disk is replaced
- [S911](S911.md): across a gateway, our client stays with a cut-off machine although its partner serves
- [S916](S916.md): one odd member spoils a device's whole reply
- [S943](S943.md): an IPsec session to an excepted subnet stops whenever the tunnel has no key
- [S946](S946.md): `revoke-cert` on a trusted CA's chain with a missing link revokes the root
- [S952](S952.md): a peer's key from before an upgrade cannot be collected after a lost site
- [S954](S954.md): a gateway's upgraded standby relays no key, which stops the peer's streams
- [S958](S958.md): a tunnel inside a wider one drops its own IKE
- [S962](S962.md): with two IPsec children, a gateway cannot send to its own subnets
- [S964](S964.md): `revoke-cert` on a CA's chain with a missing link revokes the root
- [S965](S965.md): an old table blocks an agent that has a new folder and a new name
- [S966](S966.md): a new IPsec child stops its tunnel after a boot
- [S968](S968.md): an IPsec gateway's answers stop when their server stops listening
- [S994](S994.md): `take-over` exits with 0, and the node goes back to waiting for its recorder
- [S1003](S1003.md): a retry waits for a mask that will never come, although the former home has the key
- [S1005](S1005.md): a master that returns to a home is refused for keys that its slave has long passed
- [S1010](S1010.md): one pair decides the form of every pair's IDs
- [S1013](S1013.md): a void of many long keys never ends
- [S1020](S1020.md): `finalise` stops a master that was evacuated with `--stopped`
- [S1025](S1025.md): `evacuate` exits with 0 before the tokens have followed
- [S1060](S1060.md): a call that goes to both machines is refused for the quota that it has just filled
- [S1090](S1090.md): an IPsec tunnel gets no more keys once a child leaves its file
- [S1110](S1110.md): a WireGuard tunnel's widened subnet goes to no peer
- [S1113](S1113.md): an IPsec tunnel stops if a child leaves only one end's file
- [S1211](S1211.md): under approvals, `finalise --force` stops a master whose former home is down
- [S1213](S1213.md): `finalise` exits with 0 before moved masters have their tokens
- [S1220](S1220.md): a far pair's refused calls burn all the key of the last path
- [S1280](S1280.md): an IPsec slave keeps a session that lacks a child, and ends the whole one
- [S1283](S1283.md): the firewall drops an IPsec tunnel's traffic to a subnet that it lists inside another
- [S1284](S1284.md): a tunnel stops if its `peer` is saved in another Unicode spelling
- [S1290](S1290.md): exports stay with a peer's evacuated gateway
- [S1293](S1293.md): repeated voids spend a peer's rate, and healthy pairs are refused
- [S1294](S1294.md): an upgraded gateway exports nothing while the master's node runs 0.3.0
- [S1301](S1301.md): a default route for one subnet stops that subnet's site tunnel
- [S1302](S1302.md): an IPsec slave keeps the second session in a row that lacks a child
- [S1320](S1320.md) (**open**): a first recovery node stops a master's keys while one of its site's machines is down
- [S1352](S1352.md): a source asks its keepers the same question at every answer
- [S1480](S1480.md): 600 trusted CAs ended every TLS handshake, and 300 shut out Java
- [S1483](S1483.md): `set-balancer` after `add-ca` cut off a site's applications
- [S1501](S1501.md): an heir believes a deed of a key that it has ready, and stops
- [S1540](S1540.md): a slave's repeat is refused for good while its node's recorder is far away
- [S1740](S1740.md): a gateway's new link stops every peer's keys
- [S1742](S1742.md) (**open**): a new gateway stops every peer's keys until its keepers have run
- [S1743](S1743.md) (**open**): a restart stops every peer's keys while a gateway's neighbour is dead
- [S1745](S1745.md): for three nested IPsec tunnels, `--check` prints subnets that differ at the two ends
- [S1820](S1820.md): after an evacuation with a backlog, a site's machines took over from each other without end
- [S1980](S1980.md): one peer can take all of a proxy's connections
- [S2121](S2121.md) (**open**): a program that ends during an overdue call to its HSM can crash
- [S2212](S2212.md): a pair within a site got no keys if its keepers were far and slow, and its recorder was near
- [S2220](S2220.md): SIGTERM while the standby was held up stopped the site
- [S2272](S2272.md) (**open**): tokens wait if a master's emptied former home and its new one's disk are lost
- [S2300](S2300.md): a stream of changes can hold up `admin` for minutes in a large network
- [S2415](S2415.md): when thousands of callers reconnect together, calls hang at the door
- [S2416](S2416.md) (**open**): a large network on stalling hosts misses rekeys, and changes roles needlessly
- [S2417](S2417.md): one short stall of the standby, and then a kill, stops the site
- [S2418](S2418.md): a cut that reaches the partner first stops the site, even before the machine dies
- [S2420](S2420.md) (**open**): far past capacity, a site with a standby answers late or not at all
- [S2421](S2421.md): a node's locked memory grows without end, unless it has the package's setting for its allocator
- [S2422](S2422.md): a site gave no key for 3.4 s although every witness had answered
- [S2423](S2423.md): a retry is refused for good if its key has outlived two masks, its slave has moved, and its node loses its disk
- [S2424](S2424.md) (**open**): a pair gets no keys after the faults have ended
- [S2425](S2425.md) (**open**): with a million waiting keys, a restart takes about 5 s and a hand-over 300 ms
- [S2426](S2426.md): after a blackout, a node can refuse connections for over 2 s
- [S2453](S2453.md) (**open**): calls with new tokens can be refused for a whole key lifetime after a blackout, or after `--stopped`
- [S2454](S2454.md) (**open**): a gateway refuses every peer's key while most keepers of its register are down
- [S2560](S2560.md): one byte of TCP urgent data stalls a stream through the proxy, and is itself lost
- [S2564](S2564.md): a full proxy with many services runs out of open files, and then stops for good
- [S2566](S2566.md): the proxy never notices that a program's machine has gone, and defeats the other program's keepalive
- [S2568](S2568.md): rounds that the slave cannot finish fill the pair's quota, and stop a proxy or tunnel long after the repair
- [S2572](S2572.md): when the calling proxy stops, a target with unread input is never reset, and its write hangs
- [S2594](S2594.md): after a peer's outage, a master that sends tokens gets `quota` for all its pairs until the refused calls' keys expire
- [S2595](S2595.md): after a slow spell at the far gateway, all of a master's pairs stay stopped until keys that nobody was given expire
- [S2599](S2599.md): a slow device that keeps up with its link gives no key at all while it has a backlog
- [S2620](S2620.md): a `renew` that misses a machine with its key in an HSM blocks that machine's renewals, and every later change exits with 1
- [S2626](S2626.md): `replace` exits with 0 but makes a bundle that cannot start, if `node.toml` names the machine's key by a URI
- [S2627](S2627.md): two machines that run `storage-key --wrap` at once can leave one, which exited with 0, unable to open its data
- [S2629](S2629.md): once a lost site is retired, moving either application stops retries for its keys within the site
- [S2650](S2650.md): a recovery node is accepted for a site that can never be recovered, and nothing says so
- [S2700](S2700.md) (**open**): calls hang for seconds in a takeover by a machine that restarted 3 s before
- [S2730](S2730.md): the disruption budget lets a site's second machine be evicted while its first has no pod
- [S2731](S2731.md): eight calls that an outage has left waiting keep a machine from its token after that is back
- [S2732](S2732.md): after one failed `C_Finalize`, a machine never initialises its token's module again
- [S2733](S2733.md): a machine whose token takes 400 ms or more for a signature does not rejoin after a restart
- [S2735](S2735.md): a removed machine's pod stays in the cluster and spends the disruption budget, so no other pod can be evicted
- [S2736](S2736.md): a program that uses our client libraries leaves its session open in the token as it ends
- [S2738](S2738.md): a Python client with a wrong key label ends its program's own sessions with the token
- [S2739](S2739.md): the package's upgrade fails if a tunnel agent's PIN is a systemd credential
- [S2740](S2740.md) (**open**): after a large enrolment in a network that has never run, its pods get no Secret
- [S2821](S2821.md): after a move of busy slaves, their masters' node floods its line, stops other pairs and grows without end
- [S2822](S2822.md): a standby with an empty disk needs twice its partner's disk and memory, and may never give cover again
- [S3000](S3000.md): once a backlog has filled a site's recorders, its calls with tokens stop for good
- [S3001](S3001.md) (**open**): a hub's backlog kills the relay that becomes its recorder
- [S3002](S3002.md) (**open**): waiting keys fill a node's disk, and the manual's remedy does not start it again
- [S3003](S3003.md): short stalls keep a busy site from ever being covered, and each one lengthens the wait
- [S3041](S3041.md): an IPsec tunnel that is taken out of the file drops its subnets' traffic until strongSwan is reloaded
- [S3043](S3043.md): after another copy renews a node that is down, this copy can send that node no settings
- [S3046](S3046.md): a mistyped mark in one IPsec tunnel passes `--check`, and stops every IPsec tunnel of the machine
- [S3065](S3065.md): callers that have ended keep their seats at the called proxy, which can then refuse every connection for good
- [S3075](S3075.md): the new alarm `no-recovery` makes an upgraded machine unreadable to 0.5.0's commands, and the roll never ends
- [S3076](S3076.md): `evacuate --stopped` stops a recovered master's tokens for an hour, although its recovery node has them all
- [S3077](S3077.md): a recorder that was replaced while it was down puts a stopped home's tokens in doubt for an hour
- [S3078](S3078.md): a recovered site cannot be retired, if its slave's recovery node was changed while a key waited
- [S3090](S3090.md): a standby that is stopped during its copy cannot go back to 0.5.0, which exits with "stored record is damaged"
- [S3091](S3091.md): a full quota still stops a peer whose calls have over 128 keys, or keys of two sizes
- [S3093](S3093.md): while a peer is silent, a master that sends tokens has no bound on its keys, which grow for a whole lifetime
- [S3220](S3220.md) (**open**): after a lost disk, keys are sent again at no more than 40 kB a second
- [S3221](S3221.md): a new home that loses its disk doubts tokens that its own recorder has
- [S3480](S3480.md) (**open**): after `move --stopped`, new tokens wait an hour if the site's recorder has only restarted
- [S3593](S3593.md): after every node is restored, a shielded pair that asks for batches can get only `shortage` for over 30 s
- [S3620](S3620.md) (**open**): a site that needs new keys while its standby is stalled cannot lose its other machine
- [S3621](S3621.md) (**open**): at a gateway and its neighbours, a short stall of the standby and then a kill stops the site
- [S3642](S3642.md) (**open**): after a lost disk, the keys that several stocks send again can fill a thin link
- [S3701](S3701.md): after a lost disk, a site serves nobody until its recorder has sent the deeds of every waiting key
- [S3703](S3703.md): on a line of 10 Mbit/s, a standby that has restarted begins its copy again and again
- [S3704](S3704.md): a recovery node stops its own pairs while it takes over a lost site's backlog
- [S3705](S3705.md): a lost site's backlog holds up every call with a token at its recovery node
- [S3741](S3741.md): a link stays dry for hours if its far device drops a backlog and answers 503 or an empty batch
- [S3743](S3743.md): one unanswered call starves a link for good, if its far device takes 2.5 s over each
- [S3744](S3744.md): a far device that limits its rate of requests starves its link once there is a backlog
- [S3760](S3760.md) (**open**): after a lost disk, a backlog still holds up its own retries, and some sites altogether
- [S3784](S3784.md): a link stays dry for hours if its far device drops a backlog and stops serving its status
- [S3820](S3820.md): a site that loses its witnesses during a stall of its standby serves nobody, although both machines run
- [S3861](S3861.md): a restart keeps a link dry for hours, if its far device answers 503 for a dropped backlog
- [S4044](S4044.md): a restart gave each waiting key its own copy of its pair's names
- [S4100](S4100.md) (**open**): a site that loses its witnesses just after its standby serves nobody, although the standby has restarted
- [S4101](S4101.md): a link stayed dry for good, if its far device answers 503 for dropped keys and its near one is slow

## Not served in 200 ms, or not refused at once

- [P1](P1.md): new connections are closed with no answer
- [P2](P2.md): a call is held for a second as a node starts
- [P3](P3.md) (**open**): a site that is starved of CPU refuses `dec_keys`
- [P4](P4.md): on a busy host, the largest calls can make critical ones miss
- [P5](P5.md): a refused critical batch starved other pairs for 14 s
- [P6](P6.md): `shortage` with ample supply, just after a fault
- [P7](P7.md) (**open**): a hub can refuse shielded rekeys for minutes after a rush
- [P8](P8.md) (**open**): a rekey can be missed when three machines fail silently in turn
- [P9](P9.md) (**open**): an overload refuses flows that need no scarce link
- [P10](P10.md): one relay's hung disk had calls refused while another path was full
- [P11](P11.md): many uncollected keys slowed a takeover
- [P12](P12.md): devices with allowed habits starved their link
- [P13](P13.md): a machine that had handed over went on emptying a small device
- [P14](P14.md): A hung link simulator held up every change
- [P15](P15.md): a slow link refused everything until it held 2.5 kB
- [P16](P16.md) (**open**): young links with rare bursts refuse up to 0.16% of rekeys
- [P17](P17.md): `demo` fails on two cores
- [P18](P18.md): a moved slave's `dec_keys` was refused as `overloaded`
- [P19](P19.md): a batch that was refused for lack of a second path starved other pairs
- [P20](P20.md): one witness's restart during a cut made a node discard its reserves
- [P21](P21.md): a node waited again for a witness that had died long before
- [P22](P22.md): a moved bulk slave's backlog took the link key of critical pairs
- [P23](P23.md): one greedy pair had another site's two-path pair refused
- [P24](P24.md): a stopping machine said `overloaded`, so its callers stayed
- [P25](P25.md): a cut of about 5 s and one witness's restart still discarded the reserves
- [P26](P26.md): one moved slave's dead backlog got another's live keys refused
- [P27](P27.md): restarting the arbiters one at a time discarded every site's reserves
- [P29](P29.md): one slowish disk at a covered site costs three rekeys in ten
- [P30](P30.md): A last machine that was being removed refused `dec_keys` as `overloaded`
- [P31](P31.md): one neighbour's slow disk stopped every pair within a lone node
- [P32](P32.md): a spur on a node's fastest link marked all its local keys as single-path
- [P33](P33.md): `hand-over` gave up when a stall sent the role back
- [P34](P34.md): 
- [P35](P35.md): a count that stayed at 0 gave one key a request
- [P36](P36.md): keys that reached the far end late were fetched one at a time
- [P37](P37.md): one device's small far store throttled the link's other devices
- [P38](P38.md): a far device that lost its store stopped the link for minutes
- [P39](P39.md): disks within the limit refuse calls with an `Idempotency-Key` at a lone node
- [P40](P40.md): shares of keys that had been sent were restored at any price
- [P41](P41.md): a slow device's link stayed down long after its far end was back
- [P42](P42.md): a dropped key was sent again over and over
- [P43](P43.md): stopping every machine for an upgrade discarded reserves
- [P44](P44.md): late keys and a small far store throttle their link
- [P45](P45.md): 
- [P46](P46.md) (**open**): a split between first and second machines can leave sites on both sides
- [P47](P47.md): one normal application empties its site's reserves
- [P48](P48.md): a pair that asked for far less than its share was refused
- [P49](P49.md): a call's deadline started again after the queue
- [P50](P50.md): `demo` had no slack
- [P51](P51.md) (**open**): an active machine that loses packets can drop its healthy standby
- [P52](P52.md) (**open**): a standby that loses packets can hold up the active machine
- [P53](P53.md): longer check values cost capacity where key is thin
- [P110](P110.md): bulk is refused on young links that have key to spare
- [P111](P111.md): a survivor lost a tie to its dead heir's ballot
- [P140](P140.md): lost shielded keys went back slowly over a thin, dry link
- [P193](P193.md): retiring one link suspends guarantees that would have survived its cut
- [P194](P194.md) (**open**): an edition that enrols 250,000 applications at once can take a node past 256 MB
- [P195](P195.md): with a million applications, a revocation could take 20 s
- [P196](P196.md): guaranteed keys are refused in a cut that follows another link's repair
- [P210](P210.md): greedy pairs took a modest far pair's keys
- [P212](P212.md): in a shortage on bursty links, modest pairs lost up to 7%
- [P250](P250.md): key went by one path while its destination changed machines
- [P260](P260.md): after a lost disk, pairs could get `shortage` for 1.3 s
- [P300](P300.md): a mainland pair's second lane went overseas
- [P301](P301.md): keys bound ahead drained the trunks that calls needed
- [P302](P302.md): after a takeover, a stock's only key waited for another
- [P303](P303.md) (**open**): slow pairs between cities are refused well below the bound
- [P310](P310.md): in a stream, revocations waited for earlier moves and for handshakes
- [P311](P311.md): being one delta behind cost a node as much as a new map
- [P312](P312.md): each move made every stock in the network send a message
- [P340](P340.md): refusals outlasted a repair by 6 s
- [P370](P370.md): a long report named healthy machines as silent
- [P380](P380.md): far pairs were refused while a map without areas spread
- [P410](P410.md): on slow disks, a flood of large calls makes critical ones miss
- [P420](P420.md): a restarted node's first refusals were late
- [P460](P460.md): past a machine's rate of handshakes, new callers wait with no refusal
- [P530](P530.md) (**open**): a gateway refuses calls once syncs take over 20 ms
- [P531](P531.md) (**open**): slow disks and lossy lines get some calls refused
- [P550](P550.md): at 97.5% of the bound, up to 0.17% of rekeys are missed
- [P560](P560.md): a restart with a backlog can make refusals 40 ms late
- [P561](P561.md): a call is refused early when both of its sites change machine
- [P667](P667.md): when one of a gateway's two machines stops, every pair misses a rekey
- [P678](P678.md): on a 50 ms line to its gateway, a pair misses a rekey every minute
- [P738](P738.md): over a line of 10 Mbit/s, `audit query` gets nothing from ten healthy nodes
- [P752](P752.md): `recovery`, `behind` and a tunnel's `peer` take two Unicode spellings for two names
- [P760](P760.md): a guarantee within one site is booked for less link key than it burns
- [P761](P761.md) (**open**): in a shortage, new guarantees that ask at one moment can be refused
- [P762](P762.md): another pair's keys that are sent again take a guarantee's link key
- [P769](P769.md): after a hand-over, bulk pairs get `shortage` although supply is nearly three times demand
- [P799](P799.md): in a lasting shortage, pairs that seldom ask lose rekeys
- [P800](P800.md): very slow links elsewhere make an ample link refuse its only pair
- [P913](P913.md): one revoked pair spoils a peer's whole acknowledgement
- [P930](P930.md) (**open**): with a recovery node and two witnesses, one other node can stop a site
- [P933](P933.md): a site that has lost its disk waits for its recovery node
- [P973](P973.md): a repeat gets 503 while the slave's node runs release 0.3.0
- [P1001](P1001.md): a moved master waits while its former home goes through every waiting key
- [P1004](P1004.md): a moved master's old tokens are never freed while its former home counts as recovered
- [P1006](P1006.md): after a lost disk, a moved caller's key waits behind the whole backlog
- [P1031](P1031.md): a standby that wakes during a hand-over waits for the machine that is stopping
- [P1221](P1221.md) (**open**): unused guarantees can cause a shortage until links have saved key for them
- [P1222](P1222.md): a far pair is restocked with keys that it refuses
- [P1223](P1223.md): one short pause has batches refused for ten seconds
- [P1224](P1224.md): a far pair that rekeys every ten minutes is refused
- [P1226](P1226.md): a call over the quota waits, and is told `overloaded`
- [P1265](P1265.md): a restarted node's first turn can make a refusal late
- [P1295](P1295.md): a void for a restricted pair is refused for good, and its key lives on
- [P1330](P1330.md): a pause is taken for a flood of handshakes
- [P1331](P1331.md) (**open**): a site with a far recorder refuses each new token for a key within the site once
- [P1340](P1340.md): an acknowledgement for a moved pair is repeated for hours
- [P1341](P1341.md): a gateway with an empty book refuses a restricted pair's void for good
- [P1400](P1400.md): a planned hand-over stopped pairs within a site that use tokens
- [P1542](P1542.md): a local shortage left its worst pair of sites just under 80% of a fair share
- [P2040](P2040.md) (**open**): a cut that spreads from peer to peer can cost a covered site a rekey
- [P2201](P2201.md): past its capacity, a gateway serves few rekeys in time
- [P2213](P2213.md): with slow disks, takeovers at several sites can be followed by a false shortage
- [P2250](P2250.md): an heir waited for the hung disk that its partner had given way for
- [P2428](P2428.md) (**open**): far past capacity, refusals take the machine from callers that ignore its hints
- [P2430](P2430.md) (**open**): at 70% of the peak, a takeover is found late, its heir is busy with chores, and callers do not come
- [P2431](P2431.md): an heir needed about 12 round trips for its first key of a near stock
- [P2432](P2432.md) (**open**): a paused hub's long refusals could not be staged
- [P2433](P2433.md): clients stayed with the standby, and asked an heir too late
- [P2434](P2434.md) (**open**): a long audit missed rekeys after a pause, and after two empty disks
- [P2435](P2435.md) (**open**): at 70% of the peak, a stall of 60 to 150 ms costs thousands of rekeys
- [P2437](P2437.md): a stream of revocations that went ahead cost every machine 11 ms for each
- [P2438](P2438.md) (**open**): on links that hold under 10 s of key, each call waits for a shipment of its own, and a busy network can miss rekeys
- [P2439](P2439.md) (**open**): a pair's first call across a wide mainland can get `warming_up`
- [P2440](P2440.md) (**open**): behind a proxy that resets its connections, a master gets about 27 keys a second
- [P2447](P2447.md) (**open**): keys are issued for up to 3 s after the slave's node has died in silence
- [P2455](P2455.md) (**open**): while a revocation crosses a healed cut, pairs that it does not name get `catching_up`
- [P2456](P2456.md) (**open**): a node whose recorder is far and slow refuses each call once
- [P2502](P2502.md): after a recovery and a move, a retry for a key within the lost site gets only `catching_up`
- [P2561](P2561.md): new connections are reset, not kept waiting, while only the called proxy lacks a key
- [P2563](P2563.md): one dead handshake shuts the Java client out of a healthy node for 10 s
- [P2569](P2569.md): a caller that no `[[inbound]]` lists waits 15 s, and the called proxy logs nothing
- [P2570](P2570.md): a shared Java client fails a call after its kept connections die, since it retries on another dead one
- [P2591](P2591.md): a master's extension of 2,026 to 2,048 bytes gets `peer_unreachable` for ever between two Keybraid networks
- [P2593](P2593.md): revoking one application stops all other pairs across its gateway for seconds, and again every 9 s while voids are owed
- [P2596](P2596.md): when about 130 pairs' far node is down, healthy pairs from the same node are refused too
- [P2597](P2597.md): a revocation's voids spend all of another Keybraid's lower `max_keys_per_s`, so other pairs miss most rekeys
- [P2601](P2601.md) (**open**): across a gateway, a busy pair's retry is refused after seconds, not after a minute
- [P2628](P2628.md): while a machine's token is away, revoking any certificate cuts it off from its link devices, and its rekeys end in `shortage`
- [P2630](P2630.md): a machine whose token is away passes `/servingz`, so the balancer sends it every new connection and each one fails
- [P2670](P2670.md): the project's client asks an overloaded node seven times in a second, so an overload serves almost no normal pair
- [P2734](P2734.md) (**open**): when a site's pods restart in turn at new addresses, a Java application gets no key for about 25 s
- [P2737](P2737.md) (**open**): a key in a token that asks for a PIN with each signature is refused
- [P2790](P2790.md): in a shortage beside critical pairs, quiet pairs lose a tenth or more of their rekeys
- [P2791](P2791.md) (**open**): refusals go on for up to 40 s after a rush, on steady links with 12% to spare
- [P2792](P2792.md): a bulk pair is refused while a longer path has key that nobody wants
- [P2793](P2793.md): in a shortage, a modest pair with large keys loses a third or more of them
- [P2794](P2794.md): altering frames on two links by turns stops a site, although one is always clean
- [P2795](P2795.md): on lines of 30 ms, a shortage makes rekeys late, and some refusals slow and wrongly named
- [P2796](P2796.md): bulk is refused at 90% of the bound, although every link holds two minutes of key
- [P2797](P2797.md) (**open**): on an overloaded grid, some flows of bulk get far less than their fair share
- [P2820](P2820.md): when a backlog is revoked or expires at once, all other pairs at its site stop for seconds
- [P2823](P2823.md): a `retire-node` that is refused stops other sites' pairs for seconds, if many keys wait there
- [P2877](P2877.md): a wrapped `second-mask.key` in the directory makes its node refuse each change of the map
- [P3004](P3004.md): slaves that collect a backlog fill their site's line, and a critical pair is refused
- [P3022](P3022.md): a dead key gets `catching_up` for good if its ID is from the master's recovery node
- [P3025](P3025.md): a moved master's retry waits for the slave's dead site, although the key's source is running
- [P3062](P3062.md): under a CA with name constraints, the Java client refuses good certificates that 0.5.0 took
- [P3096](P3096.md): a full quota abroad is still called `peer_unreachable`, from the seventeenth refusal
- [P3100](P3100.md): after lines have slowed for under a second, a gateway far below its capacity goes on refusing most calls
- [P3200](P3200.md) (**open**): a retry away from its slave's home waits, if one keeper of a lost site's key never got its deposit
- [P3302](P3302.md) (**open**): a cut that spreads from peer to peer can give a key one path although two are left
- [P3390](P3390.md): the Rust client moves to the standby when that refuses its second try
- [P3420](P3420.md) (**open**): at a busy site, a machine's return misses more rekeys than its loss
- [P3511](P3511.md): a stock that was once far kept an old pledge, and its heir started with no key
- [P3570](P3570.md): a master with many slaves is taken for one that ignores a pause
- [P3571](P3571.md): a takeover just after an overload takes our clients half a second
- [P3572](P3572.md): a standby refuses a caller that knows no other machine
- [P3590](P3590.md): on slow disks, a rekey can be missed just after both of its sites hand over
- [P3591](P3591.md): a node that is catching up over a lossy line can refuse a few milliseconds late
- [P3592](P3592.md): a site with a standby can refuse late while it stores the deeds of a backlog
- [P3600](P3600.md): callers that dial for each call hang at a door that has fewer than 400 waiting
- [P3601](P3601.md): critical rekeys are late in the first moments of an overload
- [P3602](P3602.md): an overload that has asked for pauses returns again and again
- [P3603](P3603.md): on a full host, callers that dial for each call are all served late
- [P3604](P3604.md) (**open**): where syncs take most of a call's time, even one large call at a time makes critical ones late
- [P3605](P3605.md) (**open**): a small flood of handshakes leaves its first callers in silence
- [P3606](P3606.md): a lone burst on top of a steady load can be shed although it would drain
- [P3640](P3640.md) (**open**): in a deep overload of a whole network, some flows get far less than their fair share
- [P3641](P3641.md) (**open**): on links that hold 20 s of key, some bulk is refused at 90% of the bound as critical traffic starts
- [P3680](P3680.md) (**open**): the Java client refuses some rare certificates that the Rust one takes
- [P3702](P3702.md): if pairs rekey at the same instant, refusals go on for 17 s after an overload
- [P3726](P3726.md): an heir issues keys for 3 s for a far node that has long been down
- [P3745](P3745.md): a slow far device with a backlog gives under half of its link's rate
- [P3800](P3800.md): a machine that is slow to reach, but never silent, makes its site miss rekeys
- [P3860](P3860.md): pairs that ask on one tick, beside a steady load, are shed as a surge
- [P3863](P3863.md): one slow burst of 300 connections at a starved node is taken for a flood
- [P3900](P3900.md): beside release 0.5.0, a call waited a second for a question that had no answer
- [P4000](P4000.md) (**open**): past the door's capacity, callers that dial for each call get few rekeys
- [P4021](P4021.md) (**open**): a standby can answer a few milliseconds late as a large copy ends
- [P4080](P4080.md): links that are only low start a ration, and so make a shortage
- [P4081](P4081.md): a link lifts its ration in the middle of a shortage
- [P4082](P4082.md) (**open**): a moved slave's earlier keys can take over 30 s to cross a thin link
- [P4102](P4102.md): after a trickle of connections, a starved node takes one slow burst of 300 for a flood
- [P4103](P4103.md): bursts that take over 0.1 s to arrive are shed every second, at a site with a standby
- [P4162](P4162.md) (**open**): after a restart, a retry can get `catching_up` for a whole lifetime while a keeper is down
- [P4180](P4180.md): an heir that was paused issues keys for a far node that has long been down
- [P4181](P4181.md): after a hand-over, keys are issued for a dead node that once seemed far
- [P4220](P4220.md) (**open**): a second try that is refused for a shortage ends a call whose first try is being served
- [P4226](P4226.md) (**open**): a node with no standby can refuse just late as it starts with a backlog of deeds
- [P4261](P4261.md) (**open**): a peer's machine that falls silent stops the keys across a gateway for 2 s

## Checks that judge wrongly

- [T1](T1.md): the judge excused too much
- [T2](T2.md): the fault search stopped drawing faults after they failed
- [T3](T3.md): `check` passed damaged histories, and `load` passed on an earlier run's keys
- [T4](T4.md): excuses were widened after failing runs
- [T5](T5.md): some tests passed by trying again
- [T6](T6.md): the search read the settings of a machine that had been thrown away
- [T7](T7.md): the search left a copy stopped that had rightly lost
- [T8](T8.md): the search took a frozen reserve for a key that had outlived its lifetime
- [T9](T9.md): the search expects a lifetime that a node with a full disk could never store
- [T10](T10.md): the search takes a long pause's backlog for a storm of packets
- [T11](T11.md): the search expected a copy to forget the keys that it had issued
- [T210](T210.md): any shortage excused a bystander's needless refusals
- [T220](T220.md): the search expects a copy to forget its keys when the original reloads
- [T230](T230.md): the search excused a lost deed only with its first recorder's disk
- [T240](T240.md): an earlier shortage excuses a bystander's needless refusals
- [T470](T470.md): the example scripts stopped strangers' processes as they ended
- [T530](T530.md): two of the audit's probes failed on a sound network
- [T531](T531.md): the audit's second copy could be torn
- [T560](T560.md): the search takes two kinds of timely refusal for a hang
- [T780](T780.md) (**open**): some known issues have only tests that pass whether or not the bug shows
- [T781](T781.md): the fault search excuses too much
- [T782](T782.md): some tests on real processes passed a needless refusal
- [T1225](T1225.md): a SKIP drill reports every key as a mismatch
- [T1351](T1351.md): the search counts a key as kept by a second copy that no node has heard of
- [T1354](T1354.md): the search gives a recovered slave too little reading to move on from a key
- [T1355](T1355.md): the search holds a site to a raise of the lifetime that it never ran with
- [T1494](T1494.md): on a busy host, a drill's proxy runs out of open files
- [T2142](T2142.md): the judge took a destination for a holder of the master's token
- [T2211](T2211.md): the search allowed nothing for a takeover in its minute of moving on
- [T2462](T2462.md): `--trace` changed a third of simulated runs
- [T3303](T3303.md): the judge took a key that two machines had both renumbered for one that was used twice
- [T4222](T4222.md) (**open**): the search counts a key's lifetime while neither machine runs its node
