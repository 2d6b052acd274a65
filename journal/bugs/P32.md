# P32: a spur on a node's fastest link marked all its local keys as single-path

**Found by** a model testing the fixes of [L33](L33.md) and [W5](W5.md), which caused it.

**How it showed.** With no fault, 29 of 30 keys between two applications of a node were marked, although two other neighbours had two paths each.

**Cause.** Keepers were chosen by their links' rates alone, and the first two shares to come were used. One marked share marks the key.

**Fix.** Neighbours with a second path on the map are asked first. A marked share is only a stand-in while two unmarked ones can still be had, and its keeper is asked after the others for 3 s.

**Cost.** A wasted share every 3 s while a fault takes a neighbour's second path. The map is searched for each link's detour when it is loaded.

**Test.** `a_neighbour_with_one_path_marks_no_key_while_two_others_have_two` in `scripted/keepers.rs`.
