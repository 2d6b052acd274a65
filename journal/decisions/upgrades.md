# Upgrades and evacuation

In a trial of 0.2.0, a standby that had run the new release for 8 s could not go back, and moving a lost site's 125 applications would have taken about 13 minutes.

## From 0.2.0

Views changed the protocol too much to speak both. So a machine with an old folder waits, writing nothing, until `admin finalise`.

| When it waits | Outcome |
|---|---|
| Always | Not built. It breaks 0.2.0's procedure, and `up` on an old directory. |
| While it sees an old machine | Not built. The last to start would convert with no check that all are there. |
| If it sees an old or a waiting machine, or half of the hosts are silent | Built first. A refused connection counted as no obstacle, so a power cut converted the standbys ([A370](../bugs/A370.md)). |
| Until its partner and most machines say that they are upgraded and have met no old one | Chosen. One that has met an old one hangs up on peers, which holds them too. |

Tidewater with standbys, from the real 0.2.0 programs: `SCENARIO=tidewater/steady.toml HEAD_START=30 LOAD_OPTIONS="--threads 8" examples/runbooks.sh DIR from-0.2.0 FOLDER`.
Other work kept the 32-core host saturated, and each row is one run, so the differences are only indicative. In the timed runs every site was active 2 to 4 s after the stop.

| Run | Rekeys were missed for |
|---|---|
| Full load, on four of the cores | Over 75 s, to the end of the run |
| A fifth of the rate, on those four | 36 s |
| Full load, on all cores | Over 43 s, to the end of the run |
| With 8 generator threads | 29 s |
| And addresses in place of host names | 18 s |
| Or with each look-up shared for a second, as now | 16 s. The target was 10 s. |
| A tenth of the pairs, before that change | 8 s |

The time goes on 6,000 applications that reconnect from one process, on the cores that the nodes need for `finalise`'s two editions. Each run had calls that went unanswered for over a second,
so the script failed. On seven machines with 20 pairs it passes, with a gap of 2 s.

A first version left the waiting machine's ports open while it converted, so calls hung. Shutting down a port that had never listened then spoilt the connections that it later accepted.

## From 0.3.0 on

The map names the protocol and store format in force. A program speaks from that protocol to its newest, migrates no further than that format, and refuses a map beyond its own, even with an empty disk.
`finalise` asks each machine for its newest, so it needs no table of releases. A later release must:

- rely on a new message only once the map has its protocol;
- write a new kind of record only once its folder has the new format, which it takes at the first start after `finalise`;
- raise the formats of the map and of editions no sooner than `finalise`.

The example `later-release` is the node with both numbers raised, which costs a link and no second compile. It tests those gates, but its messages and records are today's.
Three passes over seven machines (up, back and up) and `finalise` missed none of 4,000 rekeys. Release 0.2.0 cannot be kept from starting on a wiped folder.

## After 0.4.0

Running beside 0.3.0 took 16 gates in the core and a second set of the gateway's errands. CI has no such release, so only stand-ins tested them, and four wrong answers lay there ([W1342](../bugs/W1342.md)).
So a running network upgrades only from a finalised 0.4.0. Protocol 6 and store format 7 are behind one gate, `AFTER_0_4`.

| For an older map | Outcome |
|---|---|
| Refuse to start until `finalise --offline` has made new bundles | Not built. `finalise` asks running nodes for moved masters' recorders, and every machine would need a bundle by hand. |
| Start at once, and refuse older peers | Not built. One machine of a running 0.3.0 network would write records that it could not take back, which is [A370](../bugs/A370.md) again. |
| Wait as for a folder of 0.2.0, then speak only protocol 6 | Chosen. The wait was there already. Format 7 marks a folder that has had its word, so a restart does not wait again. |

The plan was to delete that wait and `spread/hearsay.rs` too. Neither serves only a mixed network. Hearsay lets a machine that missed an edition of 0.2.0 catch up before it serves, which a stopped network needs as much.

## After 0.5.0

Protocol 7 and store format 8 are behind one gate, `AFTER_0_5`. A message that is only a hint needs none, since 0.5.0 skips it.

A running network upgrades only from a finalised 0.5.0. A machine with an older map waits as above, and its probe has a new name, so that 0.5.0 counts as an earlier release there.
`AFTER_0_4` remains where it covers the time from such a stop until `finalise` has taken its steps, such as enrolling SKIP callers. It also still selects 0.4.0's layout of keys, which tests use to make its data, and a few rules of commits and replies that could now go.

With the real 0.5.0, [`there_and_back.py`](../measurements/there_and_back.py) checked 223 keys across each of its six steps. That release's own `finalise` was refused, and a machine among unfinalised ones waited and named one.

## Evacuation

It is one move of many applications, whose lines remember their home. On seven machines, 5,000 left a dead site in 0.44 s. Coming back took 0.6 s, and the longest rekey meanwhile took 0.35 and 0.45 s.

The client first took one site's 401 as the answer at its deadline. That would be a final denial of an application whose own site is only restarting, so a 401 now needs both.
