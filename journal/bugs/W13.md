# W13: `status` stopped starting relay, and counted keys that could not be had

**Found by** a model testing the connectors. A client that waited for a count waited for ever, or was refused with 288 keys shown.

**Cause.** A hint was ignored after the stock's first request, and the count took in keys that were bound in other sizes.

**Fix.** A hint counts whenever the stock is empty, and only unbound bytes and 256-bit keys are counted.

**Test.** `status_starts_relay_again_…` and `status_does_not_count_…` in `crates/lab/sim/tests/scripted/delivery/sizes.rs`.
