use keybraid_history::*;
use keybraid_types::Refusal;

use super::*;

const PERIOD: Span = Span { from: 0, until: 1_000_000 };

fn span(from_s: u64, until_s: u64) -> Span {
    Span { from: from_s * 1000, until: until_s * 1000 }
}

fn pair() -> Pair {
    let sites = ["west".into(), "east".into()];
    Pair { master: "alice".into(), slave: "bob".into(), class: Default::default(), shielded: false, sites }
}

fn up(span: Span) -> Sheet {
    Sheet { conditions: vec![(Condition::Serving, span)], ..Sheet::default() }
}

fn refusing(reason: Refusal, span: Span, calls: u64) -> Sheet {
    let refusals = vec![Refusals {
        pair: pair(),
        is_slave: false,
        reason,
        span,
        calls,
        goes_on: false,
        bits: 0,
        served_bits: 0,
    }];
    Sheet { refusals, totals: vec![(pair(), Totals { refused: calls, ..Totals::default() })], ..up(PERIOD) }
}

/// Each run with its versions.
fn says(site: &str, runs: Vec<(i64, u64, Sheet)>) -> Asked {
    let runs = runs
        .into_iter()
        .map(|(id, versions, sheet)| (id, Run { versions, sheet, ..Run::default() }))
        .collect();
    Asked {
        site: site.into(),
        machine: site.into(),
        answer: Ok(Answer { begins: Some(0), runs, ..Answer::default() }),
    }
}

fn east() -> Asked {
    says("east", vec![(1, 1, up(PERIOD))])
}

#[test]
fn an_episode_across_a_takeover_is_one_and_a_stale_copy_adds_nothing() {
    let short = |from, until, calls| refusing(Refusal::Shortage, span(from, until), calls);
    let mut second = short(112, 120, 8);
    let scarce =
        |site: &str, far: &str| Condition::Scarce { site: site.into(), link: ["west".into(), far.into()] };
    second.conditions.extend([
        (scarce("east", "north"), span(113, 122)),
        (scarce("east", "south"), span(500, 510)),
        (scarce("elsewhere", "other"), span(113, 122)),
    ]);
    let report = Report::new(
        PERIOD,
        vec![
            says("west", vec![(1, 9, short(100, 110, 10)), (2, 1, short(112, 113, 1))]),
            says("west", vec![(1, 8, short(100, 109, 9)), (2, 5, second)]),
            east(),
        ],
    );
    let [episode] = &report.episodes[..] else { panic!("{report:?}") };
    assert_eq!((episode.from.0, episode.until.0, episode.calls), (100_000, 120_000, 18));
    assert_eq!(episode.links, Some(vec![["west".into(), "north".into()]]));
    assert_eq!((report.pairs[0].used.totals.refused, report.pairs[0].used.availability), (18, Some(0.979)));
}

#[test]
fn time_down_counts_against_a_site_once_and_a_pairs_own_cap_does_not() {
    let west = vec![
        (1, 1, refusing(Refusal::PeerUnreachable, span(150, 249), 3)),
        (2, 1, refusing(Refusal::RateLimit, span(600, 900), 4)),
    ];
    let east = vec![(1, 1, up(span(0, 100))), (2, 1, up(span(200, 700))), (3, 1, up(span(650, 999)))];
    let report = Report::new(PERIOD, vec![says("west", west), says("east", east)]);
    assert_eq!(Vec::from_iter(report.sites.iter().map(|it| it.down_s)), [Some(100.0), Some(0.0)]);
    assert_eq!((report.classes[0].used.availability, report.classes[0].used.totals.refused), (Some(0.85), 7));
    assert_eq!((report.events[0].kind, report.events[0].from), ("down", Time(100_000)));
}

