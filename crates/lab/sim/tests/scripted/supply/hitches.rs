//! A passing hitch is no shortage, and a passing need earns no stock.

use keybraid_core::wire::{Message, RelayMessage};
use keybraid_core::{Limits, MILLISECOND, Micros, NodeId, Priority, Refusal, SECOND};
use keybraid_sim::world::{Crash, Fault, Which};

use crate::net::*;

/// A short path through R1 and a longer one through the rest.
const TWO_PATHS: &[(NodeId, NodeId)] = &[(A, R1), (R1, B), (A, R2), (R2, R3), (R3, R4), (R4, B)];

/// A ring of eight whose relays have standbys, and a pair from [`A`] to the node opposite. The nodes are numbered so
/// that some relays lead their links and some follow.
fn covered_ring() -> (Net, Pair, [NodeId; 6]) {
    let (order, far) = ([0, 5, 2, 7, 4, 1, 6, 3].map(NodeId), NodeId(4));
    let ring: Vec<_> = (0..8).map(|place| (order[place], order[(place + 1) % 8])).collect();
    let mut net = Net::cold_at(&ring, Limits::default(), |node| [(node * node % 5) as f64 * 20.0, 0.0]);
    let relays = [5, 2, 7, 1, 6, 3].map(NodeId);
    for relay in relays {
        net.world().reconfigure(relay, |config| config.witnesses = vec![A, far]);
        net.world().add_standby(relay);
    }
    net.wait(8 * SECOND);
    (net, Pair::new(0, A, far), relays)
}

/// [`TWO_PATHS`], with an open stock that holds less than the pair asks for.
fn opened() -> (Net, Pair) {
    let mut net = Net::warm_with(TWO_PATHS, Limits::default());
    net.rekey(&Pair::new(1, A, B));
    net.wait(SECOND);
    (net, Pair::a_to_b().with(|it| it.count = 4))
}

fn pause(net: &mut Net, node: NodeId, after: Micros, lasts: Micros) {
    let at = net.now() + after;
    net.world().plan(at, lasts, Fault::Pause(node));
}

/// The second lane goes the long way round a ring, in 11 ms. So does its decline, and news that the link is back
/// overtakes it.
#[test]
fn a_link_that_declined_while_it_reopened_is_used_as_soon_as_it_is_back() {
    let ring: Vec<_> = (0..30).map(|place| (NodeId(place), NodeId((place + 1) % 30))).collect();
    let (relay, neighbour) = (NodeId(28), NodeId(29));
    let mut net = Net::cold_at(&ring, Limits::default(), |place| [(place % 2) as f64 * 100.0, 0.0]);
    net.wait(8 * SECOND);
    net.rekey(&Pair::new(1, A, neighbour));
    net.wait(SECOND);

    // The relay restarts as the booking comes, and its onward link opens just after it has declined.
    let (pair, began) = (Pair::new(0, A, neighbour).with(|it| it.count = 4), net.now());
    net.world().plan(began + 15 * MILLISECOND, MILLISECOND, Fault::Kill(relay, Crash::default()));
    let asking = net.begin_asking(&pair);
    net.wait(14 * MILLISECOND);
    let pause = net.begin(Fault::Pause(neighbour));
    let is_decline = |it: &Message| matches!(it, Message::Relay(RelayMessage::Declined { .. }));
    while !net.sent.last().unwrap().packet.messages().iter().any(is_decline) {
        assert!(net.step(began + DEADLINE), "nothing was declined");
    }
    net.end(pause);
    net.finish_asking(&pair, asking).unwrap().unwrap();
    net.wait(50 * MILLISECOND);
    net.rekey(&pair.with(|it| (it.refuse_single_path, it.count) = (true, 32)));
}

#[test]
fn a_request_whose_only_path_declined_as_it_reopened_soon_tries_it_again() {
    let mut net = Net::warm_with(&[(A, R1), (R1, R2), (R2, R3), (R3, B)], Limits::default());
    net.rekey(&Pair::new(1, A, B));
    net.wait(SECOND);
    let (pair, began) = (Pair::a_to_b().with(|it| it.count = 4), net.now());
    let pause = net.begin(Fault::Pause(R3));
    net.world().plan(began + 1, MILLISECOND, Fault::Kill(R2, Crash { silent: true, ..Crash::default() }));
    let asking = net.begin_asking(&pair);
    let is_decline = |it: &Message| matches!(it, Message::Relay(RelayMessage::Declined { .. }));
    while !net.sent.iter().any(|sent| sent.packet.messages().iter().any(is_decline)) {
        assert!(net.step(began + DEADLINE), "nothing was declined");
    }
    net.end(pause);
    let declined_at = net.now();
    net.finish_asking(&pair, asking).unwrap().unwrap();
    assert!(net.now() < declined_at + 15 * MILLISECOND, "it took {} µs more", net.now() - declined_at);
}

