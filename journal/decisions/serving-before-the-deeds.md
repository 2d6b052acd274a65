# Serving before the deeds have come

**Problem.** A site on an empty disk served nobody until it had every deed ([S3701](../bugs/S3701.md)), and a recovery node took no token for new until then ([S3705](../bugs/S3705.md)). The pages fill the line, at about 170 bytes a key, so only fetching less can help. A retry must never get a second key, so no token may pass for new unless it is known to be.

## Options

| Option | Verdict |
|---|---|
| Serve only calls with no token meanwhile | Not built. Our own clients send a token with every call, and would have waited longer than before. |
| Ask the recorder about each token | Not built. It has no index of tokens, and each call would take another round trip. |
| Fetch a digest of each token first | Chosen. It takes four bytes for a call, however many keys that had, and nothing for a key with no token. |

A new token that shares a digest waits as a retry does: one in 4,000, with a million earlier calls.

## What keeps it safe

At a recovery node, digests count only on the terms that deeds do: every recorder must be whole. A site takes them from the recorder whose deeds it would have taken. While deeds are outstanding there:

- The recorder is told nothing of those keys. A key can come back from its peer before its deed, and would overwrite that with one that has no token.
- No copy is sent, so no recorder sweeps its facts, and the view keeps the one that has them.
- Each commit says that the disk lacks all facts, so a restart fetches them again.
- The node gives no tokens to a master's next home, erases no mask, and does not count as admitted for a retirement.

## Figures

| Case | Before | After |
|---|---|---|
| Empty disk, 128,000 keys, 10 Mbit/s, in the simulator: a new token | Over 10 s | 1.8 s |
| The same: the last deed | Not measured | 19.7 s |
| Empty disk, 38,400 keys, 2 Mbit/s, real processes: a first key | Over 12 s | 3.2 s |
| Lost site, the tester's script, real processes: a new token | Over its limit | 5.3 s |

Each is one run. The remaining pages begin at 2 kB, and grow while they add under 5 ms to the quickest one's time. Other pairs then missed nothing at 10 Mbit/s.

The search ran 900 seeds with lost disks on a build that deferred every such deed, and for 4 s. None failed.

## What failed

For [S3704](../bugs/S3704.md), a recovery node first asked for each page only once its own recorder had the last one's deeds ([patch](serving-before-the-deeds.patch)). In the simulator, 76,800 keys then took 36 s in place of 30, and three of its own calls were refused, where none had been. Their times showed the review of fates as the cause. With that mended, the pause still cost one call, and no pause none.

## What stands in the way

[S3760](../bugs/S3760.md) lists who still waits. On a far line the digests take a round trip for about 3,000 keys.
