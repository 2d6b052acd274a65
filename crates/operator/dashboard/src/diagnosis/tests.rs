use keybraid_history::Span;
use keybraid_history::timings::{Stages, Verdict};

use super::*;

/// Ten seconds of west, which has a standby, and of east, whose recorder is north. `slow` says how long a thing takes
/// at a machine in a second, if not half a millisecond.
fn network(slow: impl Fn(&str, &str, u64, u64) -> Option<f64>) -> BTreeMap<&'static str, Timings> {
    let machine = |(name, backer): (&'static str, Option<&str>)| {
        let mut sum = Timings::default();
        for at in 0..10 {
            let mut second = Timings::default();
            for nth in 0..10 {
                let took = |machine, thing| slow(machine, thing, at, nth).unwrap_or(0.5);
                second.syncs.record(took(name, "sync"));
                second.wakes.record(took(name, "wake"));
                let Some(backer) = backer else { continue };
                second.round_trips.entry(backer.into()).or_default().record(took(name, "trip"));
                let mut stages = Stages::default();
                let commit = took(name, "sync").max(took(name, "trip") + took(backer, "sync"));
                stages.add(Stage::Commit, (1000.0 * commit) as u64);
                stages.add(Stage::Key, (1000.0 * took(name, "key")) as u64);
                second.record_call(&["alice".into(), "bob".into()], false, true, &stages);
                (second.active_ms, second.backed_by) = (1000, [(backer.into(), 1000)].into());
            }
            second.end_second(Span { from: 1000 * at, until: 1000 * (at + 1) });
            sum.add_figures(&second);
        }
        (name, sum)
    };
    let backers =
        [("west", Some("west.standby")), ("west.standby", None), ("east", Some("north")), ("north", None)];
    backers.into_iter().map(machine).collect()
}

fn named(slow: impl Fn(&str, &str, u64, u64) -> Option<f64>) -> Vec<String> {
    let network = network(slow);
    let all = Measured::from_iter(network.iter().map(|(name, timings)| (*name, timings)));
    let sites = ["west", "east"].map(|name| Site::new(name, [name.into(), format!("{name}.standby")], &all));
    let found = sites.iter().flat_map(Site::diagnose);
    found.map(|it| format!("{}: {:?} {}", it.site, it.cause, it.at.join(" "))).collect()
}

fn always(planted: &'static [(&str, &str, f64)]) -> Vec<String> {
    named(|machine, thing, _, _| planted.iter().find(|it| (it.0, it.1) == (machine, thing)).map(|it| it.2))
}

#[test]
fn each_part_that_a_reply_rests_on_is_told_from_the_others() {
    assert_eq!(always(&[]), [""; 0]);
    assert_eq!(always(&[("west", "sync", 60.0)]), ["west: Disk west"]);
    assert_eq!(always(&[("west.standby", "sync", 60.0)]), ["west: Disk west.standby"]);
    assert_eq!(always(&[("north", "sync", 60.0)]), ["east: Disk north"]);
    assert_eq!(always(&[("east", "trip", 60.0)]), ["east: Line east north"]);
    assert_eq!(always(&[("east", "key", 60.0)]), ["east: Link east"]);
}

#[test]
fn two_causes_at_once_are_both_named() {
    assert_eq!(
        always(&[("north", "sync", 30.0), ("east", "trip", 30.0)]),
        ["east: Disk north", "east: Line east north"]
    );
    assert_eq!(
        always(&[("east", "sync", 50.0), ("east", "key", 50.0)]),
        ["east: Disk east", "east: Link east"]
    );
    assert_eq!(
        always(&[("east", "sync", 60.0), ("east", "wake", 30.0)]),
        ["east: Disk east", "east: Cpu east"]
    );
}

#[test]
fn of_parts_that_are_only_slow_together_the_slowest_is_named() {
    assert_eq!(always(&[("north", "sync", 9.0), ("east", "trip", 16.0)]), ["east: Line east north"]);
}

#[test]
fn a_machine_that_is_paused_is_named_and_not_the_disk_and_line_that_seem_slow_to_it() {
    let paused = |machine: &str, _: &str, _, nth| (machine == "west" && nth == 0).then_some(100.0);
    assert_eq!(named(paused), ["west: Cpu west"]);
    let unseen_by_calls =
        |machine: &str, thing: &str, at, nth| paused(machine, thing, at, nth).filter(|_| thing == "wake");
    assert_eq!(named(unseen_by_calls), ["west: Cpu west"]);
}

#[test]
fn a_host_that_stalls_now_and_then_is_no_cause() {
    assert_eq!(named(|_, _, at, nth| (at % 3 == 0 && nth < 3).then_some(400.0)), [""; 0]);
}

#[test]
fn no_quick_part_is_blamed_for_want_of_a_slow_one() {
    let network = network(|_, _, _, _| None);
    let all = Measured::from_iter(network.iter().map(|(name, timings)| (*name, timings)));
    let (site, lost) = (Site::new("east", ["east".into()], &all), [(Stage::Commit, 900.0)].into());
    assert_eq!((site.causes(&lost), site.passing_cause(&lost)), (Vec::new(), None));
}

/// W2274
#[test]
fn a_site_is_unfit_by_the_length_of_its_machines_stalls_and_not_by_their_number() {
    let verdicts = |machine: &str, ms, each_s: u64| {
        let network = network(|a, thing, at, nth| {
            ((a, thing, at % each_s, nth) == (machine, "wake", 0, 0)).then_some(ms)
        });
        let all = Measured::from_iter(network.iter().map(|(name, timings)| (*name, timings)));
        let site = Site::new("east", ["east".into()], &all);
        (site.fitness().verdict, Vec::from_iter(site.stalls().iter().map(|it| it.verdict)))
    };
    assert_eq!(verdicts("east", 150.0, 1), (Verdict::Note, vec![]));
    assert_eq!(verdicts("east", 250.0, 10), (Verdict::Ok, vec![Verdict::Note]));
    for machine in ["east", "north"] {
        assert_eq!(verdicts(machine, 250.0, 5), (Verdict::Ok, vec![Verdict::Risk]));
    }
    assert_eq!(verdicts("west", 250.0, 5), (Verdict::Ok, vec![]));
}

#[test]
fn a_site_would_be_unfit_for_one_stall_that_makes_a_rekey_late() {
    let network =
        network(|at, thing, s, nth| ((at, thing, s, nth) == ("east", "wake", 0, 0)).then_some(230.0));
    let all = Measured::from_iter(network.iter().map(|(name, timings)| (*name, timings)));
    let site = Site::new("east", ["east".into()], &all);
    let is_unfit = site.stalls().iter().chain([&site.fitness()]).any(|it| it.verdict == Verdict::Risk);
    keybraid_bugs::open_bug("W2413", "called fit", || assert!(is_unfit, "it is called fit"));
}
