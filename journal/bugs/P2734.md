# P2734: when a site's pods restart in turn at new addresses, a Java application gets no key for about 25 s

**Known issue.** Set `networkaddress.cache.ttl` and `networkaddress.cache.negative.ttl` to a second or so, or give each machine a lasting address.

**Found by** a model trying faults from public reports.

**Promise.** CLI23: it fails over as the Rust client does. Also OPS74, whose steps these are.

**Takes.** Plain use: an upgrade or a drain on Kubernetes, where each new pod has a new address.

**Steps.** A Java master has both machines' names, and asks five times a second. Stop the first machine, and start it at a new address under its name. Once every `/syncedz` passes, wait a second, and do the same to the second.

**Expected.** No call fails, since one machine always serves.

**Got.** Five calls in a row end in `NoAnswerException`, over 24 s. Meanwhile `keybraid key` is served under the same names.

**How often.** 3 of 3. The control, with `-Dsun.net.inetaddr.ttl=0`, has no failure.

**Cause, traced.** `Connection.dial` (`java/src/main/java/keybraid/Connection.java`) uses `InetAddress.getAllByName`, which the JDK caches for 30 s. A redial just as a pod stops caches the address that is about to go. A rolling restart takes under 30 s for both.

**A fix to try.** The library cannot turn that cache off for itself alone. So give each machine a Service with a lasting address. At least tell Java users to set `networkaddress.cache.ttl` and its negative twin.

**Elsewhere.** By reading, a cluster's DNS can cache as long, and that would hit every client.

**Test.** `bugs/cases/p2734_java_keeps_an_old_address.py`, with one machine.
