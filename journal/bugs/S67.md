# S67: a node whose certificate was from a CA that lost a race was cut off

- **Found by** a model testing the operator's commands, whose random changes showed it once.
- **How it showed.** `add-ca` and `set-balancer` were made offline, reached one node, and lost a race. After `pull`, no node and no operator accepted that node's certificate, and its applications got no keys.
- **Cause.** The winner's `ca.pem` replaced the loser's, but the machine kept the certificate that the loser had sent it.
- **Fix.** `pull` keeps that CA, for nodes alone, unless the winner has withdrawn or revoked it. `renew` and `drop-old-cas` then end it.
- **The loser's own directory** could not `renew`: `add-ca` had set the old CA's key aside, so it wrote signing requests for a CA that nobody runs. `pull` now brings back a key that was set aside, if it is the winning CA's.
- **Test.** `a_node_whose_certificate_is_from_a_ca_that_lost_a_race_stays_in_reach` and `the_directory_whose_new_ca_lost_a_race_issues_with_the_old_one_again` in `processes/races.rs`.
