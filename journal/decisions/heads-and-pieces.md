# A signed head for each edition

## The problem

A node that was down must not serve an application that was revoked meanwhile. But an edition proved nothing until its last byte, so a
starting node could not tell a slow line from a liar. It waited on hearsay, and every wait needed a limit. Each limit was a wrong answer:
[A45](../bugs/A45.md), [A50](../bugs/A50.md) and [A53](../bugs/A53.md). The same lack bounded an edition's size ([A29](../bugs/A29.md)).

## The rule

The operator also signs a **head** of about 3 kB, with the edition's ID, its time and the digests of its pieces. The edition has those of its files.

- A machine keeps each head whose edition it lacks, on disk, and gives no final denial meanwhile.
- If it may have missed that edition while it was down, it serves nobody until the edition is in force. No timer and no reply ends that.
- It may have missed one that a contact's first word shows, or whose time is before its start ([A60](../bugs/A60.md)).
- Until an upgrade from release 0.2.0 has reached every machine, a contact's word stands for one ([A61](../bugs/A61.md)).
- It takes only pieces whose digests are signed. So size needs no limit, a broken transfer goes on from the byte at which it stopped ([S89](../bugs/S89.md)), and two contacts share one.

`crates/site/config/src/spread` has this without I/O.

## Options

| Option | Why not |
|---|---|
| Longer limits | Each is still a wrong answer on a slower line, and a longer stop at a liar's word |
| Make the edition itself small | Races are settled by its history and its revocations, which are what is large |
| Pass on a head only with its edition in hand | That is A50: the machine two steps away serves. So a machine shows the heads that it awaits, but only one that may have missed them takes them up. No head goes round running machines by itself, so a city that is cut off keeps its final answers. |
| Keep heads in memory alone | The search finds a second restart that serves without the edition |
| Stop running machines too | Every ordinary change would refuse calls, as in [A54](../bugs/A54.md) |

## What it costs

- A machine that has a head and restarts stays shut while it is cut off from every holder. If the edition is lost for good, `pull --force` signs that.
- An edition that the node cannot take, as with a stale `[dial]` line, keeps a starting node shut until `sync`.
- A machine that hears nobody within a second still serves, since a site must be able to start alone.

## What the search found

Its twelfth seed never caught up. A transfer went on asking for the pieces of an edition that a later one had replaced, and those were dropped as they came. A transfer now asks for each piece once.
