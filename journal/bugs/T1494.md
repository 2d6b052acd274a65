# T1494: on a busy host, a drill's proxy runs out of open files

**Found by** a model, in 10 of 12 runs of `drill takeovers --standbys`.

**Cause.** The proxy ran in the generator's process. It holds both halves of a connection between every two machines, up to 11,664 files for Tidewater with standbys, and the applications hold 6,000. That left about 2,000 of 20,000 for redials and for switches of machine.

It also made the drill harsher than the product. To fit, the generator gave no application a spare connection, so every switch of machine began with a handshake. And the proxy's CPU was reported as the generator's.

**Fix.** The proxy is a process of its own, which takes orders through a pipe. Both processes stamp events by the monotonic clock, and the drill merges them before the checker sees either, so the order of packets and replies is as before. `resources.cpu` has each second's CPU for each part.

The proxy also had a list of TLS application protocols, which lacked the new one for a trail's end. It now accepts whichever the dialler asks for.

**Tests.** `another_journals_events_take_their_places_and_later_ones_wait`, and every drill with a fault. None shows the shortage of files, which needs the whole of Tidewater on a busy host.
