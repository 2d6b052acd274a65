# K975: a recovery node fetches a finished key again, and keeps it

**Open, with no test in CI yet.** A slave's call that reaches both machines of his recovery node can leave the finished key on its disks: `search --seed 12094627905681`.

**Found by** the fault search that loses a site in mid-call, in 2 seeds of 600. It has not been tried on real processes.

**How it showed.** One copy of the call was answered and read, which finished the key. The other was still waiting, and had the key fetched from its returned home again. That reply was dropped, and the key was still stored 27 s later.

**Fix to try.** Take in no guest whose visit is finished.

**Test.** `two_hundred_seeds_that_lose_a_site_in_mid_call_break_no_promise` lets a key that is still stored pass until then.