/// W1262.
#[test]
fn time_that_a_clock_jumped_over_is_neither_up_nor_down_unless_the_clock_came_back() {
    let report = |more: Vec<(i64, u64, Sheet)>| {
        let after = Sheet { jumps: vec![span(101, 601)], ..up(span(601, 700)) };
        let runs =
            [vec![(1, 1, up(span(0, 100))), (2, 1, after), (3, 1, up(span(800, 1000)))], more].concat();
        let report = Report::new(PERIOD, vec![says("west", runs)]);
        (report.sites[0].down_s, report.sites[0].group.used.availability, report.missing.len())
    };
    assert_eq!(report(Vec::new()), (Some(100.0), Some(0.8), 1));
    assert_eq!(report(vec![(4, 1, up(span(100, 501)))]), (Some(200.0), Some(0.8), 0));
}

/// W722.
#[test]
fn a_site_is_down_for_a_pair_only_while_that_is_there() {
    let home = |site: &str, from_s: u64, times_up: [Span; 2]| {
        let pair = Pair { sites: [site.into(), "east".into()], ..pair() };
        let stay =
            Stay { from: from_s * 1000, names: ["alice".into(), "bob".into()], sites: pair.sites.clone() };
        let conditions = times_up.map(|span| (Condition::Serving, span)).into();
        let sheet = Sheet { totals: vec![(pair, Totals::default())], conditions, ..Sheet::default() };
        let mut asked = says(site, vec![(1, 1, sheet)]);
        asked.answer.as_mut().unwrap().runs.get_mut(&1).unwrap().stays.push(stay);
        asked
    };
    let west = home("west", 5, [span(0, 490), span(900, 1000)]);
    let report = Report::new(PERIOD, vec![west, home("south", 500, [span(0, 100), span(300, 1000)]), east()]);
    assert_eq!([&report.pairs[0].used, &report.classes[0].used].map(|it| it.availability), [Some(0.99); 2]);
}

/// W730.
#[test]
fn refusals_far_apart_are_one_episode_only_if_no_machine_served_in_between() {
    let episodes = |times_up: Span| {
        let once = |at| Sheet { conditions: vec![], ..refusing(Refusal::CatchingUp, span(at, at), 1) };
        let west = says("west", vec![(1, 1, once(100)), (2, 1, once(130)), (3, 1, up(times_up))]);
        Report::new(PERIOD, vec![west, east()]).episodes.len()
    };
    assert_eq!([span(0, 90), span(0, 200)].map(episodes), [1, 2]);
}

#[test]
fn a_site_with_no_record_is_named_and_its_pairs_get_no_figure() {
    let silent = Asked { answer: Err("no answer".into()), ..east() };
    for others in [vec![silent], vec![]] {
        let west = says("west", vec![(1, 1, refusing(Refusal::Shortage, span(1, 2), 2))]);
        let report = Report::new(PERIOD, [west].into_iter().chain(others).collect());
        assert_eq!(Vec::from_iter(report.missing.iter().map(|it| &it.node)), ["east"]);
        assert_eq!((report.pairs[0].used.availability, report.sites[0].down_s), (None, None));
    }
}

#[test]
fn a_record_that_begins_late_is_named_and_the_time_before_it_is_not_called_down() {
    let mut late = says("west", vec![(1, 1, up(span(500, 1000)))]);
    late.answer.as_mut().unwrap().begins = Some(500_000);
    let report = Report::new(PERIOD, vec![late, east()]);
    assert_eq!(Vec::from_iter(report.missing.iter().map(|it| &it.node)), ["west"]);
    assert_eq!(report.sites[1].down_s, Some(0.0));
}

