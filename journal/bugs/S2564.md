# S2564: a full proxy with many services runs out of open files, and then stops for good

**Found by** a model testing the clients and the proxy.

**Promises.** PXY10 (when open files run short, new connections are reset and keys still come), B9.

**Takes.** A shell's usual limit of 1,024 files, 200 `[[outbound]]` entries, a full proxy, and one restart of its node.

**Steps.** The log says that 414 connections fit. Open 430. Kill the node, wait for the pause, and start it again. Then close every program's connection.

- Expected: the excess is reset, and traffic goes on with the next key.
- Got: about 400 are carried, and the rest hang unaccepted. After the restart no key comes: "Too many open files". The proxy still had 1,024 files open 20 s after every program had closed, and `/metrics` did not answer.

**How often.** 2 of 2. The control, with one service, holds.

**Cause.** Traced. `Room::limit_for` in `crates/proxy/src/room.rs` allows 128 files, and 4 for each pair. But each service has a listener. When the node's connection ends, a waiting `accept` takes its file. A paused stream (`Turn::Paused` in `stream.rs`) never looks at its application, so none is freed.

**Fix.** The proxy raises its soft limit, and counts each listener and each core's files. A peer's sessions past its second take seats. A paused stream ends with its program's reset, by [S2572](S2572.md)'s fix.

**Test.** `a_full_proxy_with_many_services_…` and `a_paused_connection_ends_with_its_applications_reset`, in `crates/keybraid/tests/proxy/faults.rs`.