#[test]
fn a_request_waits_for_links_that_are_reopening_after_hand_overs() {
    let mut refused = Vec::new();
    for after in (0..4 * MILLISECOND).step_by(250) {
        let (mut net, pair, relays) = covered_ring();
        net.rekey(&pair);
        net.wait(SECOND);
        relays.into_iter().for_each(|relay| net.world().hand_over(relay));
        net.wait(after);
        refused.extend(net.try_rekey(&pair.with(|it| it.count = 4)).err().map(|why| (after, why)));
    }
    assert_eq!(refused, []);
}

#[test]
fn a_link_that_no_path_needs_delays_no_refusal_by_going_down() {
    let mut net = Net::warm();
    let too_much = Pair::new(0, A, R1).with(|it| (it.count, it.key_bytes) = (128, 1024));
    net.rekey(&Pair::new(1, A, R1));
    net.within(10 * SECOND, |net| net.ask(&too_much.clone().with(|it| it.count = 8)).is_err());
    net.kill(R4, Default::default());
    net.wait(5 * MILLISECOND);
    let asked_at = net.now();
    assert_eq!(refusal(&net.ask(&too_much)), Some(Refusal::Shortage));
    assert!(net.now() - asked_at <= 10 * MILLISECOND);
}

#[test]
fn a_request_that_was_held_up_until_its_deadline_makes_no_other_yield() {
    let (mut net, pair) = opened();
    [R1, R2].into_iter().for_each(|relay| pause(&mut net, relay, 0, 195 * MILLISECOND));
    net.wait(MILLISECOND);
    assert!(net.ask(&pair).is_err());
    for _ in 0..5 {
        net.wait(10 * MILLISECOND);
        net.rekey(&pair);
    }
}

/// The first path is good for the request's first 60 ms, and the second for none of its time.
#[test]
fn key_for_a_waiting_request_takes_one_path_while_it_can() {
    for second_is_silent in [true, false] {
        let (mut net, pair) = opened();
        net.begin(Fault::Kill(R3, Crash { silent: second_is_silent, ..Crash::default() }));
        net.wait(5 * MILLISECOND);
        pause(&mut net, R1, 60 * MILLISECOND, SECOND);
        let asked_at = net.now();
        assert!(net.rekey(&pair).single_path);
        // It gave the second path its 80 ms, and left the rest for a takeover at the slave's site.
        assert!((80 * MILLISECOND..90 * MILLISECOND).contains(&(net.now() - asked_at)));
    }
}

#[test]
fn key_that_comes_by_one_path_at_the_last_moment_is_used_at_once() {
    let (mut net, pair) = opened();
    pause(&mut net, R1, 0, 184 * MILLISECOND);
    pause(&mut net, R3, 0, SECOND);
    net.wait(MILLISECOND);
    assert!(net.rekey(&pair).single_path);
}

#[test]
fn a_second_path_that_is_back_in_time_still_has_its_part_in_the_key() {
    let (mut net, pair) = opened();
    pause(&mut net, R3, 0, 70 * MILLISECOND);
    net.wait(MILLISECOND);
    assert!(!net.rekey(&pair).single_path);
}

/// The source, both relays and the destination each lose their active machine, silently, as an empty stock is asked.
#[test]
fn a_request_would_outlast_takeovers_that_come_in_turn() {
    let is_served = |gap_ms: &u64| {
        let (sites, witnesses) = ([A, R1, R2, B], [R3, R4, NodeId(6)]);
        let links = [(A, R1), (R1, B), (A, R2), (R2, B), (A, R3), (R3, R4), (R4, NodeId(6))];
        let mut net = Net::cold(&links, Limits::default());
        for site in sites {
            net.world().reconfigure(site, |config| config.witnesses = witnesses.into());
            net.world().add_standby(site);
        }
        net.wait(8 * SECOND);
        let began = net.now();
        for (turn, site) in (0..).zip(sites) {
            let loss = Fault::Kill(site, Crash { silent: true, ..Crash::default() }).at(Which::Active);
            net.world().plan(began + turn * gap_ms * MILLISECOND, 2 * SECOND, loss);
        }
        net.wait(1);
        let asking = net.begin_asking(&Pair::a_to_b());
        net.wait(DEADLINE);
        matches!(net.answers.get(&asking), Some(Some(Ok(_))))
    };
    assert!(is_served(&0));
    let missed = Vec::from_iter((30..=60).step_by(5).filter(|gap_ms| !is_served(gap_ms)));
    keybraid_bugs::open_bug("P8", "was missed", || assert_eq!(missed, [0; 0], "a rekey was missed"));
}

