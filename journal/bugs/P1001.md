# P1001: a moved master waits while its former home goes through every waiting key

**Found by** a model testing the core.

**Promise broken.** With enough supply, a call is served within 200 ms. The manual says that such calls wait for the master's own tokens, but here she has none.

**How it showed.** Sixteen other masters at west had 127,000 keys waiting, and the new home was 20 ms away. After `move alice` had exited with 0, her plain call was served, but her first call with a token was refused for 3.3 to 4.5 s, in 3 runs of 3. With no backlog it is served.
On overloaded cores it took 14 s for 80,000 keys. If those had tokens and the whole site was evacuated, it took 25 s.

**Cause.** `page_of_tokens` (`crates/site/core/src/node/tokens.rs`) makes the deed of every key in the ledger, and only then drops those of other masters. An answer ends after 16 pages of facts even if it is empty, or at 8 KiB, and one is asked for at a time. No master is served before the last page of all who moved with it.

**Fix.** A former home makes deeds only for the tokens that are asked for, and passes over up to 131,072 other keys in each answer. Its recorder, after `--stopped`, looks through up to 1 MiB of facts.
A master of whom over 64 deeds have come is put off until the next fetch, if others are waiting. That allows it eight times as many.

**Cost.** The wait still grows by a round trip for each such step. A master that is put off has its first deeds sent again. An index by master would cost memory and time in every call, and was not built. None of this was timed alone.

**Tests.** `bugs/cases/p1001_moved_master_waits_for_a_backlog.py`, and the last in `crates/lab/sim/tests/scripted/moves/tokens.rs`. The recorder's longer step has none of its own.
