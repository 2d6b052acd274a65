# Narrower cases of the bugs closed since 0.3.0

The checks that changed with them [have been reviewed](changed-checks-reviewed.md).

## Closed, with a narrower case that has no test

| Bug | What is left |
|---|---|
| S690 | `pull` commits the winner before it stages the merge |
| A788 | A restored copy of a disk, as against an empty one |
| A706 | If the rule wins, only the loser's `pull` sees the race |
| S702, W924 | `set-balancer` is refused under approvals. `relay_only` and `--stopped` are in no trail. |
| K726 | A crash still takes 1.4 s of readings |
| L600 | Keys that 0.3.0 had withdrawn still end when they are loaded |
| W763 | The guarantee still lapses, with its alarm |
| W724, L727, W720 | Lines can stay unsigned after two faults. Damage and an old disk raise no alarm. |
