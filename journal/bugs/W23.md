# W23: the dashboard says things that are untrue

**Found by** a model testing the dashboard in a browser.

**How it showed.** It counted a waiting site as up and one pair as two, and advised `take-over` with no warning. It understated what was asked for, could not find the pair in its own headline, gave a lower bound that did not hold, kept a moved application at its old node, and showed an unknown pool as empty.

**Cause.** Each took missing or partial readings for a fact.

**Fix.** A site that does not serve is down. Pairs are counted once across machines. The advice gives its price. Demand is shown only in a shortage, and refusals otherwise. Search finds a pair by its applications. A time until dry is an estimate. The chosen application is looked up at each refresh, and a link that nobody reports on has no figures.

**Test.** `crates/operator/dashboard/browser/truth.test.js`, and `a_pair_that_two_machines_refuse_is_one_pair` in `crates/operator/dashboard/src/routes.rs`.
