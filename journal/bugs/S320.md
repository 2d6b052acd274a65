# S320: the history could take the room that the store needs

**Found by** a review of the history, before it was released.

A node that starts on a full disk gives back a reserve of 2 MB, so that it can drop entries. `history.db` and its log could take that room first.
The history is now written only while 16 MiB are free, and twice its own size. Counts wait in memory meanwhile.

**Test.** `bugs/cases/s320_history_takes_the_stores_room.py`.