/// The pair asks for half of what one path makes, in batches of many sizes.
#[test]
fn a_relay_whose_disk_hangs_is_routed_around() {
    const DIAMOND: [(u16, u16); 4] = [(0, 2), (2, 1), (0, 3), (3, 1)];
    // The relays follow their links, and then lead them.
    for [source, destination, hung, sound] in [[0, 1, 2, 3], [2, 3, 0, 1]] {
        let name = |place: u16| NodeId([source, destination, hung, sound][usize::from(place)]);
        let links = DIAMOND.map(|(a, b)| (name(a), name(b)));
        let mut net = Net::warm_with(&links, Limits { reserve_s: 20, ..Limits::default() });
        let mut refused = Vec::new();
        for turn in 0..150 {
            if turn == 15 {
                net.begin(Fault::HungDisk(NodeId(hung)));
            }
            let pair = Pair::new(0, NodeId(source), NodeId(destination))
                .with(|it| (it.count, it.key_bytes) = (1 + turn % 6, 32 + turn * 89 % 225));
            refused.extend(net.try_rekey(&pair).err().map(|why| (hung, turn, why)));
            net.wait(400 * MILLISECOND);
        }
        assert_eq!(refused, []);
    }
}

/// Two normal pairs use a quarter of what the links make, and a critical one asks for more than they hold.
#[test]
fn a_batch_that_was_refused_and_given_up_takes_no_more_key() {
    for goes_on_with_small_keys in [false, true] {
        let mut net = Net::cold(TWO_PATHS, Limits::default());
        net.wait(8 * SECOND);
        let steady = [Pair::a_to_b(), Pair::new(1, B, A)];
        let critical = Pair::new(2, A, B).with(|it| it.grade.priority = Priority::Critical);
        let batch = critical.clone().with(|it| (it.count, it.key_bytes) = (128, 1024));
        let mut refused = Vec::new();
        for turn in 0..700 {
            match (turn / 20, turn % 20) {
                (5..10, 0) => assert_eq!(refusal(&net.ask(&batch)), Some(Refusal::Shortage)),
                (10.., 0) if goes_on_with_small_keys => drop(net.rekey(&critical)),
                _ => {}
            }
            // The last batch is refused at 9 s. It takes 2 s to be given up, and links keep 4 s for critical stocks.
            let has_failed = steady.iter().filter(|pair| net.try_rekey(pair).is_err()).count() > 0;
            refused.extend((has_failed && turn >= 17 * 20).then_some((goes_on_with_small_keys, turn)));
            net.wait(50 * MILLISECOND);
        }
        assert_eq!(refused, []);
    }
}

/// The batch is refused for another reason than a lack of key.
#[test]
fn a_batch_that_was_given_up_takes_no_more_key_whatever_it_was_refused_for() {
    let mut grown = Vec::new();
    // With R3 paused for good, a small pair of the same stock goes on being refused.
    for (paused, is_for_good) in [(R3, false), (R3, true), (B, false)] {
        let mut net = Net::cold(TWO_PATHS, Limits::default());
        net.wait(8 * SECOND);
        let small = Pair::a_to_b().with(|it| it.grade.priority = Priority::Critical);
        net.rekey(&small);
        let small = small.with(|it| it.refuse_single_path = paused == R3);
        let batch = small.clone().with(|it| (it.count, it.key_bytes) = (128, 1024));
        let pause = net.begin(Fault::Pause(paused));
        net.wait(if paused == R3 { 5 * SECOND } else { MILLISECOND });
        for asking in [(); 5].map(|()| net.begin_asking(&batch)) {
            assert!(net.finish_asking(&batch, asking).unwrap().is_err());
        }
        if !is_for_good {
            net.end(pause);
        }
        let mut used_after = |seconds: u64| {
            let start = net.sent.len();
            for _ in 0..seconds {
                _ = net.ask(&small);
                net.wait(SECOND);
            }
            net.pad_used_since(start)
        };
        let (_, used) = (used_after(3), used_after(10));
        grown.extend((used > 3000).then_some((paused, is_for_good, used)));
    }
    assert_eq!(grown, []);
}

/// How many of 40 calls are refused while every disk takes this long over each sync.
fn refusals_on_disks(sync_ms: u64, pair: &Pair) -> usize {
    refusals_in(Net::warm(), sync_ms, pair)
}