#[test]
fn a_name_stays_text_in_every_form() {
    let mut sheet = refusing(Refusal::Shortage, span(1, 2), 2);
    sheet.totals[0].0.master = "=1,<b>\u{1b}".into();
    let report = Report::new(PERIOD, vec![says("west", vec![(1, 1, sheet)]), east()]);
    let [mut text, mut csv, mut html] = [Vec::new(), Vec::new(), Vec::new()];
    report
        .write_text(&mut text)
        .and(report.write_csv("pairs", &mut csv))
        .and(report.write_html(&mut html))
        .unwrap();
    let [text, csv, html] = [text, csv, html].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(text.contains("=1,<b>\\u{1b}") && html.contains("=1,&lt;b&gt;"));
    assert_eq!(csv.lines().nth(1), Some("\"'=1,<b>\u{1b}\",bob,0,0,0,2,100.0000,0,0"));
    assert!(
        report.tables().iter().all(|table| table.rows.iter().all(|row| row.len() == table.columns.len()))
    );
}

/// W1681. The first machine was idle, and last saved 20 s before its death.
#[test]
fn a_machine_that_dies_beside_its_partner_has_a_row_from_when_cover_was_lost() {
    let no_cover = Condition::Alarm { kind: NO_COVER.into(), about: vec!["west".into()] };
    let of = |machine: &str, span| Sheet { machine: machine.into(), ..up(span) };
    let mut partner = of("west.b", PERIOD);
    partner.conditions.extend([span(0, 1), span(100, 108), span(500, 600)].map(|it| (no_cover.clone(), it)));
    let runs = vec![(1, 1, of("west", span(0, 80))), (2, 1, of("west", span(108, 1000))), (3, 1, partner)];
    let report = Report::new(PERIOD, vec![says("west", runs)]);
    assert_eq!(
        Vec::from_iter(report.events.iter().map(|it| (&*it.node, it.kind, it.from.0, it.until.0))),
        [
            ("west", "stopped", 99_500, 108_000),
            ("west.b", "alarm", 100_000, 108_000),
            ("west.b", "alarm", 500_000, 600_000)
        ]
    );
    assert_eq!(report.sites[0].down_s, Some(0.0));
}

#[test]
fn the_page_begins_with_who_was_refused_and_why() {
    let west = says("west", vec![(1, 1, refusing(Refusal::Shortage, span(1, 2), 7))]);
    let mut page = Vec::new();
    Report::new(PERIOD, vec![west, east()]).write_html(&mut page).unwrap();
    let page = String::from_utf8(page).unwrap();
    let first_table = page.split_once("</table>").unwrap().0;
    assert!(first_table.contains("<td>7</td><td>The links had too little key</td>"), "{page}");
    assert!(!page.contains("available_percent") && !page.contains("down_s"), "{page}");
}

/// W2623
#[test]
fn a_takeover_is_blamed_only_on_a_run_that_was_active_and_went_on() {
    let role = |role: &str, from, until| (Condition::Role(role.into()), span(from, until));
    let late = |at| (Condition::Alarm { kind: RAN_LATE.into(), about: Vec::new() }, span(at, at));
    let takeovers = |runs_of_west: Vec<Vec<(Condition, Span)>>| {
        let sheet =
            |machine: &str, conditions| Sheet { machine: machine.into(), conditions, ..Sheet::default() };
        let partner = sheet("west.standby", vec![role("standby", 0, 99), role("active", 100, 200)]);
        let sheets = runs_of_west.into_iter().map(|it| sheet("west", it)).chain([partner]);
        let runs = (1..).zip(sheets).map(|(id, sheet)| (id, 1, sheet)).collect();
        let events = Report::new(PERIOD, vec![says("west", runs)]).events;
        Vec::from_iter(events.into_iter().filter(|it| it.kind == "takeover").map(|it| it.detail))
    };
    let (before, after) = (role("active", 0, 99), role("standby", 101, 200));
    let paused = takeovers(vec![vec![before.clone(), late(101), after.clone()]]);
    assert_eq!(paused, ["west was paused, or short of CPU"]);
    assert_eq!(takeovers(vec![vec![before.clone()], vec![late(101), after.clone()]]), [""; 0]);
    assert_eq!(takeovers(vec![vec![before, late(98)], vec![after]]), [""; 0]);
}
