# P2794: altering frames on two links by turns stops a site, although one is always clean

**Known issue.** No fix has landed.

**Found by** a model testing supply.

**Promise.** B7 and B11. **Takes** several faults, but never two at one time.

**Steps.** `supply/check.py KEYBRAID p2794`. A site has two links, each with over 30 s of key and enough rate for all the traffic. Frames are altered on one for 3 s, and a second later on the other.

**Expected** no refusal. **Got** 484 to 657 of 2,400 rekeys refused, in 5 of 5 seeds. The reason given is `shortage`, although both links are well stocked. With cuts in place of altered frames, none was refused in 5 of 5.

**Cause,** by reading; the timing agrees. `Link::quarantine` (`carrier/link/health.rs`) closes a link until 5 s after its last bad frame, and `is_usable` makes that absolute. So the link that is clean again is still closed when the other is hit. One bad frame on each link every 5 s would do. The manual does not state the 5 s. `explain_no_path` (`stock/source/binding.rs`) says `shortage` whenever the destination still answers.

**Fix.** Treat a link in quarantine like a drained relay: a last resort, once one frame has passed its tag again. Its comment says that bad frames cost no key. Or start at 200 ms, and double with each failure. Neither was tried.

**Elsewhere.** By reading, a site with one link stops for 5 s after one bad frame.

**Test.** `bugs/cases/p2790_refused_although_there_is_key.py`.
