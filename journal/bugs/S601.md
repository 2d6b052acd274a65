# S601: a large retry at a recovery node never ends, and burns link key without limit

**Found by** a model testing the core.

**How it showed.** A retry for 128 keys got `catching_up` for a minute, and burnt 15 to 18 times its size in link key.

**Cause.** A fetched key was forgotten after 2 to 3 s, since only a new shipment showed that it was unfinished. The first keys had gone before the last came.

**Fix.** A key or pad crosses once. The holder's word on it is renewed each second, with no pad, so a call need not wait for a far holder.

**Test.** `a_large_retry_crosses_once_however_seldom_its_master_asks` in `crates/lab/sim/tests/scripted/recovery/estates.rs`.

**Cost.** A fetched key stays in the recovery node's memory until it is finished, or unwanted for an hour. The one shipment is not charged to the master's cap. It needs protocol 5, so such a retry is refused until `finalise`.
