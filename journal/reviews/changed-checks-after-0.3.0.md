# Narrower cases of the bugs closed since 0.3.0

The checks that changed with them [have been reviewed](changed-checks-reviewed.md).

## Closed, with a narrower case that has no test

| Bug | What is left |
|---|---|
| K1091 | A piece of a wider subnet outranks a later peer that the agent does not guard, until WireGuard's file is reloaded |
| K1092 | If the other end narrows a nested tunnel to a port or a range, that part passes nothing |
| L721 | A stock whose first `Bind` is lost on a full line answered no probe for 120 ms. The cause was not found, and the seed no longer shows it. |
| L1310 | A later home that has no link key counts as silent, so a lost key from before it keeps one copy |
| W1083 | A machine that runs 0.3.0 is asked only as a partner or neighbour |
| W1111 | A revoked pair's void gets 503 while a machine that has served it runs 0.3.0 |
| W1210 | `collected` is wrong for a foreign slave while the gateway's node and the master's run different releases |
| S1113 | A child that is refused once, for a passing reason, passes nothing until the next key |
| P1001 | The wait grows by a round trip for each 131,072 keys of other masters |
| P1006 | A moved caller's two-path key does not come back over one path |
| P1222 | A new run does not know that a pair refuses single paths until its first call |
| P1223 | Two stalls within 2 s pass for a full line |
| S1290 | An evacuated gateway that runs 0.3.0 must still be stopped |
| P1340 | A callback address that stays silent may hold up the warning of voids |

The pages of A937, S690, W695, W720, W725 and W1040 each have a case with no test too, and argue that it breaks no promise today.

## Closed, with a part of the fix that has no test

| Bug | That part |
|---|---|
| A1240 | Acknowledgements that are owed to a dead machine hold up no void |
| W1190 | A home that names another recovery node |
| P752 | Another spelling in a peer's `machines` |
| P1001 | The recorder's longer step, after `--stopped` |

## Open, with a part that has no test

| Bug | That part |
|---|---|
| K726 | The fix by which a source allows for the round trip before it records `expired` |
| K733 | Two nodes that 0.3.0 added in a race. The test has two networks, and only imitates that release's records. |
| K1002 | A home that the source has yet to hear of, a master that has moved back, and a later crossing to another node. Of the fix: the mark as a key arrives, for a `Seek`, and on a dropped key. |
| K1093 | The first gateway has lost its disk, or retired |
| K1114 | Books that are silent, and not lost |
| L936 | A peer's trail that is shorter than a key's lifetime |
| L1260 | The limit of 100,000 entries |
| A787 | A recovery beside machines that run 0.3.0 |
| W1264 | A foreign master's keys, and a refused call whose retry is served after a move |
| S798 | A line that loses 20% to 30% |
| T560 | A call that goes on to the site's other machine |
