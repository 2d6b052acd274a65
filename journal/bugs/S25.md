# S25: health checks crowd each other out

**Found by** a model testing the clients and connectors.

**How it showed.** With a HAProxy for each of 125 applications, a 50 ms stall had checks reset, and kept connections cut.

**Cause.** The monitor port kept 32 connections, and dropped the oldest before reading it.

**Fix.** It keeps 4,096, and a full one makes newcomers wait (see [S32](S32.md)).

**Test.** `health_checks_do_not_crowd_each_other_out` in `crates/keybraid/tests/processes/daemon/service.rs`.
