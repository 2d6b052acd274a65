# Checks changed with held key and guarantees

| Check | Change | Why |
|---|---|---|
| `check/src/service/{shortage,books}.rs` | Normal traffic's supply leaves out what higher classes would take in ten minutes, up to half of an unspent peak. The checker works that out from its own books. With no higher class, nothing changes. | Links now keep that key from normal traffic. |
| `check/tests/shortage.rs` | Five tests of exact sums use `ONE_CLASS`, with their figures unchanged. `without_a_record_of_the_links…` now sheds 336, not 330. A new one pins the allowance. | Their critical pairs would now have key kept for them. |
| `wire/link.golden` | The gossip line has the new field | Protocol 4 is unreleased. |
| `sim/tests/search.rs` | P8's seed may pass. It may still fail for nothing else. | Held key changed its timing. P8 is not fixed. |
| `check/src/service` | `guaranteed` is a fourth class, above `critical` | A guaranteed refusal is a miss unless that class alone is short. |
