# S4101: a link stayed dry for good, if its far device answers 503 for dropped keys and its near one is slow

**Found by** a model testing the fix of [S3861](S3861.md), on 533d7285. Release 0.5.0 and 17320b8a stay dry too. In one run b8b24627 got past it in 160 s.

**Promise broken.** `docs/devices.md`: the near end drops its backlog until the two agree, at four times the link's rate.

**Steps.** A link makes 20 kbit/s, and its near device serves 40. The far one keeps each key for 20 s, and answers 503 for one that it lacks. Start the nodes with a backlog of 23 s.

**Expected** that the backlog shrinks. **Got** no key in 300 s, while the backlog grew steadily from 1,800 keys to 10,200.

**Control.** If the far device answers 400, the pair is served after a minute.

**Cause.** `Device::on_doubtful` in `carrier/link/devices.rs` ends each flush after `FLUSH_TIME`, 2 s, and nothing is drawn during the next try, which takes at least 2.5 s. So this device is emptied at two thirds of the link's rate. `on_lacking` lets a flush last a quarter of the trouble so far. With a fixed backlog, a near device of three times the rate dropped 0.9 times the rate.

**Fix.** Both kinds of flush may last a quarter of the trouble so far, by one function.

**Cost.** With a slow near device and a backlog, a link can take up to a quarter of such an outage longer to try again. One that serves no more than the link's rate never gains.

**Test.** `a_slow_near_device_gains_on_a_backlog_that_the_far_one_may_lack`, in `crates/lab/sim/tests/devices/stored.rs`. It fails without the fix.
