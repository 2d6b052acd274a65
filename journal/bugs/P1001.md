# P1001: a moved master waits while its former home goes through every waiting key

**Known issue.** After a `move`, the master's calls with an `Idempotency-Key` get `catching_up` for seconds if its former home has a large backlog, even one of other masters' keys with no tokens.

**Found by** a model testing the core.

**Promise broken.** With enough supply, a call is served within 200 ms. The manual says that such calls wait for the master's own tokens, but here she has none.

**How it showed.** Sixteen other masters at west had 127,000 keys waiting, and the new home was 20 ms away. After `move alice` had exited with 0, her plain call was served, but her first call with a token was refused for 3.3 to 4.5 s, in 3 runs of 3. With no backlog it is served.
On overloaded cores it took 14 s for 80,000 keys. If those had tokens and the whole site was evacuated, it took 25 s.

**Cause.** `page_of_tokens` (`crates/site/core/src/node/tokens.rs`) makes the deed of every key in the ledger, and only then drops those of other masters. An answer ends after 16 pages of facts even if it is empty, or at 8 KiB, and one is asked for at a time. No master is served before the last page of all who moved with it.

**Fix to try.** Walk `Retries::replies`, which has only keys with tokens, and index it by master. Or first send a digest of each token, so that a new one need not wait for any deed.

**Test.** `bugs/cases/p1001_moved_master_waits_for_a_backlog.py`.
