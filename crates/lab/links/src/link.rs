//! One link and the devices at its ends. Nothing runs between requests: the store only counts
//! bytes, and catches up with the clock when it is next looked at.

use std::collections::{BTreeMap, VecDeque};

use keybraid_core::Secret;
use keybraid_model::{LinkFault, LinkYield};
use uuid::Uuid;

use crate::{Config, LinkConfig, LinkReport};

pub const AWKWARD_KEY_BYTES: u32 = 32;
const AWKWARD_STORE_KEYS: u64 = 100;
const MIN_STORE_BURSTS: f64 = 8.0;
const MIN_STORE_BYTES: u64 = 4096;
/// A device needs this long to be sure that its error rate has risen.
const ALARM_DELAY_S: f64 = 1.0;
/// Past either limit, the oldest key that the far end has not collected is forgotten.
const MAX_WAITING_KEYS: usize = 4096;
const MAX_WAITING_BYTES: usize = 64 << 20;
/// Diverged key has one wrong bit in this many bytes.
const BYTES_PER_ERROR: usize = 32;

struct ActiveFault {
    fault: LinkFault,
    from_s: f64,
    until_s: f64,
}

/// Bytes in the store that were all made in the same condition.
struct Run {
    bytes: u64,
    diverged: bool,
}

pub struct DrawnKey {
    pub id: Uuid,
    pub bytes: Secret,
    /// What the far end will get, if that differs.
    pub far_bytes: Option<Secret>,
}

pub struct Link {
    pub config: LinkConfig,
    pub capacity: u64,
    /// Good bytes made, and those of them that found the store full.
    pub generated: u64,
    pub dropped: u64,
    pub stored: u64,
    source: LinkYield,
    faults: Vec<ActiveFault>,
    /// Oldest first.
    store: VecDeque<Run>,
    /// Each key's collector, when it was drawn, and its bytes. IDs begin with a count, so the oldest is first.
    waiting: BTreeMap<Uuid, (usize, f64, Secret)>,
    waiting_bytes: usize,
    keys_drawn: u64,
    now_s: f64,
    /// When an awkward device next takes long to answer.
    pub next_stall_s: f64,
}

impl Link {
    pub fn new(link: LinkConfig, place: u64, config: &Config, now_s: f64) -> Self {
        let stream = link.index.unwrap_or(place) ^ u64::from(link.number) << 32;
        let burst_s = link.burst_s.unwrap_or(config.burst_s);
        let mut source = LinkYield::new(config.seed, stream, link.kbps, link.swing, burst_s);
        // A link added later has made nothing so far.
        source.release(now_s);
        let store_s = config.store_s.max(MIN_STORE_BURSTS * burst_s);
        Self {
            capacity: match config.awkward {
                true => AWKWARD_STORE_KEYS * u64::from(AWKWARD_KEY_BYTES),
                false => ((store_s * link.kbps * 125.0) as u64).max(MIN_STORE_BYTES),
            },
            config: link,
            generated: 0,
            dropped: 0,
            stored: 0,
            source,
            faults: Vec::new(),
            store: VecDeque::new(),
            waiting: BTreeMap::new(),
            waiting_bytes: 0,
            keys_drawn: 0,
            now_s,
            next_stall_s: now_s,
        }
    }

    /// Brings the store up to date, ending faults at the times when they were due to end.
    pub fn advance(&mut self, now_s: f64) {
        while let Some(end_s) =
            self.faults.iter().map(|active| active.until_s).reduce(f64::min).filter(|&end_s| end_s <= now_s)
        {
            self.change_faults(end_s, |faults| faults.retain(|active| active.until_s > end_s));
        }
        self.fill(now_s);
        self.now_s = now_s;
    }

    pub fn start_fault(&mut self, now_s: f64, fault: LinkFault, for_s: Option<f64>) {
        let until_s = now_s + for_s.unwrap_or(f64::INFINITY);
        self.change_faults(now_s, |faults| faults.push(ActiveFault { fault, from_s: now_s, until_s }));
    }

    pub fn heal(&mut self, now_s: f64) {
        self.change_faults(now_s, Vec::clear);
    }

    pub fn alarm(&self, now_s: f64) -> bool {
        self.faults
            .iter()
            .any(|active| active.fault == LinkFault::Eavesdrop && now_s >= active.from_s + ALARM_DELAY_S)
    }

    /// Takes the oldest `len` bytes, which must be there, as one key for `end`.
    pub fn draw(&mut self, end: usize, len: usize) -> DrawnKey {
        let bytes = random(len);
        let mut far_bytes = bytes.clone();
        let (mut at, mut diverged) = (0, false);
        while at < len {
            let run = self.store.front_mut().expect("the caller checked what is stored");
            let taken = run.bytes.min((len - at) as u64) as usize;
            if run.diverged {
                far_bytes.expose_mut()[at..at + taken]
                    .iter_mut()
                    .step_by(BYTES_PER_ERROR)
                    .for_each(|byte| *byte ^= 1);
                diverged = true;
            }
            at += taken;
            run.bytes -= taken as u64;
            self.store.pop_front_if(|run| run.bytes == 0);
        }
        self.stored -= len as u64;

        self.keys_drawn += 1;
        let mut id = [0; 16];
        id.copy_from_slice(random(16).expose());
        id[..4].copy_from_slice(&(self.keys_drawn as u32).to_be_bytes());
        let id = uuid::Builder::from_custom_bytes(id).into_uuid();

        let key = DrawnKey { id, bytes, far_bytes: diverged.then(|| far_bytes.clone()) };
        while self.waiting.len() >= MAX_WAITING_KEYS || self.waiting_bytes > MAX_WAITING_BYTES {
            self.waiting_bytes -= self.waiting.pop_first().map_or(0, |(_, (.., bytes))| bytes.len());
        }
        self.waiting_bytes += len;
        self.waiting.insert(id, (1 - end, self.now_s, far_bytes));
        key
    }

