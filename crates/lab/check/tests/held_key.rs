//! Key that is held for higher classes excuses no refusal beyond it.

#[expect(dead_code, reason = "other tests use the rest")]
mod common;

use common::{checker, refused, scenario, served};
use keybraid_core::{LinkEnds, NodeId};

const GUARANTEED: u32 = 0;
const CRITICAL: u32 = 1;
const NORMAL: u32 = 2;
/// Eight keys a second, all over the link to `far`.
const TRAFFIC: &str = r#"{ from = "a", to = "far", pairs = 1, guaranteed = true },
    { from = "a", to = "far", pairs = 1, priority = "critical" }, { from = "a", to = "far", pairs = 6 }"#;

/// How many are excused of that pair's ten refusals from this second on, if the link gives `keys(second)`.
fn shed(keys: impl Fn(u32) -> u64, pair: u32, from_s: f64) -> u64 {
    let mut checker = checker(TRAFFIC, "");
    for second in 0..100 {
        for (a, b, keys) in [(0, 1, 400), (1, 2, 400), (0, 2, 400), (1, 3, keys(second))] {
            checker.link_generated(f64::from(second) + 0.5, LinkEnds::new(NodeId(a), NodeId(b)), 32 * keys);
        }
    }
    for each in scenario(TRAFFIC, "").pairs() {
        for due_s in (0..).map_while(|n| each.due_s(n)) {
            let is_refused = each.index == pair && (from_s..from_s + 10.0).contains(&due_s);
            checker.rekey(if is_refused { refused(each.index, due_s) } else { served(each.index, due_s) });
        }
    }
    let rekeys = checker.finish(100.0).unwrap().rekeys;
    assert_eq!(rekeys.shed + rekeys.missed, 10);
    rekeys.shed
}

#[test]
fn no_refusal_is_excused_while_the_link_gives_more_than_is_asked() {
    for pair in [GUARANTEED, CRITICAL, NORMAL] {
        assert_eq!([5.0, 40.0, 85.0].map(|from_s| shed(|_| 9, pair, from_s)), [0; 3], "pair {pair}");
    }
}

#[test]
fn nor_in_a_dip_that_takes_under_half_of_the_stored_key() {
    // 120 keys are saved by 40 s, and the dip takes 50.
    assert_eq!(shed(|second| if (40..50).contains(&second) { 3 } else { 11 }, NORMAL, 40.0), 0);
}

#[test]
fn a_shortage_excuses_only_the_classes_that_it_reaches() {
    let slowed = |second| if second < 10 { 11 } else { 4 };
    assert_eq!([GUARANTEED, CRITICAL, NORMAL].map(|pair| shed(slowed, pair, 60.0)), [0, 0, 10]);
}
