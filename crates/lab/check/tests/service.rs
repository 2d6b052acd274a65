//! Excuses, waits and the report's forms.

mod common;

use common::{checker, refused, served, uncollected};
use keybraid_check::{Outcome, Rekey, RekeyCounts};
use keybraid_core::{Alarm, AlarmKind, AlarmSubject, LinkEnds, LinkStatus, NodeId, NodeStatus};
use serde_json::json;

const TWO_PAIRS: &str = r#"{ from = "a", to = "far", pairs = 1 }, { from = "a", to = "c,\"é", pairs = 1 }"#;

fn judge(faults: &str, rekey: Rekey) -> &'static str {
    let mut checker = checker(TWO_PAIRS, faults);
    checker.rekey(rekey);
    match checker.finish(100.0).unwrap().rekeys {
        RekeyCounts { served: 1, excused: 0, shed: 0, missed: 0, .. } => "served",
        RekeyCounts { served: 0, excused: 1, shed: 0, missed: 0, .. } => "excused",
        RekeyCounts { served: 0, excused: 0, shed: 1, missed: 0, .. } => "shed",
        RekeyCounts { served: 0, excused: 0, shed: 0, missed: 1, .. } => "missed",
        counts => panic!("{counts:?} do not add up"),
    }
}

#[test]
fn outcomes_turn_at_200_ms_and_1_s() {
    use Outcome::*;
    assert_eq!([200.0, 200.1, 1000.0, 1000.1].map(Outcome::of_wait), [Served, Late, Late, Failed]);
}

#[test]
fn a_pair_is_excused_during_its_own_nodes_outage_and_the_grace() {
    let kill =
        |disk| format!(r#"{{ at_s = 10, kind = "node-kill", node = "a", for_s = 5, disk = "{disk}" }}"#);
    assert_eq!(judge(&kill("kept"), refused(1, 9.9)), "missed");
    assert_eq!(judge(&kill("kept"), uncollected(1, 9.9)), "excused");
    assert_eq!(judge(&kill("kept"), served(1, 16.0)), "served");
    assert_eq!(judge(&kill("kept"), refused(1, 16.9)), "excused");
    assert_eq!(judge(&kill("kept"), refused(1, 17.1)), "missed");
    assert_eq!(judge(&kill("old"), refused(1, 24.9)), "excused");
    assert_eq!(judge(&kill("empty"), refused(1, 25.1)), "missed");
}

#[test]
fn other_nodes_outages_excuse_nothing() {
    assert_eq!(judge(r#"{ at_s = 10, kind = "node-pause", node = "b" }"#, refused(1, 20.0)), "missed");
    let cut_off = |nodes| format!(r#"{{ at_s = 10, kind = "partition", nodes = [{nodes}] }}"#);
    assert_eq!(judge(&cut_off(r#""a""#), refused(1, 20.0)), "excused");
    assert_eq!(judge(&cut_off(r#""a", "c,\"é""#), refused(1, 20.0)), "missed");
}

#[test]
fn without_the_wire_link_bits_are_labelled_estimates() {
    let mut checker = checker(TWO_PAIRS, "");
    for (leader, peers) in [(0, &[1, 2][..]), (1, &[0, 2, 3])] {
        let link = |&peer: &u16| {
            let (peer, usable) = (NodeId(peer), true);
            LinkStatus {
                frozen_bytes: 0,
                held_bytes: 0,
                full: false,
                is_supply_unknown: false,
                discarded_bytes: 0,
                unkept_bytes: 0,
                peer,
                usable,
                reserve_bytes: 50,
                working_bytes: 5,
                intake_bytes: 90,
                made_bytes: None,
                sent_bytes: 20,
                received_bytes: 10,
            }
        };
        checker.node_status(
            1.0,
            NodeId(leader),
            &NodeStatus { links: peers.iter().map(link).collect(), ..NodeStatus::default() },
        );
    }
    checker.link_generated(0.0, LinkEnds::new(NodeId(0), NodeId(1)), 400);
    let report = checker.finish(100.0).unwrap();
    let bits = report.link_bits;
    let known = [bits.payload, bits.wasted, bits.in_pools, bits.in_devices];
    assert_eq!((known, bits.tags), ([30, 5, 55, 10].map(|bytes| Some(4 * 8 * bytes)), None));
    assert!(report.to_string().contains("estimated from the nodes' counters"));
}

#[test]
fn the_report_has_the_documented_fields_and_follows_each_fault() {
    let faults = r#"{ at_s = 10, kind = "link-diverge", link = ["b", "a"], for_s = 5 },
        { at_s = 50, kind = "link-corrupt", link = ["a", "b"], for_s = 5 }"#;
    let mut checker = checker(TWO_PAIRS, faults);
    for second in 0..100 {
        let wait_ms =
            [(0, 30.0), (12, 250.0)].iter().find(|slow| slow.0 == second).map_or(1.0, |slow| slow.1);
        checker.rekey(Rekey {
            wait_ms,
            outcome: Outcome::of_wait(wait_ms),
            single_path: second == 3,
            possible_repeat: second < 2,
            ..served(0, second.into())
        });
    }
    let about = AlarmSubject::Link(LinkEnds::new(NodeId(0), NodeId(1)));
    checker.alarm(10.5, NodeId(1), Alarm { kind: AlarmKind::Divergence, about });
    let report = checker.finish(100.0).unwrap();

    let found = serde_json::to_value(&report).unwrap();
    let rekeys = json!({ "asked": 100, "served": 99, "late": 1, "refused": 0, "failed": 0, "excused": 0, "shed": 0, "missed": 1, "single_path": 1, "possible_repeats": 2 });
    assert_eq!(found["rekeys"], rekeys);
    assert_eq!((&found["wait_ms"]["p50"], &found["wait_ms"]["p999"]), (&json!(1.0), &json!(250.0)));
    assert_eq!(found["first_wait_ms"]["max"], 30.0);
    let alarm =
        json!({ "at_s": 10.5, "kind": "divergence", "link": ["a", "b"], "node": null, "raised_by": "b" });
    assert_eq!((&found["alarms"], &found["violations"]), (&json!([alarm]), &json!([])));
    assert_eq!((&found["link_bits"]["payload"], &found["bound_share"]), (&json!(null), &json!(null)));
    assert_eq!(found["faults"][0]["worst_second"], json!({ "at_s": 12.0, "max_wait_ms": 250.0 }));
    assert_eq!([0, 1].map(|fault| report.faults[fault].alarm_after_s), [Some(0.5), None]);

    assert!(!report.passed());
    assert!(report.to_string().ends_with("FAIL: 0 violations and 1 missed rekey"), "{report}");
    assert!(report.to_string().contains("NO bad-frame alarm"));
    assert_eq!(report.html().matches("<svg").count(), 2);
}

#[test]
fn alarms_that_come_and_go_take_one_row() {
    let mut checker = checker(TWO_PAIRS, "");
    for second in 0..90 {
        let about = AlarmSubject::Node(NodeId(second % 3));
        checker.alarm(second.into(), NodeId(3), Alarm { kind: AlarmKind::Shortage, about });
    }
    let html = checker.finish(100.0).unwrap().html();
    let row = ["shortage", "a, b, c,&quot;é", "90", "far", "0.0 to 89.0"].join("</td><td>");
    assert!(html.contains(&row) && html.matches("<td>shortage</td>").count() == 1, "{html}");
}
