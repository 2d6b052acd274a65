# S743: a large set in the machine's own firewall stopped every tunnel

**Found by** a model trying what others' public reports describe. With 300,000 ranges in another table, each renewal outlasted its 5 s.

**Cause.** Before `add element`, nftables 1.0.6 reads the elements of every interval set.

**Fix.** A lease's elements are given in its set's declaration.

**What failed.** The first try looked for old tables with `list tables`, which reads every element too. Beside 100,000 ranges that took 1.3 s, and `list chains` 4 ms.

**Cost.** None.

**Test.** `bugs/cases/s743_large_set_in_another_table.py`.
