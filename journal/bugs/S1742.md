# S1742: a new gateway stops every peer's keys until its keepers have run

**Known issue.** Enrol a node's first foreign application only while that node, its neighbours and the other gateways run. Otherwise every gateway gives its peers 503 until they do, or are retired. A revocation does not end that.

**Found by** a model that added a second gateway, and enrolled an application before installing it.

**Cause.** Each intake reads every register, and a new one is first copied from every node that may have kept it. None can tell that it is new, rather than lost.

**Fix to try.** `enrol`, `move` and `apply` could refuse to make a gateway of a node while a keeper is silent.

**Test.** `bugs/cases/s1742_new_gateway_stops_the_others.py`.
