//! Plans for Tidewater, and for networks small enough to work out by hand.

use keybraid_model::{Network, Scenario};
use keybraid_plan::{Lost, Options, Plan, bound, phases};
use serde_json::json;

const OPTIONS: Options = Options { reserve_s: 600.0, all_phases: false };

/// `links` are pairs of one-letter nodes. Each gives 25.6 kbit/s, which is enough for 100 pairs.
fn scenario(links: &[&str], rest: &str) -> Scenario {
    let nodes: String = ('a'..='f').map(|name| format!("{{ name = '{name}' }},")).collect();
    let link = |ends: &&str| format!("{{ ends = ['{}', '{}'], kbps = 25.6 }},", &ends[..1], &ends[1..]);
    let text = format!("node = [{nodes}]\nlink = [{}]", links.iter().map(link).collect::<String>());
    Scenario::parse_on(Network::parse(&text, "network").unwrap(), &format!("duration_s = 100\n{rest}"))
        .unwrap()
}

fn supplies(scenario: &Scenario) -> Vec<String> {
    phases(scenario).iter().map(|phase| format!("{} {:.3}", phase.from_s, phase.supply().lower)).collect()
}

#[test]
fn tidewater_has_its_known_bounds() {
    assert_eq!(supplies(&Scenario::load("steady").unwrap()), ["0 1.280"]);
    assert_eq!(supplies(&Scenario::load("busy-link-dies").unwrap()), ["0 1.280", "60 1.052"]);
}

#[test]
fn tidewaters_shortage_touches_just_one_site() {
    let scenario = Scenario::load("shortage").unwrap();
    let (phases, site) = (phases(&scenario), scenario.network.node_id("s15").unwrap());
    let shortage = phases[1].shortage().unwrap();
    let traffic = scenario.traffic.iter().enumerate().filter(|(_, t)| t.from == site || t.to == site);
    let links = scenario.network.links.iter().enumerate().filter(|(_, link)| link.ends.contains(&site));
    assert_eq!(shortage.traffic, traffic.map(|(entry, _)| entry).collect::<Vec<_>>());
    assert_eq!(shortage.links, links.map(|(link, _)| link).collect::<Vec<_>>());
    assert_eq!((phases[0].shortage(), phases[2].shortage()), (None, None));
}

#[test]
fn separate_shortages_are_all_found() {
    let traffic = "traffic = [{ from = 'a', to = 'b', pairs = 200 }, { from = 'b', to = 'c', pairs = 90 },
        { from = 'd', to = 'c', pairs = 110 }, { from = 'a', to = 'f', pairs = 1 }]";
    let shortage = phases(&scenario(&["ab", "bc", "cd"], traffic))[0].shortage().unwrap();
    assert_eq!((shortage.supply, shortage.links, shortage.traffic), (0.0, vec![0, 2], vec![0, 2, 3]));
}

#[test]
fn phases_follow_faults_and_traffic_and_leave_out_excused_pairs() {
    let rest =
        "traffic = [{ from = 'a', to = 'c', pairs = 50, stop_s = 90 }, { from = 'b', to = 'a', pairs = 50 }]
        fault = [
          { at_s = 10, for_s = 10, kind = 'link-slow', link = ['a', 'b'], factor = 0.5 },
          { at_s = 20, for_s = 10, kind = 'link-corrupt', link = ['a', 'b'] },
          { at_s = 30, for_s = 10, kind = 'node-kill', node = 'b' },
          { at_s = 40, for_s = 10, kind = 'partition', nodes = ['a', 'b'] },
          { at_s = 50, for_s = 10, kind = 'node-pause', node = 'a' },
          { at_s = 500, kind = 'node-pause', node = 'a' },
        ]";
    let expected =
        ["0 2.000", "10 1.500", "20 1.000", "30 2.000", "40 2.000", "50 inf", "60 2.000", "90 4.000"];
    assert_eq!(supplies(&scenario(&["ab", "bc", "ca"], rest)), expected);
}

#[test]
fn a_rings_second_path_and_a_chains_reserves_are_as_worked_out_by_hand() {
    let sides = ["ab", "bc", "cd", "de", "ef", "fa"];
    let entries =
        sides.map(|side| format!("{{ from = '{}', to = '{}', pairs = 50 }}", &side[..1], &side[1..]));
    let ring = scenario(&sides, &format!("traffic = [{}]", entries.join(",")));
    let study = Plan::new(&ring, OPTIONS).phases.remove(0).study.unwrap();
    // Of each key, 31/32 takes one hop and 1/32 takes five.
    assert!((study.second_path.cost - (1.0 - 32.0 / 36.0)).abs() < 1e-5);

    let chain = scenario(&["ab", "bc"], "traffic = [{ from = 'a', to = 'c', pairs = 50 }]");
    let study = Plan::new(&chain, OPTIONS).phases.remove(0).study.unwrap();
    let lasts: Vec<_> =
        study.losses.iter().map(|loss| (loss.of.clone(), loss.reserves_last_s.round())).collect();
    assert_eq!(
        lasts,
        [(Lost::Link(["a", "b"]), 1200.0), (Lost::Link(["b", "c"]), 1200.0), (Lost::Node("b"), 0.0)]
    );
    assert_eq!((study.second_path.single_path_pairs, study.upgrades.len()), (50, 0));
}

