# P2794: altering frames on two links by turns stops a site, although one is always clean

**Found by** a model testing supply.

**Promise.** B7 and B11. **Takes** several faults, but never two at one time.

**Steps.** `supply/check.py KEYBRAID p2794`. A site has two links, each with over 30 s of key and enough rate for all the traffic. Frames are altered on one for 3 s, and a second later on the other.

**Expected** no refusal. **Got** 484 to 657 of 2,400 rekeys refused, in 5 of 5 seeds. The reason given is `shortage`, although both links are well stocked. With cuts in place of altered frames, none was refused in 5 of 5.

**Cause.** A link was closed until 5 s after its last bad frame. So the link that was clean again was still closed when the other was hit. A site with one link stopped for 5 s after one bad frame.

**Fix.** The quarantine ends with its cause: once a new segment passes its tag with no message missing before it, and no sooner than 100 ms after the last bad frame. The end in quarantine probes at each tick. The link is then a last resort until 5 s after that frame, so a link that is altered only now and then still holds up no shipment that has another way. No message changes: the leader announces it as it does a long-haul link, which 0.5.0 obeys too.

**Cost.** A link under attack carries five probes a second, and may be announced as up and down as often. A second lane that has no other way takes a link that had a bad frame under 5 s ago, where it used to be left out. An end that runs 0.5.0 still closes the link for 5 s.

**Tests.** `altering_frames_on_each_link_by_turns_refuses_nothing` and `a_link_that_has_just_had_a_bad_frame_is_only_a_last_resort`, in `crates/lab/sim/tests/scripted/tampering.rs`. Both fail with the fix taken out. The scenario that first showed the bug refused 530 rekeys without it, and none on nine seeds with it.
