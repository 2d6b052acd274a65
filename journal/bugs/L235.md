# L235: a wrapped key is lost if its node and its recorder both fail it

**Known issue.** A waiting key between two applications of a lone node is lost if the node loses its disk and its recorder loses one too, or if an old disk with old settings leads it to other witnesses. Both are past the fault budget, but release 0.2.0 needed only the keepers.

**Found by** the fault search.

| Seed | What happened | Where the deed was | Under 0.2.0 |
|---|---|---|---|
| 20012010 | The node and its recorder were emptied together | On a former recorder's disk for 0.2 s more. It had been released, and had dropped the deed from memory. | The one keeper had the share |
| 8796113023222, 2199043257368 | Both lost their disks. The search [excuses](T230.md) that. | Nowhere | The search passed, with shares at the keepers |
| 4398066512103 | Every node went back, and then this one went to a disk and settings of the history that was left | Whole at the recorder. The sole witness of those settings knew nothing of its view. | The keepers had the shares |

**Cause.** A key needs its deed as well as its pads, and only the last view says where that is.

**Possible fixes.** A second recorder for wraps would mend the first two rows. The last needs a recorder to offer its facts to a node whose new view does not descend from the one that named it.

**Test.** `a_wrapped_key_would_outlive_its_recorder_too` in `crates/lab/sim/tests/search.rs` is expected to fail.
