# T1225: a SKIP drill reports every key as a mismatch

**Found by** a model testing link key's single use.

**Promise.** The checker says `FAIL` for a miss or a broken promise (CFG19).

**How it showed.** A drill with faults had 14,255 violations, "whose bytes are not those that were relayed". With no fault, `--skip --proxy` failed on all nine keys, and either option alone passed. Release 0.3.0 does the same.

**Cause.** `Interface::fetch` (`crates/lab/drill/src/load/interface.rs`) takes its digest of the key's hex text. The proxy's is of its bytes.

**Fix.** The drill decodes the key first. No node changes, so it costs nothing.

**Test.** `bugs/cases/t1225_skip_drill_reports_mismatches.py`.
