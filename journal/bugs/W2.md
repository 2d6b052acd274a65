# W2: in a move both nodes gave 401

**Found by** a model testing applications' calls. The old node had the edition before the new one, and calls were also closed with no answer. The audit excused both.

**Cause.** The new node answered from its old directory, and a change closed the connections of any caller that was no longer admitted.

**Fix.** The new node asks the one at which it takes the caller to live, as in [W1](W1.md), so the order in which they are told does not matter. Only revoked or untrusted callers are closed. The audit no longer excuses either.

**Test.** Those of W1, and two new mutations in `audit/mutations.py`.
