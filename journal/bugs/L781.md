# L781: `retire-node` of a stopped site destroys the keys within it, with exit 0 and no `--force`

**Known issue.** `retire-node` of a stopped site destroys the keys within it, with exit 0 and no `--force`. L560's guard also passes if the recovery node is silent.

**Found by** a model reading the journal against the code.

**Where.** `only_copies.rs:44,231`, at `39c58c8e`.
