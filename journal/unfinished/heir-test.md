# A scripted test of L231, and a seed that hangs

[heir-test.patch](heir-test.patch) adds `an_heir_issues_no_key_that_the_destination_erased_for_a_refused_call` to the scripted tests. It fails without the fix of [L231](../bugs/L231.md), and passes with it.
It came after the last change of code. Apply it with `git apply`, and name it on that page.

Seed 8796113022457 of the fault search fails with "long after the last fault, pair 2 gets no keys". It has not been traced.
It passed at `e7d8573a`, and fails with or without the fixes of L230 to L234. The changes to far shortages (`a5651e0d` and `cfc0c8b4`) came between, and may only have moved its timing.
