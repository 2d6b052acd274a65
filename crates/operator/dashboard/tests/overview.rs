//! From the nodes' counters to rates, trends and text, in virtual time.

mod support;

use std::time::Duration;

use keybraid_config::Application;
use keybraid_core::{AlarmKind, LinkEnds, NodeId, Recovery, Refusal, Side};
use keybraid_dashboard::{NodeState, Overview, Trend, Watcher, status_table};
use keybraid_model::LinkFault;
use support::Ring;
use tokio::time::{Instant, sleep};

async fn measure(ring: &Ring) -> Overview {
    Watcher::new(ring.clone()).measure(Duration::from_secs(2)).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn totals_count_each_link_once_at_a_thousand_nodes() {
    let overview = measure(&Ring::new(1000)).await;
    let totals = &overview.totals;
    assert_eq!((totals.supply_kbps, totals.spent_kbps, totals.capacity_kbps), (8000.0, 8000.0, 10_000.0));
    assert_eq!((totals.issued_per_s, totals.demand_kbps), (100_000.0, 1000.0));
    assert_eq!(totals.refused_per_s[&Refusal::Shortage], 10_000.0);
    let waits = totals.enc_wait_ms.unwrap();
    assert!((1.5..1.51).contains(&waits.p50) && (1.99..2.0).contains(&waits.p99), "{waits:?}");
    assert_eq!((waits.p999, totals.dec_wait_ms), (500.0, None));
    assert!(overview.is_healthy() && overview.links.iter().all(|link| link.dry_in_s.is_none()));
}

#[tokio::test(start_paused = true)]
async fn a_cut_link_has_one_alarm_and_no_forecast_while_traffic_can_leave_it() {
    let ring = Ring::new(5);
    ring.state.lock().unwrap().fault = Some(LinkFault::Cut);
    let overview = measure(&ring).await;
    assert_eq!(
        (overview.links[0].trend, overview.links[0].dry_in_s, &overview.links[0].alarms[..]),
        (Some(Trend::Draining), None, &[AlarmKind::NoKey][..])
    );
    assert_eq!(overview.alarms.len(), 1);
    assert_eq!(overview.alarms[0].raised_by, ["n0", "n1"]);
    assert_eq!(overview.totals.capacity_kbps, 40.0);
    assert!(!overview.is_healthy());
}

#[tokio::test(start_paused = true)]
async fn dead_and_paused_nodes_do_not_hide_the_rest() {
    let ring = Ring::new(6);
    ring.state.lock().unwrap().dead = Some(NodeId(0));
    ring.state.lock().unwrap().paused = Some(NodeId(3));
    let overview = measure(&ring).await;
    let silent: Vec<_> = overview.nodes.iter().filter(|node| node.state == NodeState::Unreachable).collect();
    assert_eq!(silent[0].error.as_deref(), Some("connection refused"));
    assert!(silent.len() == 2 && silent[1].error.as_ref().unwrap().contains("no answer"));
    assert_eq!(overview.links.iter().filter(|link| link.usable).count(), 2);
    assert_eq!((overview.links[0].pool_bytes, overview.totals.issued_per_s), (30_000, 400.0));
    assert!(!overview.is_healthy());
}

#[tokio::test(start_paused = true)]
async fn nodes_are_asked_only_while_someone_watches_and_restarts_keep_rates_true() {
    let ring = Ring::new(4);
    let calls = || ring.state.lock().unwrap().calls;
    let watcher = Watcher::new(ring.clone());
    sleep(Duration::from_secs(60)).await;
    assert_eq!(calls(), 0);
    for _ in 0..10 {
        watcher.overview().await.unwrap();
    }
    assert_eq!(calls(), 8);

    ring.state.lock().unwrap().started = Instant::now();
    for expected in [0.0, 100.0] {
        sleep(Duration::from_secs(1)).await;
        assert_eq!(watcher.overview().await.unwrap().nodes[0].issued_per_s, expected);
    }
    sleep(Duration::from_secs(60)).await;
    assert_eq!(calls(), 16);
}

#[tokio::test(start_paused = true)]
async fn the_table_shows_trouble_and_keeps_names_as_text() {
    let mut ring = Ring::new(4);
    ring.names[0] = "zürich\t\x1b[2J".into();
    ring.state.lock().unwrap().fault = Some(LinkFault::Cut);
    let mut text = Vec::new();
    status_table(&measure(&ring).await, false, &mut text).unwrap();
    let text = String::from_utf8(text).unwrap();
    let words = text.split(' ').filter(|word| !word.is_empty()).collect::<Vec<_>>().join(" ");
    assert!(words.contains("keys 400/s issued, 40/s refused (shortage)\n"), "{text}");
    assert!(words.contains("zürich\\t\\u{1b}[2J - n1 no-key 30.0 0.0 8.0 unknown (draining)\n"), "{text}");
    assert!(words.contains("3 of 4 links usable, 1 with a failed supply"), "{text}");
    assert!(!text.contains(['\t', '\x1b']) && !words.contains("n1 - n2"), "{text}");
}

#[tokio::test(start_paused = true)]
async fn a_site_that_answers_but_cannot_serve_is_going_without() {
    let ring = Ring::new(4);
    ring.state.lock().unwrap().waiting = Some(NodeId(2));
    let overview = measure(&ring).await;
    assert_eq!(overview.going_without.headline, ["n2 is not serving: its applications get no keys"]);
    let mut text = Vec::new();
    status_table(&overview, false, &mut text).unwrap();
    let text = String::from_utf8(text).unwrap();
    assert!(text.starts_with("n2 is not serving") && text.contains("kbit/s given, 4 asked for"), "{text}");
}

#[tokio::test(start_paused = true)]
async fn a_silent_machine_is_not_taken_to_have_no_alarms() {
    let (ring, mut text) = (Ring::new(4), Vec::new());
    ring.state.lock().unwrap().active = Some(Side::Second);
    status_table(&measure(&ring).await, false, &mut text).unwrap();
    assert!(String::from_utf8(text).unwrap().contains("No alarms from the machines that answer."));
}

#[tokio::test(start_paused = true)]
async fn a_takeover_is_no_dip_in_the_rates() {
    let ring = Ring::new(4);
    let watcher = Watcher::new(ring.clone());
    for active in [Side::First, Side::First, Side::Second, Side::Second] {
        ring.state.lock().unwrap().active = Some(active);
        sleep(Duration::from_secs(1)).await;
        let overview = watcher.overview().await.unwrap();
        assert_eq!((overview.totals.issued_per_s.round(), overview.going_without.wants.len()), (400.0, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_command_in_the_advice_gives_the_shell_the_very_names() {
    let mut ring = Ring::new(4);
    ring.names[1] = "-o'brien `x` $HOME".into();
    ring.state.lock().unwrap().dead = Some(NodeId(1));
    let command = measure(&ring).await.troubles[0].advice[1].replacen("keybraid", "printf '%s|'", 1);
    let words = std::process::Command::new("sh").args(["-c", &command]).output().unwrap().stdout;
    assert_eq!(String::from_utf8(words).unwrap(), "admin|--dir|/srv/key net|replace|--|-o'brien `x` $HOME|");
}

#[test]
fn all_that_the_advice_quotes_is_a_command_for_this_network() {
    let (_, texts) = include_str!("../src/advice.rs").split_once("\nconst ").unwrap();
    let quoted = Vec::from_iter(texts.split('`').skip(1).step_by(2));
    assert!(quoted.contains(&"admin DIR sync"));
    // `audit` takes the directory only after its own command.
    let lacks_dir = |it: &&str| it.split(' ').nth(1 + usize::from(it.starts_with("audit "))) != Some("DIR");
    assert_eq!(Vec::from_iter(quoted.into_iter().filter(lacks_dir)), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_lost_reserve_is_a_warning_but_a_moments_key_is_not() {
    let ring = Ring::new(4);
    ring.state.lock().unwrap().discarded_bytes = 1000;
    assert_eq!(measure(&ring).await.warnings, [""; 0]);
    ring.state.lock().unwrap().discarded_bytes = 30_000;
    assert!(measure(&ring).await.warnings[0].starts_with("120 kB of reserves were discarded"));
}

#[tokio::test(start_paused = true)]
async fn the_advice_calls_no_witness_gone_that_answers() {
    let ring = Ring::new(4);
    ring.state.lock().unwrap().waiting = Some(NodeId(0));
    ring.state.lock().unwrap().dead = Some(NodeId(2));
    let advice = Vec::from_iter(measure(&ring).await.troubles.into_iter().flat_map(|trouble| trouble.advice));
    assert!(advice.iter().any(|part| part.ends_with(" replace-witnesses n2")), "{advice:?}");
}

/// W2321.
#[tokio::test(start_paused = true)]
async fn tokens_in_doubt_are_a_trouble_that_names_their_former_home() {
    let ring = Ring::new(4);
    ring.state.lock().unwrap().doubted_tokens = vec![NodeId(2)];
    let trouble = measure(&ring).await.troubles.remove(0);
    assert_eq!((&*trouble.kind, &*trouble.about[0]), ("tokens-in-doubt", "n2"));
    assert!(trouble.advice[1].ends_with(" retire-node --force n2"), "{trouble:?}");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_its_neighbours_hear_is_not_called_down() {
    let ring = Ring::new(4);
    ring.state.lock().unwrap().hidden = Some(NodeId(2));
    let overview = measure(&ring).await;
    assert!(overview.going_without.wants.is_empty() && overview.routes.iter().all(|it| it.hurt.is_none()));
    assert!(!overview.is_healthy() && !overview.troubles[0].advice.concat().contains("replace"));
}

#[tokio::test(start_paused = true)]
async fn sites_that_are_cut_off_together_get_a_forecast_although_each_has_a_sound_link() {
    let ring = Ring::new(12);
    ring.state.lock().unwrap().fault = Some(LinkFault::Cut);
    let one_cut = measure(&ring).await;
    let first = &one_cut.forecasts[0];
    assert!(one_cut.warnings.is_empty() && first.site == "n0" && first.after_loss_s == first.on_reserves_s);
    assert_eq!(one_cut.forecasts.iter().filter(|it| it.after_loss_s.is_some()).count(), 2);

    ring.state.lock().unwrap().also_cut = Some(LinkEnds::new(NodeId(4), NodeId(5)));
    let overview = measure(&ring).await;
    let short = Vec::from_iter(overview.forecasts.iter().filter_map(|it| Some((&*it.site, it.lasts_s?))));
    // Four routes of 1 kbit/s cross two links that hold 240 kbit each.
    assert!(short.iter().all(|(_, seconds)| (105.0..120.0).contains(seconds)), "{short:?}");
    assert_eq!(Vec::from_iter(short.iter().map(|it| it.0)), ["n1", "n2", "n3", "n4"]);
    assert_eq!(overview.warnings[0], "n1 needs more key than its links supply, and has about 2 min left");
}

/// W570.
#[tokio::test(start_paused = true)]
async fn only_a_lost_sites_applications_that_no_recovery_node_serves_are_going_without() {
    let ring = Ring::new(8);
    let state = || ring.state.lock().unwrap();
    let app = |recovery: Option<&str>, recovery_since| Application {
        node: "n0".into(),
        recovery: recovery.map(String::from),
        recovery_since,
        ..Application::default()
    };
    let said = async || {
        let wanting = measure(&ring).await.going_without;
        [wanting.headline, Vec::from_iter(wanting.wants.into_iter().map(|want| want.who))].concat()
    };
    state().dead = Some(NodeId(0));
    state().applications = Some([app(Some("n2"), 5), app(Some("n4"), 5)].into());
    assert_eq!(said().await, ["n0 is down: its applications get no keys", "2 applications at n0"]);

    let (recorders, witnesses, view) = Default::default();
    state().recoveries = vec![Recovery { node: NodeId(0), up_to: 5, ceiling: 0, recorders, witnesses, view }];
    assert_eq!(said().await, [""; 0]);
    let overview = measure(&ring).await;
    assert!(!overview.is_healthy() && overview.routes.iter().all(|route| route.hurt.is_none()));
    assert!(!overview.troubles[0].advice.concat().contains("evacuate"));

    let some = "n0 is down: its unrecovered applications get no keys";
    state().paused = Some(NodeId(4));
    assert_eq!(said().await, [some, "1 application at n0"]);
    // The last was given its recovery node after the loss.
    state().applications = Some([app(Some("n2"), 5), app(None, 0), app(Some("n2"), 6)].into());
    assert_eq!(said().await, [some, "2 applications at n0"]);
    state().paused = None;
    state().applications = None;
    assert_eq!(said().await, [some, "Any unrecovered applications at n0"]);
}

/// W571.
#[tokio::test(start_paused = true)]
async fn a_site_that_refuses_for_want_of_supply_has_run_out_and_the_far_end_has_not() {
    let ring = Ring::new(12);
    ring.state.lock().unwrap().fault = Some(LinkFault::Cut);
    ring.state.lock().unwrap().also_cut = Some(LinkEnds::new(NodeId(4), NodeId(5)));
    let run_out = async || {
        let all = measure(&ring).await.forecasts.into_iter();
        let spent = all.filter(|it| [it.lasts_s, it.after_loss_s, it.on_reserves_s] == [Some(0.0); 3]);
        Vec::from_iter(spent.map(|it| it.site))
    };
    // Their pairs end at n2 and n6. With minutes of key in hand, the shortage is somewhere else.
    ring.state.lock().unwrap().short = vec![NodeId(0), NodeId(4)];
    assert_eq!(run_out().await, [""; 0]);

    ring.state.lock().unwrap().reserve_bytes = 3000;
    assert_eq!(run_out().await, ["n2", "n4"]);
    assert_eq!(measure(&ring).await.warnings[0], "n2 needs more key than its links supply, and has run out");

    ring.state.lock().unwrap().short.clear();
    assert_eq!(run_out().await, [""; 0]);
    assert!(measure(&ring).await.warnings[0].ends_with("has under a minute left"));
}

/// W2891. Each site needs 18.5 kbit/s of its two links, which are rated at 20 and give 16.
#[tokio::test(start_paused = true)]
async fn a_site_that_is_refused_behind_slowed_links_has_run_out() {
    let ring = Ring::new(12);
    ring.state.lock().unwrap().demand_bytes_per_s = 1125.0;
    ring.state.lock().unwrap().reserve_bytes = 3000;
    ring.state.lock().unwrap().short = vec![NodeId(0)];
    let forecasts = measure(&ring).await.forecasts;
    assert_eq!(forecasts.iter().find(|it| it.site == "n0").unwrap().lasts_s, Some(0.0));
}
