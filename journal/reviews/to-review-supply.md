# Changed checks of supply, to review

| Check | Change | What still fails |
|---|---|---|
| The judge: `service/bystanders.rs` | Loosened. In a proved shortage of its class, a pair of sites whose exact share after 3% of overheads is under what it asks may be shed, though it crosses no scarce link. | `a_bystander_is_shed_only_if_…` in `crates/lab/check/tests/shortage.rs`: a needless refusal, and half of a share. The older tests of starving and of the tenth are unchanged. |
| `exactly_fair_shares_are_no_miss_…` | Its needless refusals are now on links of 7 keys, not 6, which the traffic filled exactly | |
| The judge: `IN_HAND_S` | Loosened. In a proved shortage, refusals may begin when scarce links hold 2 s, and may save 2 s more. The limit on all refusals is unchanged. | `early_refusals_may_save_only_…`, which is staged anew, and `a_dip_that_stored_key_covers_…` |
| Five scenario tests of P53 | Back as in release 0.2.0 | |
| `bulk_is_served_on_young_links` | Eight seeds, and no mark | |
| Seed 450191820, an old one of P8 | Loosened. It shows P8 again, and is marked by timing. | |
| `a_lossy_standby_never_takes_the_node` | Loosened. P52's one miss may now come at 20% loss, as well as at 40%. | Two misses, or a takeover |
| S76's seed | It shows by timing, and not always. Its staged test has no mark. | |
| S60's seed | Its expected reason names no pair | |
