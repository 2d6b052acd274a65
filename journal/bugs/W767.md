# W767: while one site is down, no alert tells of a dead machine at any other

**Found by** a model doing a bank's daily work.

**What happens.** `annex` is lost, and `KeybraidNodeDown` pages for it. Then `east` loses its standby. No page or ticket names `east`, for as long as `annex` is down. In a fire drill on 11 nodes, one site's active machine and another's standby were killed together: there was a takeover, two sites had no cover, and no alert was even pending after 100 s. A burnt site is down for days, during which its recovery site can lose its cover unseen.

**Trigger.** Any site that is down, with the example rules and a real Prometheus.

**Promise broken.** `docs/monitoring.md`: "One cause gives one page", with `KeybraidMachinesDown`, `KeybraidMachineDown`, `KeybraidCoverLost` and `KeybraidTakeover` for these causes (TRL33).

**Cause.** In `examples/prometheus/alerts.yml`, each rule gives way to the one above it across the whole network:

- line 64, `MachinesDown`, if any site is out;
- line 119, `MachineDown`, unless exactly one node has a machine out, and the lost site counts;
- lines 126 and 135, `CoverLost` and `Takeover`, if any machine is out;
- `KeybraidAlarm` leaves out `no-cover` and `no-active`.

**The same elsewhere (by reading).** One dead relay or standby, anywhere, hides every `KeybraidCoverLost` and `KeybraidTakeover`. `KeybraidNodeDown` and `KeybraidNoSupply` have no label for the site, so a second lost site only changes the text of an alert that is already firing, and probably silenced.

**Runs.** 2 of 2, and once by hand. The control, with no lost site, held. The script needs `prometheus`.

**Fix.** An alert gives way only to one about the same node. `KeybraidNodeDown` stays one page for all lost sites, whose text names them.

**Test.** "A site that is down hides nothing elsewhere" in `alerts.test.yml`.
