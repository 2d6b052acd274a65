# P312: each move made every stock in the network send a message

**Closed.** A source says how many moves it knows of with its answer to a recount, which is the only time that the destination uses the count.

**Found by** reading the core for [a run in three regions](../measurements/continent.md).

**Test.** None counts the messages. The scripted tests of moves cover the count's use.
