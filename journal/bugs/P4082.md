# P4082: a moved slave's earlier keys can take over 30 s to cross a thin link

**Known issue.** It gets `catching_up` for them until they have come. None is lost.

**Found by** the search's hundred seeds with poor lines, as seed 8796093022272, and traced by a model working on supply. The seed passed on `533d7285`, and fails since the fixes of keys' ages and of takeovers that followed. Which of those redrew it is not known.

**Promise.** Service returns within 30 s of the last fault.

**Cause, traced.** About 3,300 shielded keys are owed to the slave's new node, and each must cross one link of 34.8 kbit/s. That link is empty after a blackout. In the 29.5 s after the last fault it carried 119 kB, or 93% of its rate, and 110 kB of that were those keys. The slave's batches were served steadily until the limit.

**No fix.** The link cannot carry them much sooner. The search's limit could allow for the bytes that are owed, but was left as it is.

**Test.** That seed is expected to fail in `a_hundred_seeds_with_poor_lines_break_no_promise`, in `crates/lab/sim/tests/scenarios/lines.rs`. Any other violation still fails it.
