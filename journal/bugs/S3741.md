# S3741: a link stays dry for hours if its far device drops a backlog and answers 503 or an empty batch

The fix of [L2590](L2590.md) brought it, so it was in no release.

**Found by** a model testing link devices.

**Promise.** B11, and DEV2 for the empty batch. DEV5 promises to cope only with a 4xx, but release 0.5.0 copes with these too.

**Takes** one ordinary fault: the far device loses its store, as in a restart, while the near one has a backlog.

**Steps.** A link of 20 kbit/s has 5,000 keys in its near device that the far one lacks. The far one answers for those with 503, or with 200 and no keys. Its status and all later keys are good.

**Expected.** The link gets past the backlog, as it does within 12 s if the answer is 400.

**Got.** It lost two blocks, and then tried about every 3 s with the least that makes a block. It kept no key in the 56 s that I watched, and the pair got `shortage`. At that pace the backlog lasts for hours. `no-key` is raised.

**How often.** 2 of 2 for each answer. Release 0.5.0 was back within 16 s. The control, with 400, holds.

**Cause** (read; the pace fits). `Device::fetch` in `crates/site/device/src/device.rs` gives `FetchFailure::Other` for both answers. `Window::on_failed` then narrows the link to one key, and nothing but `Lacking` starts a flush. Release 0.5.0 got past by drawing and dropping whole blocks.

**Fix.** After such an answer the far node asks for the status. If the device serves that, the third and the fifth failure in a row count as a lacking key, which starts or widens a flush, and then each eight times as late. One failure does not, since the device's key service alone may be out.

**Cost.** The link needs three tries where a 4xx needs one. A device that serves its status while it refuses good keys loses some ([L3785](L3785.md)), about five times what the link makes meanwhile. One that has no usable status and answers 503 cannot be told from one that is down, so the manual does not promise it.

**Test.** [S3861](S3861.md) has since replaced the count of failures. `a_doubtful_far_device_costs_four_times_the_links_rate_whichever_end_restarts`, in `crates/lab/sim/tests/devices/stored.rs`. The script, which failed without the fix, holds with it.
