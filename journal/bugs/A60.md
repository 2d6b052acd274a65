# A60: a node two steps from the holder serves a revoked application

**Closed.** A head has its edition's time. One from before a machine's start counts as missed, whoever shows it and however late. The search checks that too. Counting a contact's word as its first while that contact is unsure was not built: one dead machine would keep its neighbours unsure for good.

**Limits.** The rule of the first word still holds, and needs no clock. It is all that holds if the head's time is after the start: the operator's clock is ahead by more than the time from the change to the start, or a newer change has replaced the missed one. The same goes for an edition with no head. An operator's clock that is behind can make a machine that has just started wait for a new change.

**Found by** a model [testing signed heads](../reviews/heads-and-atomic-changes.md). It is another case of [A50](A50.md), and release 0.2.0 has it too.

**How it showed.** Three nodes of a ring of five start together. Their lines to the rest carry 0.5 Mbit/s, and the edition is 760 kB. With a round trip of 0.4 s, the middle one gave the revoked application 267 keys in 14 s. If the lines were down for the first 2 s instead, it gave 278.

**Cause.** `Gate::hear` takes up an awaited head only from a contact's first word. The neighbours said that word before they had heard their own contacts.

**Test.** `bugs/cases/a60_head_comes_after_the_first_second.py`.
