# Where the time goes

## The question

With standbys and tokens, a rekey on Tidewater takes about 7 ms on one 32-core host, and takeovers there miss rekeys. That host's 108 processes share their cores and one disk with the
generator. How much of the wait, and which of the misses, are the product's? And what breaks first as the load rises?

Only separate machines can say. The smallest set that does has one for each of the 96 site machines and 12 relays, two for the link simulators, and eight for the applications.
