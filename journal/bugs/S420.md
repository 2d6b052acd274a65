# S420: a pair gets no keys on poor lines

**Known issue.** If a site's lines are far and lossy, large batches can send its recorder more than the line carries. Every pair there then goes without keys for as long as that lasts.

**Found by** the fault search, in a few seeds in a thousand with poor lines.

**Causes.** Four seeds were traced, all with no standby.

| Cause | Seeds | State |
|---|---|---|
| A leader asked for a confirmation each millisecond, with room for 64, so a recorder 150 ms away was soon asked for none | Two showed it | Fixed: it spreads 32 over the round trip |
| At 60 or 150 ms and 1% loss, the recorder stays a second or more behind. Calls go on taking keys, and the deeds of those that are refused keep the line full. | 8796113026338, 8796127022596, 8796127024024 | Open |
| One pair refuses single-path keys, so none is bound ahead for another in its stock, whose calls then need two round trips | 8796127023279 | Open, as [S88](S88.md) |

**Fix to try.** A call takes no key while the recorder is further behind than its deadline allows.

**Tests.** `a_busy_site_is_served_though_its_recorder_is_far` and `large_batches_would_leave_a_lossy_line_to_the_recorder_to_other_pairs` in `crates/lab/sim/tests/scripted/bad_lines.rs`.