    /// Which end may collect this key.
    pub fn collector(&self, id: &Uuid) -> Option<usize> {
        self.waiting.get(id).map(|(end, ..)| *end)
    }

    /// How long ago this key was drawn, if it is still to be collected.
    pub fn age_s(&self, id: &Uuid) -> Option<f64> {
        self.waiting.get(id).map(|(_, drawn_s, _)| self.now_s - drawn_s)
    }

    pub fn collect(&mut self, id: &Uuid) -> Option<Secret> {
        let (.., bytes) = self.waiting.remove(id)?;
        self.waiting_bytes -= bytes.len();
        Some(bytes)
    }

    pub fn report(&self) -> LinkReport {
        LinkReport {
            ends: self.config.ends.clone(),
            generated_bytes: self.generated,
            dropped_bytes: self.dropped,
            stored_bytes: self.stored,
            faults: self.faults.iter().map(|active| active.fault).collect(),
        }
    }

    fn change_faults(&mut self, at_s: f64, change: impl FnOnce(&mut Vec<ActiveFault>)) {
        self.fill(at_s);
        change(&mut self.faults);
        let factor: f64 = self.faults.iter().map(|active| active.fault.yield_factor()).product();
        self.source.set_factor(at_s, factor.min(LinkFault::MAX_FACTOR));
    }

    fn fill(&mut self, now_s: f64) {
        let made = self.source.release(now_s);
        let kept = made.min(self.capacity - self.stored);
        let diverged = self.faults.iter().any(|active| active.fault == LinkFault::Diverge);
        if !diverged {
            self.generated += made;
            self.dropped += made - kept;
        }
        self.stored += kept;
        match self.store.back_mut() {
            Some(run) if run.diverged == diverged => run.bytes += kept,
            _ if kept > 0 => self.store.push_back(Run { bytes: kept, diverged }),
            _ => {}
        }
    }
}

fn random(len: usize) -> Secret {
    let mut bytes = Secret::zeroed(len);
    getrandom::fill(bytes.expose_mut()).expect("the operating system's generator works");
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 1,000 bytes a second, steadily.
    fn link(config: Config) -> Link {
        Link::new(
            LinkConfig {
                ends: ["a".into(), "b".into()],
                kbps: 8.0,
                swing: 0.0,
                burst_s: None,
                index: None,
                number: 0,
            },
            0,
            &config,
            0.0,
        )
    }

    #[test]
    fn faults_end_on_time_though_nobody_looks() {
        let mut link = link(Config::default());
        link.start_fault(10.0, LinkFault::Slow(0.5), Some(40.0));
        link.advance(20.0);
        link.start_fault(20.0, LinkFault::Cut, Some(10.0));
        link.advance(100.0);
        // Of 100 s, 10 were cut and 30 were at half rate. Up to two bursts are not out yet.
        assert!((74_800..=75_000).contains(&link.generated), "{}", link.generated);
        assert!(link.report().faults.is_empty());
    }

    #[test]
    fn a_full_store_drops_new_key() {
        let mut link = link(Config { store_s: 10.0, ..Config::default() });
        link.advance(25.0);
        assert_eq!((link.stored, link.generated - link.dropped), (10_000, 10_000));
    }

    #[test]
    fn only_key_made_while_diverging_differs() {
        let mut link = link(Config::default());
        link.start_fault(1.0, LinkFault::Diverge, Some(1.0));
        let before = link.stored as usize;
        link.advance(3.0);
        let differs = [before, 1001, 900].map(|len| {
            let key = link.draw(0, len);
            let differs = link.collect(&key.id).unwrap() != key.bytes;
            assert_eq!(differs, key.far_bytes.is_some());
            differs
        });
        assert_eq!(differs, [false, true, false]);
        assert!(link.generated <= 2000);
    }

    #[test]
    fn the_eavesdropping_alarm_comes_late_and_ends_with_the_fault() {
        let mut link = link(Config::default());
        link.start_fault(0.0, LinkFault::Eavesdrop, Some(5.0));
        let seen = [0.5, 2.0, 5.5].map(|now_s| {
            link.advance(now_s);
            (link.alarm(now_s), link.stored > 0)
        });
        assert_eq!(seen, [(false, false), (true, false), (false, true)]);
    }

    #[test]
    fn uncollected_keys_do_not_pile_up() {
        let mut link = link(Config::default());
        link.advance(100.0);
        let ids: Vec<_> = (0..=MAX_WAITING_KEYS).map(|_| link.draw(0, 1).id).collect();
        assert_eq!([link.collector(&ids[0]), link.collector(&ids[1])], [None, Some(1)]);
    }
}
