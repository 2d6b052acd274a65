# Testing deltas and guarantees

A model that wrote neither drove real processes on one busy machine, and checked what plain clients got against [the manual](../../docs/operations.md). Directories had 10,000 applications.

## Deltas

| Promise | Tried | Result |
|---|---|---|
| A revoked application gets no key, and a good one no final denial | Two streams of 2,400 changes in 60 s on six machines, with a kill every 3 s, a slow line and a whole edition. One had moves, and lost 3% of packets. | Of 1,900 calls by revoked ones, one was served, 0.13 s after the batch had saved its change. None of 1,150 by new ones was denied. All 4,000 keys matched. |
| The same across a healed cut | A slow line, behind deltas or a whole edition, and at a standby | **[A190](../bugs/A190.md)** |
| A race keeps both sides' revocations, and raises `config-conflict` | Batches from two directories | **[S191](../bugs/S191.md), [A192](../bugs/A192.md)** |
| A change is saved whole | The command killed at 12 moments; a node's log cut in mid-line; all nodes killed and one started | Held |
| Old certificates stay dead | Revoked and enrolled again, at one node or another, twice in one batch | Held |
| An old backup undoes nothing | From before a delta, and from release 0.2.0 | Held |
| Release 0.2.0's data opens | An upgrade with a node that had missed a revocation, then deltas | Held. The first change is a whole edition. |
| Moves cost no rekey | 5,000 from a hub with a standby, beside 120 rekeys a second | Held, in 1 s |
| Bad input gets a clear error | 22 files: BOM, CRLF, UTF-16, open quotes, repeats, a mistake past line 1,000 | Held |

A stream ends if the node that an application is to move to does not answer, as any mistake ends it. The read-only configuration was tried only by [A58](../bugs/A58.md)'s scripts, and not in a container.

## Guarantees

| Promise | Tried | Result |
|---|---|---|
| No covered key is refused through the loss of one link | Six pairs on three paths, beside a critical overload: bulk, shielded, slow and 4,096-bit ones, with mock devices | Held through a first cut. **[P196](../bugs/P196.md)** in one that followed its repair. |
| A pair above its rate takes from no other | Three times its rate | It got its rate. |
| A takeover keeps them | During a cut | Held, but for P196 |
| A removed link | `retire-link` in the overload | **[P193](../bugs/P193.md)** |
| Room is booked once | Two operators at once, twice | One won, and `pull` listed the other. |
| They follow moves, and outlast deltas | A master moved and moved back | Held. **[P195](../bugs/P195.md)** |
| Bad input | Nine commands | Each refused clearly, or was harmless. |

Not tried: tokens and SKIP under a guarantee, pairs within one node, bad guarantees in a network file, and Tidewater in `drill`.

## Changed checks

| Check | Verdict |
|---|---|
| The count of deltas, from six to seven; the times of deltas in the search | As strict, going by the author's account and the test |
| A61's script, which now upgrades from format 1 | As strict. The real release 0.2.0 was also refused. |
| Held key excuses refusals of normal traffic | Looser, by what links are now meant to hold. The new `check/tests/held_key.rs` shows that a refusal is still a miss in every class while key suffices, and in a dip that takes under half of the stored key. |
| Five sums moved to traffic of one class; 336 shed for 330 | As strict for what they pin |
| `guaranteed` as a fourth class | As strict: its refusal is a miss in a shortage that reaches only lower classes. |
| P8's seed may pass | **Weaker.** P8 is open, and no test now shows it. |
| The gossip line's golden bytes | Protocol 4 is unreleased. |
