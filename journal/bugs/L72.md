# L72: after the clocks were put back, a standby never got the audit entries that it had missed

- **Found by** a model testing the core.
- **How it showed.** Both machines ran ten minutes fast. A key was issued with the standby down, the clocks were corrected, and it returned. The site was `covered`, but only the active machine had the entry.
- **Cause.** A returning machine asked for entries by date: from when its trail was last whole, up to its own clock and a minute.
- **Fix.** It also notes where its partner's trail ended then, and asks for every entry that is later by date or by number. The copy ends at a number.
- **What lost.** Numbers alone would miss entries after the partner's disk was restored, since its trail then uses them again.
- **Cost.** Each machine of a pair opens a connection to the other every 10 s, to ask where its trail ends.
- **Test.** `a_returning_machine_copies_the_entries_that_it_missed_whatever_their_dates` in `processes/audit.rs`.