#[test]
fn traffic_that_cannot_be_carried_is_explained() {
    let text = |rest| Plan::new(&scenario(&["ab", "bc"], rest), OPTIONS).text();
    let too_much =
        text("traffic = [{ from = 'a', to = 'b', pairs = 200 }, { from = 'c', to = 'b', pairs = 9 }]");
    for words in
        ["25.6 kbit/s of key on a–b, and 51.2 kbit/s is wanted by 200 pairs", "25.6 kbit/s more", "1.000"]
    {
        assert!(too_much.contains(words), "{too_much}");
    }
    assert!(
        text("traffic = [{ from = 'a', to = 'f', pairs = 1 }]")
            .contains("no chain of working links joins a to f")
    );
    assert!(
        text("traffic = [{ from = 'a', to = 'c', pairs = 1, shielded = true }]")
            .contains("no relay in common")
    );
    assert!(text("traffic = [{ from = 'f', to = 'f', pairs = 1 }]").contains("no pair needs a link"));
    assert_eq!(bound(&[], &[]).lower, f64::INFINITY);
}

#[test]
fn json_names_the_bottleneck_and_html_keeps_names_as_text() {
    let rest = "traffic = [{ from = 'a', to = 'b', pairs = 50 }]
        fault = [{ at_s = 5, kind = 'link-cut', link = ['a', 'b'] }]";
    let mut scenario = scenario(&["ab", "bc"], rest);
    scenario.network.nodes[0].name = "<script>".into();
    let plan = Plan::new(&scenario, OPTIONS);
    let cut = &serde_json::to_value(&plan).unwrap()["phases"][1];
    assert_eq!(
        json!([cut["from_s"], cut["supply"], cut["bottleneck"]]),
        json!([5.0, 0.0, [["<script>", "b"]]])
    );
    let html = plan.html();
    assert!(html.contains("<svg") && html.contains("&lt;script&gt;") && !html.contains("<script>"));
}

/// W764. Each of two links carries 320 bits for each key.
#[test]
fn keys_within_a_site_take_two_pads_even_if_it_has_a_standby() {
    let mut within = scenario(&["ab", "ac"], "traffic = [{ from = 'a', to = 'a', pairs = 100 }]");
    assert_eq!(supplies(&within), ["0 0.800"]);
    assert_eq!(phases(&within)[0].shortage().unwrap().traffic, [0]);
    within.network.nodes[0].standby = true;
    assert_eq!(supplies(&within), ["0 0.800"]);
}

#[test]
fn a_satellite_counts_at_its_mean_rate_and_its_first_pass_is_awaited() {
    let network = "node = [{ name = 'a' }, { name = 'b' }]\nlink = [{ ends = ['a', 'b'], kbps = 0.096, burst_s = 10800 }]";
    let text = "head_start_s = 3600\nduration_s = 86400\ntraffic = [{ from = 'a', to = 'b', pairs = 1, rekey_hz = 0.25 }]";
    let scenario = Scenario::parse_on(Network::parse(network, "network").unwrap(), text).unwrap();
    assert_eq!(supplies(&scenario), ["0 1.500"]);
    let text = Plan::new(&scenario, OPTIONS).text();
    assert!(text.contains("gives 130 kB every 3.0 h, and its reserve holds 3.1 of those."), "{text}");
    assert!(text.contains("may carry nothing for the first 2.0 h"), "{text}");
}

#[test]
fn second_lanes_take_a_32nd_of_each_key_the_long_way_round() {
    let ends = |a, b| keybraid_core::LinkEnds::new(keybraid_core::NodeId(a), keybraid_core::NodeId(b));
    let links = [(ends(0, 1), 100.0), (ends(0, 2), 1.0), (ends(1, 2), 1.0)];
    let demands = [(ends(0, 1).leader, ends(0, 1).follower, 1.0)];
    let both = [bound(&links, &demands), keybraid_plan::bound_with_second_lanes(&links, &demands)];
    assert_eq!(both.map(|it| it.lower.round()), [101.0, 32.0]);
}

#[test]
fn an_upgrade_is_no_clear_choice_among_links_that_are_alike() {
    let is_clear = |slowed: &[(usize, f64)]| {
        let traffic = "traffic = [{ from = 'a', to = 'd', pairs = 300 }]";
        let mut diamond = scenario(&["ab", "bd", "ac", "cd"], traffic);
        slowed.iter().for_each(|&(link, share)| diamond.network.links[link].kbps *= share);
        let phase = Plan::new(&diamond, OPTIONS).phases.remove(0);
        assert!(!phase.study.as_ref().unwrap().upgrades.is_empty());
        phase.has_clear_upgrade()
    };
    assert!((0..4).all(|link| !is_clear(&[(link, 0.99)])));
    assert!(!is_clear(&[(0, 0.5), (3, 0.49)]));
    assert!(is_clear(&[(0, 0.5), (3, 0.99)]));
}
