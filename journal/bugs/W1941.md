# W1941: in a shortage the dashboard lists equal links, and not the one to upgrade

**Found by** a model using the dashboard.

**Cause.** The page ranked links by the time until they are dry. Only a plan knows which would add most.

**Fix.** While key is short the page asks for the plan that `plan --dir` makes, names its first upgrade, and lists that link first.

**What lost.** A ranking of the page's own, which could disagree with the command's.

**Cost.** A measurement of 8 s and a plan, about twice a minute while someone watches a shortage. Above 300 nodes it is left to the command.

**Test.** `crates/operator/dashboard/browser/slow.test.js`.
