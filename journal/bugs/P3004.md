# P3004: slaves that collect a backlog fill their site's line, and a critical pair is refused

**Found by** a model testing the system's limits.

**Promise:** B7, SVC1, SVC27, SVC28 and SVC29, on the stated line of 10 Mbit/s. No machine is short of CPU, no disk is slow, and the recorder is near.

**Takes:** plain use: slaves that catch up after an outage of their own.

**Steps.** 32 slaves at east each have 2,048 keys waiting. The kernel holds each node's line to 10 Mbit/s. All collect at once, in batches of 128, each on one connection. A critical pair rekeys ten times a second.

**Expected:** the critical pair is served, ahead of the rest. **Got:** collecting took 11 s, in which the critical pair was refused or late in 44 of 69 rekeys. A second run missed 72 of 98. Most were `dec_keys` refused as `overloaded`. It also showed with standbys, whose lines were held too.

One slave can keep this up without any key. On 32 connections that pipeline, it asked for the same 128 keys again and again. The critical pair missed 50 of 82 rekeys, while 2 of the slave's calls were served in 10 s. Eight connections did no harm, nor did repeats under one token.

**Control.** With no limit on the lines, collecting takes 0.9 s, and nothing is missed.

**Cause** (read; traffic measured only in sum). Each `dec_keys` waits until the recorder has stored an audit entry for each key, about 65 bytes on the line. `Session::poll` (`core/src/machine/replication/recorder/session.rs`) sends all fresh entries at once, in order, whatever their caller's priority. Admission looks at the engine's queue, and not at the line. So 32 batches put over 200 ms ahead of every other reply. A refused call's entries are sent all the same, and its next try adds them again. Link key bounds how fast keys are issued, but nothing bounds how fast they are collected.

**Fix.** A call for eight keys or more is held, before its entries are made, while a window of such keys awaits the recorder (`core/src/service/collections.rs`). The window is 384 keys and what the line has just carried. A call gives way to no lower class and no larger batch, and is refused as `overloaded` after 100 ms. In the script the critical pair then missed none of 59 rekeys, against 49 of 70, and collecting took 3.9 s, against 11.3. With no limit on the lines it took 0.5 s, against 0.6. That is one run of each, on three cores.

A first try went by the recorder's last confirmation. That covers every message of one instant once the first has come, so the window doubled in each round, and calls waited 180 ms.

**Cost.** On a far line that is fast, the window takes a few round trips to open, so some batches of a sudden burst must be tried again. The line between a site's two machines has no such window.

**Tests.** `slaves_that_all_collect_their_backlogs_at_once_stop_nobody` in `crates/lab/sim/tests/scripted/backlogs/bystanders.rs`. It replaces the script.
