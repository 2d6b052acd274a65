# S2821: after a move of busy slaves, their masters' node floods its line, stops other pairs and grows without end

**Found by** a model testing backlogs.

**Promise:** SVC1, SVC33, B7, on the stated line of 10 Mbit/s.

**Takes:** plain use: `evacuate`, and slaves that send tokens.

**Steps.** Twenty slaves at east have each just read 9,984 keys under tokens, within the default quota. Run `evacuate east --to south`.

**Expected:** other pairs are served. **Got:** the line from west to south stays full. From 70 to 100 s later, a critical pair that never moved lost 73 of 256 rekeys. West went from 153 to 1,096 MB, still growing.

With 150,000 keys and slaves that keep rekeying, it only worsened for the 150 s watched: the critical pair got no key for the last 99 s, and the moved pairs none for the last 60 s. With 30,000 keys, some rekeys were late or refused.

With kernel shaping, memory grew in 5 of 5 runs, and the critical pair failed in 4. The rig's lines showed only the growth. Without tokens, nothing failed or grew.

**Cause** (read; traffic measured). `look_for_strays` (`core/src/stock/ledger/strays.rs`) names every stray again each 5 s, with both names, whether or not the last round has arrived. `channel/stream.rs` has no window, and bounds messages, not bytes. Strays end only by the slave's reading on, which the flood stops, or after `key_lifetime_s`.

**Fix.** Naming is a [chore](../decisions/chores.md). A source remembers which strays it has named to each home, and names each once in a session, in acknowledged parts. It names them again if the home asks, which that does once it hears of a move that it lacked. Partings and visits go in parts too, and a home finishes strays no faster than their holders hear of it.

**Cost.** The source keeps about 40 bytes for each stray. A home keeps the name of a stray that has expired for 30 minutes, where it was 30 s, so that a backlog is named again only every 10 minutes. A home on 0.5.0 still forgets after 30 s, so during an upgrade it may leave a backlog's strays to expire. `KnownMoves` now also goes from a destination, which 0.5.0 ignores, so no format changes.

**Tests.** `a_moved_slaves_read_keys_are_named_once_and_finished_as_it_reads_on` in `crates/lab/sim/tests/scripted/backlogs/bystanders.rs`. It replaces the script.
