# L1500: a site lets a former recovery node erase its masks before it has stored that

**Found by** a model reading what leaves a node before its commit. The early erasure was staged in virtual time, and the loss was not.

**Cause.** A site forgot that the node had its masks at the first question, and agreed at the second, a second later. With a hung disk, nothing was stored by then. Its next run would believe that the masks were still there. If the node became its recovery node again, it could acknowledge keys that this could not open.

**Fix.** It agrees only once a commit has ended that began after it forgot.

**Cost.** One sync for each former recovery node in each run.

**Test.** `a_site_lets_no_mask_be_erased_before_it_has_stored_that`, in `scripted/recovery/masks.rs`.
