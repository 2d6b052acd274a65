# Checks changed for recovery sites

| Check | Change |
|---|---|
| A key must be bound between its pair's two nodes (`Safety::ends_of`) | For a pair that has recovery nodes, either end may be its own recovery node |
| Seeds 0 to 2,000 reach every case | Three new cases are left to the seeds that lose a site, whose test demands them |
| A node that is down excuses its pairs | So does `site-loss`. `lost_sites.rs` judges those with a recovery node, and lets a shortage pass, which it counts. |
| A view has at most two members | A guarded one has three |
| Golden bytes of views | Two more zeros, for `guard` and `recovery` |
