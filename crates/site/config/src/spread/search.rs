//! A seeded search for a machine that serves on an edition which it could know to be old, stops needlessly, or never
//! catches up. Machines crash, lines are cut or take minutes over a piece, one machine cannot dial, and one lies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use keybraid_core::wire::EditionsMessage;
use keybraid_core::{MachineId, NodeId};
use keybraid_tls::{Authority, Role};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::relay::Batch;
use super::*;
use crate::{Delta, Edition, Editions, PIECE_BYTES, Part, Piece, PieceText, Revocations, SharedFile};

const FAULTS_LAST: Duration = Duration::from_secs(400);
const SETTLES_IN: Duration = Duration::from_secs(900);

/// How many editions can be signed among the faults. A delta follows the last.
const DRAWN: usize = 16;
/// On sound lines.
const DELTA_SPREADS_IN: Duration = Duration::from_millis(200);

/// Each edition, with the pieces of its files.
static HISTORY: LazyLock<Vec<(Edition, Vec<PieceText>)>> = LazyLock::new(|| {
    let operator = Authority::create("test").unwrap().issue(Role::Operator, "ann", &[]).unwrap();
    let mut history = Vec::<(Edition, Vec<PieceText>)>::new();
    for number in 1..=DRAWN + 1 {
        // Each has a time of its own.
        std::thread::sleep(Duration::from_millis(1));
        if let Some((last, pieces)) = history.last().cloned().filter(|_| number % 5 > 1) {
            // Each fills a batch, and every other one revokes.
            let (what, applications) =
                (vec!["x".repeat(40_000)], (number % 2 == 0).then(|| (number.to_string(), 1)));
            let revocations =
                Revocations { applications: applications.into_iter().collect(), ..Revocations::default() };
            let delta =
                Delta::sign(&operator.credentials().unwrap(), &last, what, Default::default(), revocations);
            history.push((last.extended(&[delta.unwrap()]).unwrap(), pieces));
            continue;
        }
        let size = |file| if file == SharedFile::Directory { PIECE_BYTES / 4 } else { 1 };
        let files = BTreeMap::from(
            SharedFile::ALL.map(|file| (file, format!("{file:?} {number}").repeat(size(file)))),
        );
        let parents = Vec::from_iter(history.last().map(|(last, _)| last.clone()));
        let edition = Edition::sign(
            &operator.credentials().unwrap(),
            &parents,
            vec![],
            &files,
            parents.first().map(|it| it.revocations.clone()).unwrap_or_default(),
        );
        let edition = edition.unwrap();
        let pieces = files.iter().flat_map(|(file, text)| {
            let all = edition.pieces(*file);
            Vec::from_iter(
                all.iter().map(|piece| Piece::cut(text, &all, &piece.sha256).unwrap().to_owned().into()),
            )
        });
        history.push((edition.clone(), pieces.collect()));
    }
    history
});

/// A mistake that the search must find.
#[derive(Clone, Copy, PartialEq)]
enum Planted {
    Nothing,
    ServesAfterAMinute,
    KeepsAwaitedHeadsToItself,
    ForgetsHeadsInACrash,
    IgnoresHeadsAcrossAGap,
    PassesNoDeltaOn,
}

struct Run {
    started: Instant,
    gate: Gate,
    rounds: Rounds,
    relay: Relay,
    pieces: Pieces,
    wake_at: Instant,
    /// The rest is the checker's. It may not serve with an earlier edition than this.
    owes: u64,
    /// The last edition from before its start.
    signed_before: u64,
    heard: BTreeSet<usize>,
    has_served: bool,
    /// It has served since all its contacts had spoken, and with every edition from before its start.
    is_settled: bool,
}

struct Machine {
    held: Editions,
    contacts: BTreeSet<usize>,
    run: Option<Run>,
}

/// The caller comes first in each array.
struct Exchange {
    call: Call,
    ends: [usize; 2],
    runs: [Option<Instant>; 2],
    /// With the latest edition that each knew of as it spoke.
    words: Option<[(Word, u64); 2]>,
    /// Which end is taking, and what it has asked for.
    transfer: Option<(usize, Transfer, Option<Piece>)>,
}

/// One of the relay's, from the first end to the second.
struct Packet {
    ends: [usize; 2],
    /// It is lost with either.
    runs: [Option<Instant>; 2],
    message: EditionsMessage,
    /// What the sender had in force.
    theirs: Edition,
}

