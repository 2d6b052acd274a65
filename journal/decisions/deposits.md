# Deposits

**The rule.** A wrapped key's deed is stored beside its pads before the reply leaves. Each run asks every node that could have one before it denies a key, or takes a token for new.
[The manual](../../docs/keepers.md#deposits) has the details.

## The problem

[Wraps](wrapped-keys.md) made a key rest on more than its keepers: on the recorder's disk, and on a view that names the recorder ([L235](../bugs/L235.md)).
Nothing asked for what release 0.2.0 had left at other nodes ([L200](../bugs/L200.md)). And a token that the node could not authenticate was dropped, even when it was true ([L260](../bugs/L260.md)).

## Options

| Option | Result |
|---|---|
| Convert memos into a recorder's facts, and list every other node as a former recorder | Built, and kept in commit `3bd61fe1`. With the real release under load, it lost none of 875 keys from an empty or 6 s old disk, but all 8 that a disk under 1 s old lacked. An old disk waited for the whole network, and the facts were never erased. |
| A second recorder | Not built. It leaves the same loss with one more disk, and does nothing where the view is lost. |
| Deposits that no reply waits for | Not built. It leaves the same loss for the newest keys. |
| **Deposits that the reply waits for** | Chosen. Any one keeper will do, since the key is lost anyway with either's disk and the node's. So one slow or dead keeper holds up nothing. |

Unlike 0.2.0's memos, deposits are stored beside the node's commit and not before it, so a call still takes the time of one sync. It costs a sync at each keeper, and a call is refused if all of its keepers fall silent during it.

Each of 0.2.0's keepers seals half of a deed, under its own share's tag key. A memo has no names, so it waits beside its key for the retry that brings them.
An empty disk cannot know that it has just been upgraded, so the views say it: the conversion sets that, as does a leader with no mask, and a leader that has had one for longer than a key lasts clears it.

## With the real release

Release 0.2.0 served four clients on `examples/small.toml`, and was killed. Then the new build started, in six runs. `west` had an empty disk, one that was 6 s old, or one under a second old.
In the other three a keeper started 6 s late, or the disk was emptied 15 s after the upgrade with no `admin sync`, once for the second time. All 1,126 waiting keys, 401 retries and 48 keys read under a token were right.

## What no design can do

Take a call with a token that neither the node's disk nor any node that answers has heard of, while a neighbour is silent. Either:

1. The token is new, and the neighbour is down. The pair is not excused by a neighbour's failure, so it must be served.
2. It is a retry, and every record of it went with lost disks, but the one at the silent node.

The node's inputs are the same in both, so serving the first gives new keys in the second. More copies only raise the number of lost and silent machines that this takes.
A node that can tell the two apart waits with no limit: its disk is behind its view, and its recorder is no longer the named run.
So it takes two lost disks, which is past the fault budget, a disk or view that passes for current, and silence from each keeper that has the deposit. For the newest keys that can be just one. The first key is not lost: its slave gets it once they are back.

Release 0.2.0 made no copy at a recorder, and that cannot be changed now. So across the upgrade one lost disk would do, and a disk that is known to be old or empty waits with no limit.
What is left there is a copy that is later than the witnesses' last stamp. That has the inputs of a clean upgrade with one node missing, which must serve.

## The rules in detail

These are the finer rules of release 0.3.0, which [the manual](../../docs/keepers.md#deposits) leaves out.

Each run fetches its deposits from every node that is or [was](../../docs/configuration.md#mapjson) its neighbour, unless that is retired. While one is silent, these get `catching_up`:

| Call | For |
|---|---|
| `dec_keys`, for an earlier run's key that `west` lacks | As long as that lasts |
| `enc_keys` within the node, with a token that `west` lacks | 1 s, or 20 ms after a takeover. There is no limit if its disk was found to be old or empty when its recorder had restarted too. |

Release 0.2.0's shares, and the tokens that it left at slaves' nodes, become deposits too. Until `west` has run with a mask for `key_lifetime_s` and 10 minutes, it therefore also asks each home of a call's slave.
If its disk is found to be old or empty in that time, a token waits for all of those with no limit.
