# L822: a lost site that returns with another `mask.key` makes its recovery node erase the masks that it needs

**Fixed.** A key within a site is acknowledged only once its recovery node has the mask, and that node keeps the masks that it needs. The tests are in `crates/lab/sim/tests/scripted/recovery`.

**Found by** a model following other models' leads.

**What happens.** A key within `west` waits at its recovery node, `east`, where Anna could collect it. Once `west` is back, she gets `catching_up` there instead. No alarm names the cause.

**Trigger.** `west` is lost and recovered, and starts on an empty disk with a new `mask.key`. The manual says that a replacement needs the same file. But under approvals that is written on the machine, and so may be lost with it.

**Promise broken.** "Every acknowledged key can be collected" at a recovery node that keeps its disk (`docs/recovery.md`). This is arguable: `docs/keepers.md` warns that without the file, "keys from a lost disk get `catching_up`".

**Cause** (read). `keep_masks` in `crates/site/core/src/stock/estates.rs:54-56` replaces a home's masks with any from a later view, although heirlooms still name the old ones.

**The same mistake elsewhere.** None was looked for.

**Fix to try.** Keep each mask while an heirloom names it, or an estate is yet to be whole.

**Runs.** Shown in 2 runs of 2. The control held.
