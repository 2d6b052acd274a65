# S42: a refused copy of the standby turned SIGTERM into a site that stayed stopped

**Found by** a model testing the changes of role and the witnesses.

**How it showed.** A copy of the standby was started, and got no role. The first machine got SIGTERM. The copy and the standby both became active, and the witnesses stopped the real one for good. The site gave `catching_up`, even once the copy had gone.

**Cause.** As in [L48](L48.md), the copy went on offering, so the machine that gave way could hand over to both.

**Fix and cost.** Those of L48. The active machine challenges its follower, and the copy stops before it has made an offer.

**Test.** `copies::a_copy_of_the_standby_does_not_spoil_a_handover`.
