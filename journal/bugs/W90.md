# W90: an altered small shipment passed its check once in 256

**Found by** a model that reviewed the design, from the code. It is **fixed**.

**How it shows.** A relay, or a fault in one, changes a lane of a plain shipment of under 256 bytes. Once in 256 the destination takes it, and the two ends get different keys. A relay that saw the whole shipment could always do so.

**Cause.** The check value was an unkeyed hash, of one byte for each 128 of key. The destination also took its length from the manifest, which passed through the relay.

**Fix.** It is an HMAC of at least 4 bytes, keyed from a secret that no relay sees, and the manifest comes straight from the source. See [hybrid-keys](../decisions/hybrid-keys.md).

**Tests.** `no_shipment_passes_that_a_relay_has_packed_itself` and `an_altered_lane_is_dropped_and_an_alarm_names_its_path`.
