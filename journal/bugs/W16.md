# W16: the alert rules give false, missing and double pages

**Found by** a model testing the clients and connectors.

**How it showed.** With a real Prometheus: no page when a site's only neighbour died; "no link yields key" while one of a link's two devices still did; a tampering page for a replaced node's restart; and two pages for one tapped spur.

**Cause.** A link counted as dry by the `no-key` alarm alone. `keybraid_new_disk` was read at its last value.

**Fix.** A link is dry if it has `no-key` or `peer-down` and has taken in nothing for 45 s. A site with a tapped link has that page only. A new disk counts for the whole ten minutes.

**Cost.** `KeybraidNoSupply` pages up to 45 s later.

**Test.** The four named cases in `examples/prometheus/alerts.test.yml`.
