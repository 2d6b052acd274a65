# A40. A `replace` that lost a race to `renew` left the old machine in service

- **Found by** a model testing the operator's commands. It has the root of [S47](S47.md).
- **How it showed.** The winner's `pull` exited with 0, and the replaced machine went on relaying under its renewed certificate.
- **Cause.** The lost edition revoked only the keys that its directory knew. No node had its files, from which the merge would have seen the replacement.
- **Fix.** An edition lists each machine that it replaces. If a lost one does, and revokes a key of the present machine, the merge revokes all of that machine's keys, and it leaves by the usual checks.
- **Cost.** The machine serves until somebody runs `pull`. Its successor's bundle comes with the loser's own `pull`, or another `replace`.
- **Test.** In `crates/keybraid/tests/processes/held_back.rs`: `a_replaced_machine_stays_out_although_the_winner_of_a_race_renewed_it`.