struct World {
    random: ChaCha8Rng,
    planted: Planted,
    now: Instant,
    machines: Vec<Machine>,
    /// A line is cut if it has no delay.
    lines: BTreeMap<BTreeSet<usize>, Option<Duration>>,
    exchanges: Vec<(Instant, Exchange)>,
    packets: Vec<(Instant, Packet)>,
    signed: usize,
}

/// It can only be dialled.
const MUTE: usize = 0;

fn id(machine: usize) -> MachineId {
    MachineId::first(NodeId(machine as u16))
}

fn in_force(held: &Editions) -> &Edition {
    held.in_force.as_ref().unwrap()
}

fn latest_known(held: &Editions) -> u64 {
    held.all().map(Edition::number).chain(held.awaited.iter().map(|head| head.number)).max().unwrap()
}

fn has_revocations_of(held: &Editions, theirs: &Edition) -> bool {
    theirs.deltas().flat_map(|delta| delta.revocations().applications.keys()).all(|name| {
        let of_heads = held.awaited.iter().filter_map(|head| Some(&head.delta.as_ref()?.revocations));
        held.all()
            .map(|edition| &edition.revocations)
            .chain(of_heads)
            .any(|it| it.applications.contains_key(name))
    })
}

impl World {
    fn new(seed: u64, planted: Planted) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let count: usize = random.random_range(3..8);
        let machine = |own: usize| Machine {
            held: Editions { in_force: Some(HISTORY[0].0.clone()), ..Editions::default() },
            contacts: [(own + 1) % count, (own + count - 1) % count].into(),
            run: None,
        };
        let (machines, lines, exchanges) = ((0..count).map(machine).collect(), BTreeMap::new(), Vec::new());
        Self {
            random,
            planted,
            now: Instant::now(),
            machines,
            lines,
            exchanges,
            packets: Vec::new(),
            signed: 1,
        }
    }

    fn start(&mut self, own: usize) {
        let (now, machine) = (self.now, &mut self.machines[own]);
        let (owes, last) = (latest_known(&machine.held), &HISTORY[self.signed - 1].0);
        machine.held.awaited.retain(|_| self.planted != Planted::ForgetsHeadsInACrash);
        let (gate, rounds, (pieces, heard, has_served, is_settled)) =
            (Gate::new(now, last.change.unix_ms + 1), Rounds::new(now), Default::default());
        machine.run = Some(Run {
            started: now,
            gate,
            rounds,
            relay: Relay::default(),
            pieces,
            wake_at: now,
            owes,
            signed_before: last.number(),
            heard,
            has_served,
            is_settled,
        });
        self.machines[own].contacts.clone().into_iter().for_each(|other| self.connect([own, other]));
    }

    /// The two have opened a connection for keys.
    fn connect(&mut self, [a, b]: [usize; 2]) {
        for (own, other) in [(a, b), (b, a)] {
            if self.machines[own].held.ids() != self.machines[other].held.ids()
                && let Some(run) = &mut self.machines[own].run
            {
                run.rounds.differs(self.now, id(other));
                self.send([own, other], EditionsMessage::These(0, self.machines[own].held.ids()));
            }
        }
    }

    fn fault(&mut self) {
        let [own, other] = [(); 2].map(|()| self.random.random_range(0..self.machines.len()));
        match self.random.random_range(0..13) {
            0 | 1 => self.machines[own].run = None,
            2..=4 => self.start(own),
            5 => self.connect([own, other]),
            10 | 11 => self.relay(own, other),
            6 | 12 if self.machines[own].run.is_some() && self.signed < DRAWN => {
                self.machines[own].held.put_in_force(HISTORY[self.signed].0.clone());
                self.signed += 1;
            }
            7 => self.lie_to(own),
            _ => {
                let delay = [None, Some(5), Some(20_000), Some(70_000)].choose(&mut self.random).unwrap();
                self.lines
                    .insert([own, (own + 1) % self.machines.len()].into(), delay.map(Duration::from_millis));
            }
        }
    }

    /// One batch of deltas, with no gap or across one.
    fn relay(&mut self, own: usize, holder: usize) {
        let theirs = in_force(&self.machines[holder].held).clone();
        let Machine { held, run: Some(run), .. } = &mut self.machines[own] else { return };
        let Batch { next, overtaking } = Batch::of(&theirs, in_force(held).id(), in_force(held).number());
        held.put_in_force(in_force(held).extended(&next).unwrap());
        overtaking.iter().for_each(|delta| held.expect(&delta.head().unwrap()));
        assert!(has_revocations_of(held, &theirs), "a revocation waits behind a gap");
        run.wake_at = self.now;
    }

    /// `None` if the line is cut.
    fn delay(&self, ends: [usize; 2]) -> Option<Duration> {
        self.lines.get(&ends.into()).copied().unwrap_or(Some(Duration::from_millis(5)))
    }

    fn send(&mut self, ends: [usize; 2], message: EditionsMessage) {
        let (runs, theirs) =
            (ends.map(|end| self.started(end)), in_force(&self.machines[ends[0]].held).clone());
        let arrival = self.delay(ends).map(|delay| self.now + delay / 10);
        self.packets.extend(arrival.map(|at| (at, Packet { ends, runs, message, theirs })));
    }

    fn receive(
        &mut self,
        Packet { ends: ends @ [from, own], runs, message, theirs }: Packet,
    ) -> Result<(), String> {
        let is_lost = self.delay(ends).is_none() || ends.map(|end| self.started(end)) != runs;
        let (false, Machine { held, run: Some(run), .. }) = (is_lost, &mut self.machines[own]) else {
            return Ok(());
        };
        match run.relay.on_message(held, id(from), message) {
            Some(Reaction::Answer(answer)) => self.send([own, from], answer),
            Some(Reaction::Compare) => run.rounds.differs(self.now, id(from)),
            Some(Reaction::Take(unread)) => {
                let (heads, next) = unread.read().unwrap();
                heads
                    .iter()
                    .filter(|_| self.planted != Planted::IgnoresHeadsAcrossAGap)
                    .for_each(|head| held.expect(head));
                let news = in_force(held).news_among(&next).filter(|_| !next.is_empty());
                news.inspect(|news| held.put_in_force(in_force(held).extended(news).unwrap()));
                run.relay.taken(id(from), heads.last().map(|head| head.number), news.is_some());
                if news.is_none() {
                    run.rounds.differs(self.now, id(from));
                }
                if !has_revocations_of(held, &theirs) {
                    return Err(format!("at machine {own}, a revocation waits behind a gap"));
                }
            }
            None => {}
        }
        Ok(())
    }

    /// A stranger names editions that nobody signed, shows old heads, and sends noise.
    fn lie_to(&mut self, own: usize) {
        let Machine { held, run: Some(run), .. } = &mut self.machines[own] else { return };
        let old =
            HISTORY[..in_force(held).number() as usize].iter().map(|(old, _)| old.head().unwrap().clone());
        let holds = ["a later edition".parse().unwrap()].into_iter().collect();
        let word =
            Word { holds, heads: old.collect(), is_behind: true, starting_ms: u32::MAX, ..Word::default() };
        let (was_open, heard) = (run.gate.is_open(held), run.gate.hear(self.now, held, None, &word));
        heard.heads.iter().for_each(|head| held.expect(head));
        run.gate.note(held, &heard);
        assert_eq!(run.gate.is_open(held), was_open, "a liar stopped it");
        let wanted = held.awaited.iter().flat_map(|head| &head.pieces);
        assert!(!run.pieces.add("noise".to_owned().into(), wanted));
    }

    /// Returns how long the next step takes, or else whether the exchange has failed.
    fn advance(&mut self, exchange: &mut Exchange) -> Result<Duration, bool> {
        let Exchange { call, ends, runs, words, transfer } = exchange;
        let is_alive = |end: usize| runs[end].is_some() && self.started(ends[end]) == runs[end];
        let delay =
            self.delay(*ends).filter(|_| is_alive(0) && is_alive(1) && ends[0] != MUTE).ok_or(true)?;
        let Some(words) = words else {
            let word = |Machine { held, run, .. }: &Machine| {
                (run.as_ref().unwrap().gate.word(self.now, held), latest_known(held))
            };
            *words = Some(ends.map(|end| word(&self.machines[end])));
            return Ok(delay / 50);
        };
        let begin = |world: &Self, words: &[(Word, u64); 2], end: usize| {
            (end, Transfer::new(&world.machines[ends[end]].held, &words[1 - end].0, |_| true), None)
        };
        let Some((taker, taking, asked)) = transfer else {
            (0..2).for_each(|end| self.hear(ends[end], ends[1 - end], words[1 - end].clone()));
            self.machines[ends[0]].run.as_mut().unwrap().rounds.opened(*call);
            *transfer = Some(begin(self, words, 0));
            return if call.is_only_word { Err(false) } else { Ok(Duration::ZERO) };
        };
        let given = asked.as_ref().and_then(|asked| {
            let held = &self.machines[ends[1 - *taker]].held;
            let of_file =
                HISTORY[in_force(held).number() as usize - 1].1.iter().find(|piece| piece.is(asked));
            of_file
                .cloned()
                .or_else(|| held.all().find_map(|edition| edition.piece(&asked.sha256)).map(Into::into))
        });
        let Machine { held, run: Some(run), .. } = &mut self.machines[ends[*taker]] else { unreachable!() };
        asked.take().inspect(|asked| taking.got(&mut run.pieces, asked, given));
        match taking.next(&mut run.pieces) {
            Step::Ask(piece) => return Ok((delay, *asked = Some(piece)).0),
            Step::Offer(offer) if offer.files.is_empty() => {
                offer
                    .into_update(held)
                    .unwrap()
                    .editions
                    .into_iter()
                    .for_each(|edition| held.set_aside(edition));
                let has_files =
                    held.later().find(|later| later.base().id() == in_force(held).base().id()).cloned();
                has_files.into_iter().for_each(|next| held.put_in_force(next));
                taking.lacks(held, |file, digest| in_force(held).digest(file) == digest);
            }
            Step::Offer(Offer { files, .. }) => {
                let has = |later: &&Edition| {
                    let signed =
                        HISTORY[later.number() as usize - 1].1.iter().map(|piece| piece.text.as_ptr());
                    signed.eq(files.iter().flat_map(|(_, parts)| parts).map(|part| match part {
                        Part::Held(text) => text.as_ptr(),
                        _ => unreachable!("nothing spools them here"),
                    }))
                };
                let next = held.later().find(has).cloned();
                next.into_iter().for_each(|next| held.put_in_force(next));
            }
            Step::End if *taker == 0 => *transfer = Some(begin(self, words, 1)),
            Step::End => return Err(false),
        }
        Ok(Duration::ZERO)
    }

    fn hear(&mut self, own: usize, speaker: usize, (mut word, latest): (Word, u64)) {
        let Machine { held, contacts, run: Some(run) } = &mut self.machines[own] else { unreachable!() };
        let said = word.clone();
        word.heads.retain(|head| self.planted != Planted::KeepsAwaitedHeadsToItself || said.holds(&head.id));
        let is_contact = contacts.contains(&speaker);
        let heard = run.gate.hear(self.now, held, is_contact.then(|| id(speaker)), &word);
        heard.heads.iter().for_each(|head| held.expect(head));
        run.gate.note(held, &heard);
        let missed = said.heads.iter().map(|head| head.number).filter(|number| *number <= run.signed_before);
        run.owes = missed.fold(run.owes, u64::max);
        if is_contact && run.heard.insert(speaker) || run.heard.is_empty() || !run.has_served {
            run.owes = run.owes.max(latest);
        }
    }

    fn started(&self, machine: usize) -> Option<Instant> {
        self.machines[machine].run.as_ref().map(|run| run.started)
    }

    fn poll(&mut self, own: usize) -> Result<(), String> {
        let (now, Machine { held, contacts, run: Some(run) }) = (self.now, &mut self.machines[own]) else {
            return Ok(());
        };
        run.pieces.review(held);
        run.rounds.review(now, held, contacts.iter().copied().map(id).collect(), &run.gate);
        let start_ends = run.gate.review(now, held, run.rounds.has_compared_with_all());
        let (calls, wake_at) = run.rounds.poll(now);
        let is_heard = self.planted != Planted::PassesNoDeltaOn;
        let messages =
            run.relay.poll(now, held, || contacts.iter().filter(|_| is_heard).copied().map(id).collect());
        run.wake_at = start_ends.into_iter().chain(run.relay.wake_at()).fold(wake_at, Instant::min);

        let gives_up =
            self.planted == Planted::ServesAfterAMinute && now > run.started + Duration::from_secs(60);
        let serves = run.gate.is_open(held) || gives_up;
        if serves && in_force(held).number() < run.owes {
            return Err(format!("machine {own} serves without edition {}", run.owes));
        }
        if !serves && (run.is_settled || !held.awaits_any() && now >= run.started + gate::SHARED_START_LIMIT)
        {
            return Err(format!("machine {own} has stopped serving for no edition that it can have missed"));
        }
        run.has_served |= serves;
        run.is_settled |= serves && run.heard == *contacts && in_force(held).number() >= run.signed_before;
        for call in calls {
            let ends = [own, call.peer.node.index()];
            let runs = ends.map(|end| self.started(end));
            self.exchanges.push((now, Exchange { call, ends, runs, words: None, transfer: None }));
        }
        for (to, message) in messages {
            to.iter().for_each(|to| self.send([own, to.node.index()], message.clone()));
        }
        Ok(())
    }

    fn check_is_current(&self, fault: &str) -> Result<(), String> {
        let is_current = |Machine { held, run, .. }: &Machine| {
            in_force(held).number() == self.signed as u64
                && run.as_ref().is_some_and(|run| run.gate.is_open(held))
        };
        self.machines
            .iter()
            .position(|it| !is_current(it))
            .map_or(Ok(()), |own| Err(format!("machine {own} {fault}")))
    }

    fn run_for(&mut self, time: Duration) -> Result<(), String> {
        let end = self.now + time;
        while self.now < end {
            (0..self.machines.len()).try_for_each(|own| self.poll(own))?;
            if let Some(due) = self.packets.iter().position(|(at, _)| *at <= self.now) {
                let (_, packet) = self.packets.remove(due);
                self.receive(packet)?;
                continue;
            }
            let Some(due) = self.exchanges.iter().position(|(at, _)| *at <= self.now) else {
                let wakes = self.machines.iter().filter_map(|machine| Some(machine.run.as_ref()?.wake_at));
                let wakes = wakes.chain(self.packets.iter().map(|(at, _)| *at));
                self.now = self.exchanges.iter().map(|(at, _)| *at).chain(wakes).fold(end, Instant::min);
                continue;
            };
            let (_, mut exchange) = self.exchanges.remove(due);
            match self.advance(&mut exchange) {
                Ok(delay) => self.exchanges.push((self.now + delay, exchange)),
                Err(has_failed) if self.started(exchange.ends[0]) == exchange.runs[0] => {
                    let Machine { held, run: Some(run), .. } = &mut self.machines[exchange.ends[0]] else {
                        unreachable!()
                    };
                    if exchange.transfer.is_none() {
                        run.rounds.opened(exchange.call);
                    }
                    run.rounds.ended(self.now, exchange.call, has_failed, held.awaits_any());
                }
                Err(_) => {}
            }
        }
        Ok(())
    }
}

