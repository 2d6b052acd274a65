//! The pads of a key within a site are kept where they can reach its recovery node without that site.

use super::*;

/// L607. `R1`, `R2` and `B` hang on `A` alone, and `A`'s other ring has `HEIR`.
#[test]
fn no_pad_is_kept_behind_the_site() {
    let rings = [(A, R1), (R1, B), (B, R2), (R2, A), (A, R3), (R3, HEIR), (HEIR, A)];
    let ((mut net, _), pair) = (guarded_on(&rings, false), &pairs()[2]);
    let keys = net.ask(pair).unwrap();
    assert!(!keys.single_path);
    destroy(&mut net);
    net.wait(5 * SECOND);
    net.collect_within(SECOND, &recovered(pair), &keys);
}

/// L607.
#[test]
fn a_key_is_wrapped_anew_once_the_map_leaves_its_keepers_behind_the_site() {
    let ((mut net, _), pair) = (guarded(false), &pairs()[2]);
    let (keys, link) = (net.ask(pair).unwrap(), net.world().topology().link_index(HEIR, B).unwrap());
    EVERY_NODE.into_iter().for_each(|node| _ = net.begin(Fault::Retire { link, node }));
    net.wait(10 * SECOND);
    destroy(&mut net);
    net.wait(5 * SECOND);
    assert!(net.collect_within(SECOND, &recovered(pair), &keys).single_path);
}
