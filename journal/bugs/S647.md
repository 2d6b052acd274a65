# S647: the guard of a route-based IPsec tunnel cut the gateway off the network

**Found by** a model testing the clients. With `if_id_out` and `0.0.0.0/0` at both ends, every packet of the machine was refused once the agent had started.

**Cause.** strongSwan 5.9.8 installs a drop policy without its interface ID.

**Fix.** A child that has or inherits `if_id_out` gets no such policy, since an XFRM interface drops what no session takes. One function now says whether a child is steered, for the firewall and the guard, and an ID or mark of 0 is none.
Two more files would have done the same, by the code. With only `mark_out`, the guard is now marked inward too. A default route at both ends with no steering is refused.

**Cost.** None.

**Test.** `bugs/cases/s647_guard_of_a_route_based_tunnel.py`.