fn try_seed(seed: u64, planted: Planted) -> Result<(), String> {
    let mut world = World::new(seed, planted);
    let (count, faults_end) = (world.machines.len(), world.now + FAULTS_LAST);
    (0..count).for_each(|own| world.start(own));
    while world.now < faults_end {
        let longest_ms = *[100, 2000, 30_000].choose(&mut world.random).unwrap();
        let gap = Duration::from_millis(world.random.random_range(1..longest_ms));
        world.run_for(gap)?;
        world.fault();
    }
    world.lines.clear();
    for own in 0..count {
        if world.machines[own].run.is_none() {
            world.start(own);
        }
    }
    world.run_for(SETTLES_IN)?;
    world.check_is_current("never caught up")?;
    if HISTORY[world.signed].0.deltas_bytes() > 0 {
        world.machines[count - 1].held.put_in_force(HISTORY[world.signed].0.clone());
        world.signed += 1;
        world.run_for(DELTA_SPREADS_IN)?;
    }
    world.check_is_current("was slow to get a delta")
}

/// `KEYBRAID_SEEDS` sets how many.
#[test]
fn no_machine_serves_without_an_edition_that_it_was_shown_at_its_start_and_all_catch_up() {
    let seeds = std::env::var("KEYBRAID_SEEDS").map_or(300, |seeds| seeds.parse().unwrap());
    (0..seeds).for_each(|seed| assert_eq!(try_seed(seed, Planted::Nothing), Ok(()), "seed {seed}"));
}

#[test]
fn the_search_finds_each_planted_mistake() {
    for (planted, sign) in [
        (Planted::ServesAfterAMinute, "serves without"),
        (Planted::KeepsAwaitedHeadsToItself, "serves without"),
        (Planted::ForgetsHeadsInACrash, "serves without"),
        (Planted::IgnoresHeadsAcrossAGap, "behind a gap"),
        (Planted::PassesNoDeltaOn, "slow to get a delta"),
    ] {
        let found = (0..300).find_map(|seed| try_seed(seed, planted).err());
        assert!(found.as_ref().is_some_and(|fault| fault.contains(sign)), "{found:?}");
    }
}
