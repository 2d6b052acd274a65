//! The history's file, and each check that needs only the history.

mod common;

use ViolationKind::*;
use common::{checker, refused, served, uncollected};
use keybraid_check::{Checker, Digest, Issued, Rekey, Safety, ViolationKind};
use keybraid_core::NodeId;

const TRAFFIC: &str = r#"{ from = "a", to = "b", pairs = 2 },
    { from = "a", to = "c,\"é", pairs = 1, priority = "bulk", key_bits = 16 }"#;
const HEADER: &str = "due_s,pair,from,to,priority,outcome,wait_ms,key_id,master_sha256,slave_sha256\n";

fn kinds(checker: Checker) -> Vec<ViolationKind> {
    checker.finish(100.0).unwrap().violation_counts.into_keys().collect()
}

fn kinds_after(faults: &str, rekeys: &[Rekey]) -> Vec<ViolationKind> {
    let mut checker = checker(TRAFFIC, faults);
    rekeys.iter().for_each(|&rekey| checker.rekey(rekey));
    kinds(checker)
}

fn read(text: &str) -> Result<Checker, String> {
    let (file, mut checker) = (tempfile::NamedTempFile::new().unwrap(), checker(TRAFFIC, ""));
    std::fs::write(&file, text).unwrap();
    checker.read_history(&file).map_err(|error| format!("{}: {}", error.line.unwrap(), error.cause))?;
    Ok(checker)
}

#[test]
fn a_digest_is_the_start_of_the_sha_256() {
    assert_eq!(Digest::of(b"abc").to_string(), "ba7816bf8f01cfea");
}

#[test]
fn each_broken_promise_is_caught() {
    let (first, second, other) = (served(0, 1.0), served(0, 2.0), served(1, 3.0));
    assert_eq!(kinds_after("", &[first, second, other]), []);
    assert_eq!(kinds_after("", &[Rekey { slave: other.slave, ..first }]), [KeyMismatch]);
    assert_eq!(kinds_after("", &[second, first]), [IdOrder]);
    assert_eq!(kinds_after("", &[first, Rekey { key_id: first.key_id, ..other }]), [RepeatedId]);
    assert_eq!(
        kinds_after("", &[first, Rekey { master: first.master, slave: first.slave, ..other }]),
        [RepeatedKey]
    );
    assert_eq!(kinds_after("", &[uncollected(0, 1.0)]), [NeverCollected]);
}

#[test]
fn keys_of_16_bits_may_repeat() {
    let first = served(2, 1.0);
    assert_eq!(
        kinds_after("", &[first, Rekey { master: first.master, slave: first.slave, ..served(2, 2.0) }]),
        []
    );
}

