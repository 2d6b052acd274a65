# A cheaper release build

[The patch](quick-build.patch) drops thin LTO, builds at `opt-level = 2` with one codegen unit, and optimises ten crates less or not at all.

In [two comparisons](../measurements/beside-0.2.0.md#a-cheaper-build) it built the program in 858 and 1,014 s of CPU, where the present profile takes 1,579 to 1,860. On 32 cores it was no quicker, at 158 s against 145, and the program is 11% larger.
`bench four-cores` and `steady` showed no loss, but runs of one build differ by up to 40% or more, which would hide a loss of 10%.

**Do not land it as it is.** It should save about six minutes on two cores, which was not timed. First:

- Time `bench handshakes`, `storm` and `large-keys`. The patch says that no call waits for its ten crates, but `aws-lc-sys` is the cryptography and `tikv-jemalloc-sys` the allocator. Take those two off the list unless they prove free.
- Time `simulate`, `plan` and `bundle`, since generic code that the `keybraid` crate instantiates is no longer optimised.
- Keep the package's settings. The `deb` profile inherits from `release`, so it would get the lower levels too.
- Repeat `four-cores` at its full length, until a difference of 5% would show.
