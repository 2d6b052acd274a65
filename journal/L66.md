# L66: retiring a keeper left waiting keys with one copy

**Found by** a model testing the fixes of [L33](L33.md) and [W5](W5.md).

**How it showed.** `retire-node` of a relay that kept a share of a waiting key succeeded. The key's node then lost its disk, and the slave got 400.

**Cause.** The check let a node go once the stock's other end had the same keys. But a share's only use is to outlive that other end's disk.

**Fix.** A node reports its shares of unread keys apart from its other keys, and is not retired while it has any for a node that stays. `replace` waits until that node has them too.
A share is of no use without its node, so those of a retired one hold nothing back.

**What is left.** A keeper takes new shares until the change reaches its neighbours, so a key that is issued in the moment after the last check has one copy.
So does one that has been read under a token, and is kept only for a retry.

**Still open.** A key that was issued while a standby was in step has no shares, so `remove-standby` leaves it with one copy. No fix was tried, for lack of time.
Refusing the removal would never pass while the pair is busy, since a covered node keeps making such keys. The machine should first stand alone, so that new keys get shares, and the removal then wait for those that have none.
[The script](../bugs/cases/l66_standby_is_removed.py) is expected to fail.

**Cost.** A keeper for a busy pair may have to lose its link to that node before it can retire.

**Test.** `a_keeper_is_not_retired_while_it_has_a_share_of_a_waiting_key` in `processes/last_copies.rs`.
