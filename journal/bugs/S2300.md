# S2300: a stream of changes can hold up `admin` for minutes in a large network

**Closed.** A survey asks one machine about each unknown edition, and eight times as many in each further round.

**Found by** a model, in [a run of 1,000 nodes](../measurements/continent.md#again-before-050). `admin batch` saved nothing for 515 s, and once 1,000 lines waited it read no further revocation.

**Cause,** by reading. A survey asked the machines that showed an unknown edition one after another, so that it fetched each edition once. But revocations kept going ahead. By its turn each machine held a newer edition than it had shown, so the one shown never became known. That makes 1,778 calls of 0.29 s, which is the time that was lost.

**Not shown.** That run was not repeated with the fix. The command then failed with a message that was lost, so it may have had a second cause.

**Test.** `machines_that_have_moved_on_are_asked_together`, in `crates/operator/cluster/src/unknown_editions.rs`.