fn refusals_in(mut net: Net, sync_ms: u64, pair: &Pair) -> usize {
    net.rekey_for(2 * SECOND, &pair.clone().with(|request| request.retry = None));
    net.world().sync_time = sync_ms * MILLISECOND;
    let is_refused = |number: &u8| {
        net.wait(300 * MILLISECOND);
        let call = pair.clone().with(|request| request.retry = request.retry.and(Some([*number; 16])));
        refusal(&net.ask(&call)).is_some()
    };
    (0..40).filter(is_refused).count()
}

#[test]
fn disks_within_the_limit_refuse_no_call() {
    let (within_a, with_token) =
        (Pair::new(0, A, A), Pair::a_to_b().with(|request| request.retry = Some([0; 16])));
    assert_eq!(refusals_on_disks(85, &Pair::a_to_b()), 0);
    assert_eq!([&within_a, &with_token].map(|pair| refusals_on_disks(45, pair)), [0; 2]);
    assert_eq!([&within_a, &with_token].map(|pair| refusals_on_disks(85, pair)), [0; 2]);
}

#[test]
fn disks_within_the_limit_refuse_no_call_within_a_node_that_has_a_standby() {
    let refusals = |sync_ms, retry| {
        let mut net = Net::warm();
        net.world().add_standby(A);
        net.wait(5 * SECOND);
        refusals_in(net, sync_ms, &Pair::new(0, A, A).with(|request| request.retry = retry))
    };
    assert_eq!([refusals(85, None), refusals(60, Some([0; 16]))], [0; 2]);
    assert_eq!(refusals(85, Some([0; 16])), 0);
}

/// A call waits for the sync that is under way and then for its own, so only those that come near the end of one are served.
#[test]
fn a_disk_just_over_the_limit_still_serves_some_calls() {
    let [within_limit, slow] = [85, 150].map(|sync_ms| {
        let (mut net, pair) = (Net::warm(), Pair::a_to_b());
        net.rekey_for(2 * SECOND, &pair);
        net.begin(Fault::SlowDisk { node: A, sync_time: sync_ms * MILLISECOND });
        let mut served = 0;
        for _ in 0..20 {
            let calls = [(); 10].map(|()| {
                net.wait(20 * MILLISECOND);
                net.begin_asking(&pair)
            });
            served +=
                calls.into_iter().filter_map(|call| net.finish_asking(&pair, call).unwrap().ok()).count();
        }
        served
    });
    assert_eq!(within_limit, 200);
    assert!(slow > 0, "it turned away calls that it could serve");
}

/// Every site of a ring loses its active machine. Returns for how long a pair was refused as a shortage, although key is ample.
fn shortage_after_takeovers(sync_time: Micros, delay: Micros) -> Micros {
    let (sites, witnesses) = ([0, 3, 1, 5, 2, 4].map(NodeId), [6, 7, 8].map(NodeId));
    let ring = (0..6).map(|place| (sites[place], sites[(place + 1) % 6]));
    let mut net = Net::cold(&Vec::from_iter(ring.chain(witnesses.map(|it| (A, it)))), Limits::default());
    for site in sites {
        net.world().reconfigure(site, |config| config.witnesses = witnesses.into());
        net.world().add_standby(site);
    }
    net.world().sync_time = sync_time;
    net.wait(6 * SECOND + delay);
    let (pair, began, mut lasted) = (Pair::a_to_b(), net.now(), 0);
    for (turn, site) in (0..).zip(sites) {
        let loss = Fault::Kill(site, Crash { silent: true, ..Crash::default() }).at(Which::Active);
        net.world().plan(began + turn * 4 * MILLISECOND, 3 * SECOND, loss);
    }
    while net.now() < began + 2500 * MILLISECOND {
        net.begin_asking(&pair);
        net.wait(50 * MILLISECOND);
        let mut answers = std::mem::take(&mut net.answers).into_values().flatten();
        if answers.any(|reply| refusal(&reply) == Some(Refusal::Shortage)) {
            lasted = net.now() - began;
        }
    }
    lasted
}

/// P2213. The limit is the search's, for a pair to be served again. Only some moments showed it, so many are tried.
#[test]
fn a_link_that_waited_for_its_first_grant_is_used_once_it_has_that() {
    let longest = |sync_time| {
        (0..30).map(|step| shortage_after_takeovers(sync_time, step * 53 * MILLISECOND)).max().unwrap()
    };
    assert_eq!(longest(MILLISECOND), 0);
    let sync_time = 60 * MILLISECOND;
    let lasted = longest(sync_time);
    assert!(lasted <= SECOND / 2 + 15 * sync_time, "the pair was refused for {lasted} µs");
}
