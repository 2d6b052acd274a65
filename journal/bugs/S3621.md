# S3621: at a gateway and its neighbours, a short stall of the standby and then a kill stops the site

**Known issue.** If the active machine of a gateway's node, or of one of its neighbours, fails within a stall of its standby of over 48 ms or the copy after that, the site stops until that machine returns or an operator runs `take-over`.

**Found by** a model fixing [S2417](S2417.md), of which it is the remainder.

**Promise.** DSK27. **Takes** one fault on a host that stalls.

**Cause.** Such a node may keep the gateway's register. Its writes wait for any partner that may take over, and no recorder has them. So it names no heir, which would hold up the gateway's calls for a second.

**Fix to try.** Have an heir count as a keeper that has restarted, and catch up from the others.

**Test.** `a_gateways_site_would_outlast_such_a_cut_too` in `crates/lab/sim/tests/scripted/standbys/silent.rs`, expected to fail.
