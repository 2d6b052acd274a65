# A60: a node two steps from the holder serves a revoked application

**Known issue.** If a node and all its neighbours missed a revocation, and those hear of it over a second after they start, the node serves that application until the whole edition has reached them.

**Found by** a model [testing signed heads](../reviews/heads-and-atomic-changes.md). It is another case of [A50](A50.md), and release 0.2.0 has it too.

**How it shows.** Three nodes of a ring of five start together. Their lines to the rest carry 0.5 Mbit/s, and the edition is 760 kB. With a round trip of 0.4 s, the middle one gave the revoked application 267 keys in 14 s. If the lines were down for the first 2 s instead, it gave 278.

**Cause.** `Gate::hear` takes up an awaited head only from a contact's first word. The neighbours said that word before they had heard their own contacts.

**Fix to try.** A contact's word counts as its first for as long as that contact may itself have missed something.

**Test.** `bugs/cases/a60_head_comes_after_the_first_second.py`.