#[test]
fn a_key_may_be_lost_only_with_both_disks_together() {
    let kill = |node, at_s, disk| {
        format!(r#"{{ at_s = {at_s}, kind = "node-kill", node = "{node}", for_s = 5, disk = "{disk}" }},"#)
    };
    let after = |faults: String, due_s| kinds_after(&faults, &[uncollected(0, due_s)]);
    assert_eq!(after(kill("a", 10, "old") + &kill("b", 12, "empty"), 9.9), []);
    assert_eq!(after(kill("a", 10, "old") + &kill("b", 12, "empty"), 50.0), [NeverCollected]);
    assert_eq!(after(kill("a", 10, "old") + &kill("b", 50, "empty"), 9.9), [NeverCollected]);
    assert_eq!(after(kill("a", 10, "kept") + &kill("b", 10, "empty"), 9.9), [NeverCollected]);
    assert_eq!(after(r#"{ at_s = 10, kind = "node-kill", node = "a" }"#.into(), 9.9), [NeverCollected]);
    assert_eq!(after(r#"{ at_s = 10, kind = "node-kill", node = "b" }"#.into(), 9.9), []);
}

#[test]
fn an_uncollected_key_may_expire_only_while_its_slave_is_kept_from_it() {
    let after_outage = |for_s: u32| {
        let fault = format!(r#"{{ at_s = 1.5, kind = "node-kill", node = "b", for_s = {for_s} }}"#);
        let mut checker = checker(TRAFFIC, &fault);
        checker.rekey(uncollected(0, 1.0));
        Vec::from_iter(checker.finish(3700.0).unwrap().violations.iter().map(|it| it.kind))
    };
    assert_eq!([2, 3500, 3650].map(after_outage), [vec![NeverCollected], vec![NeverCollected], vec![]]);
}

#[test]
fn each_pair_must_have_just_the_rekeys_of_its_schedule() {
    let departure = |change: &dyn Fn(&mut Vec<f64>)| {
        let mut checker = checker(TRAFFIC, "");
        for pair in common::scenario(TRAFFIC, "").pairs() {
            let mut times = Vec::from_iter((0..).map_while(|n| pair.due_s(n)));
            if pair.index == 1 {
                change(&mut times);
            }
            times.into_iter().for_each(|due_s| checker.rekey(refused(pair.index, due_s)));
        }
        checker.departure_from_schedule()
    };
    assert_eq!(departure(&|_| {}), None);
    assert_eq!(departure(&Vec::clear).unwrap(), "pair 1 has 0 of its 100");
    for change in [
        |it: &mut Vec<f64>| it[99] = it[98],
        |it: &mut Vec<f64>| it.push(100.5),
        |it: &mut Vec<f64>| it[99] += 5.0,
    ] {
        assert!(departure(&change).unwrap().contains("is not its next"));
    }
}

#[test]
fn a_key_collected_late_is_still_compared() {
    let rekey = uncollected(0, 1.0);
    for (digest, expected) in [(rekey.master.unwrap(), vec![]), (Digest(1), vec![KeyMismatch])] {
        let mut checker = checker(TRAFFIC, "");
        checker.rekey(rekey);
        checker.collected(rekey.key_id.unwrap(), digest);
        assert_eq!(kinds(checker), expected);
    }
}

#[test]
fn a_key_handed_to_another_pair_is_caught() {
    for (handed_over, expected) in [(false, vec![]), (true, vec![WrongPair])] {
        let mut checker = checker(TRAFFIC, "");
        checker.wrong_pair(1.0, served(0, 1.0).key_id.unwrap(), handed_over);
        assert_eq!(kinds(checker), expected);
    }
}

#[test]
fn only_a_retry_may_get_an_id_again_and_only_its_pair_may_collect_it() {
    let (id, digest, ends) = (served(0, 1.0).key_id.unwrap(), Digest(7), (NodeId(0), NodeId(1)));
    let key = Issued {
        at_s: 1.0,
        pair: 0,
        id,
        digest,
        key_bytes: 2,
        ends,
        single_path: false,
        shielded: false,
        retry: false,
    };
    let run = |again: Issued, collector| {
        let mut safety = Safety::new(Vec::new(), false);
        safety.issued(key);
        safety.issued(again);
        safety.collected(2.0, collector, id, digest);
        safety.finish().unwrap().iter().map(|violation| violation.kind).collect::<Vec<_>>()
    };
    let retry = Issued { retry: true, ..key };
    assert_eq!(run(retry, 0), []);
    assert_eq!(run(retry, 1), [WrongPair]);
    assert_eq!(run(Issued { digest: Digest(8), ..retry }, 0), [KeyMismatch]);
    assert_eq!(run(key, 0), [RepeatedId, IdOrder]);
}

#[test]
fn silence_is_a_hang_unless_the_node_was_stopped() {
    let paused = r#"{ at_s = 10, kind = "node-pause", node = "a", for_s = 5 }"#;
    let cut_off = r#"{ at_s = 10, kind = "partition", nodes = ["a"], for_s = 5 }"#;
    for (faults, node, sent_s, hung) in
        [(paused, 0, 9.5, false), (paused, 1, 11.0, true), (paused, 0, 18.0, true), (cut_off, 0, 11.0, true)]
    {
        let mut checker = checker(TRAFFIC, faults);
        checker.unanswered(NodeId(node), sent_s, sent_s + 1.0);
        assert_eq!(kinds(checker), if hung { vec![Hang] } else { vec![] });
    }
}

#[test]
fn the_file_keeps_each_pairs_order_and_reads_back() {
    let (file, mut writer) = (tempfile::NamedTempFile::new().unwrap(), checker(TRAFFIC, ""));
    writer.write_history(&file).unwrap();
    let (slow, lost) = (uncollected(0, 1.0), uncollected(1, 4.0));
    [slow, refused(0, 2.0), refused(2, 3.25), lost].into_iter().for_each(|rekey| writer.rekey(rekey));
    writer.collected(slow.key_id.unwrap(), slow.master.unwrap());
    let written = writer.finish(100.0).unwrap();

    let text = std::fs::read_to_string(&file).unwrap();
    let key = |rekey: Rekey| format!("{},{}", rekey.key_id.unwrap(), rekey.master.unwrap());
    let rows = [
        "3.25,2,a,\"c,\"\"é\",bulk,refused,2.0,,,\n".into(),
        format!("1.0,0,a,b,normal,failed,1000.0,{},{}\n", key(slow), slow.master.unwrap()),
        "2.0,0,a,b,normal,refused,2.0,,,\n".into(),
        format!("4.0,1,a,b,normal,failed,1000.0,{},\n", key(lost)),
    ];
    assert_eq!(text, HEADER.to_owned() + &rows.concat());
    for text in [text.clone(), format!("\u{feff}{}", text.replace('\n', "\r\n").replace(".0,", ","))] {
        let again = read(&text).unwrap().finish(100.0).unwrap();
        assert_eq!((again.rekeys, &again.violations), (written.rekeys, &written.violations));
    }
}

#[test]
fn a_mistake_in_the_file_names_its_line_and_cause() {
    assert!(read("pair,due_s\n").err().unwrap().starts_with("1: the header must be due_s,pair,"));
    let digest = Digest(1);
    let slow =
        |outcome| format!("1,0,a,b,normal,{outcome},{},{digest},{digest}", served(0, 1.0).key_id.unwrap());
    for (row, cause) in [
        (&*slow("served,200.001"), "at most 200 for a served rekey"),
        (&*slow("late,1001"), "1000 for a late one"),
        ("1,0,a,b,normal,refused,2 ms,,,", "wait_ms is \"2 ms\""),
        ("1,9,a,b,normal,refused,2,,,", "the scenario has no pair 9"),
        ("1,0,b,a,normal,refused,2,,,", "is \"a\" to \"b\", Normal, not \"b\" to \"a\""),
        ("1,0,a,b,normal,served,2,,,", "a served or late rekey has a key ID"),
        ("1,0,a,b,normal,dropped,2,,,", "unknown variant `dropped`"),
        ("NaN,0,a,b,normal,refused,2,,,", "must be numbers"),
        ("1,0,a,b,normal,refused,2,,xyz,", "16 hex digits"),
        ("1,0,a", "the row has 3 fields, not 10"),
    ] {
        let error = read(&format!("{HEADER}{row}\n")).err().unwrap();
        assert!(error.starts_with("2: ") && error.contains(cause), "{error}");
    }
}
