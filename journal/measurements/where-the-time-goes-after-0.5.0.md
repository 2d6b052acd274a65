# Where the time goes, after the work on speed

[The table of 0.5.0](where-the-time-goes.md) is where that work began. It has the method.

## The question

On separate machines a rekey made seven round trips where four are needed, and took 1.7 to 2.1 times the limit. With fewer trips and less CPU, how near the limit is it at full size? Do the slowest 1% wait less, are takeovers cheaper, and at what load does it break now?

One host cannot say. Its loopback has no round trip to save, and 108 processes share its cores and its disk. The simulator counts trips, but only guesses at stalls.
The smallest set that can is the one used before: 96 site machines, 12 relays, two for the link simulators and eight for the applications. Release 0.5.0 runs in turn on the same machines, since they differ from day to day.
