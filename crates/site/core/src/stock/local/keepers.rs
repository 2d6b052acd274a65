//! Gathers the pads that keys between two applications of this node are [wrapped](crate::wire::Wrap) under.
//!
//! Each is an ordinary bound key from the stock with one neighbour, its **keeper**, and a key has two.
//! If only one neighbour can keep a pad, the key has only that, and is marked as having taken one path.
//! Beside a standby it goes bare instead, unless its slave is known to take such keys.

use std::collections::BTreeMap;

use crate::env::Env;
use crate::stock::ledger::Ledger;
use crate::stock::order::Order;
use crate::wire::{Place, StockId, Wrap};
use crate::{Grade, IssueRequest, KeyId, MILLISECOND, Micros, NodeId, Refusal, SECOND};

pub(in crate::stock) const PADS: usize = 2;
/// Another neighbour is asked each time that this long has passed with a pad lacking.
const ASK_ANOTHER_AFTER: Micros = 40 * MILLISECOND;
/// A call keeps this long to be served with one pad, and its key collected.
const LEFT_FOR_ONE_PAD: Micros = 80 * MILLISECOND;
/// Pads that were held up together arrive within this long.
const LEAST_WAIT: Micros = 20 * MILLISECOND;
/// Beside a standby, a call goes on without pads after this long.
const AWAITED_BESIDE_STANDBY: Micros = 40 * MILLISECOND;
const FAULT_REMEMBERED: Micros = 3 * SECOND;

/// Unissued keys of one stock, as many as their order is for.
pub(in crate::stock) type Taken = (StockId, Vec<KeyId>);

struct Pad {
    taken: Taken,
    single_path: bool,
}

struct Gathering {
    order: Order,
    /// The keys that the pads are for, unless those are yet to be made.
    issued: Vec<Place>,
    /// The best is last.
    unasked: Vec<StockId>,
    unanswered: usize,
    asked_at: Micros,
    pads: Vec<Pad>,
    last_came_at: Micros,
    refusal: Option<Refusal>,
}

pub(in crate::stock) enum Step {
    /// Order a pad.
    Ask(Order),
    Gathered(Order, Vec<Place>, Vec<Taken>),
    Refused(Order, Vec<Place>, Refusal),
    /// No call needs this pad.
    GiveBack(Taken),
}

/// Until when each neighbour's last fault counts against it.
#[derive(Default)]
struct Faults {
    /// Its pad had taken one path.
    single_path: BTreeMap<NodeId, Micros>,
}

#[derive(Default)]
pub(in crate::stock) struct Keepers {
    orders: BTreeMap<u64, Gathering>,
    next_number: u64,
    /// Pads that came after their call had ended.
    late: Vec<Taken>,
    faults: Faults,
    /// Until when it counts that a call has been refused for a shortage of pads.
    short_until: Micros,
    /// When a moved slave last asked again for a key that this node had yet to bring him.
    pub forwarded_at: Option<Micros>,
}

/// The stocks that can give new pads of that grade. A shielded one needs two paths.
fn stocks(env: &Env, grade: Grade) -> Vec<StockId> {
    let (topology, source) = (&env.config.topology, env.me());
    let stocks =
        topology.neighbours(source).iter().map(|&(destination, _)| StockId { source, destination, grade });
    stocks.filter(|stock| !grade.shielded || topology.is_on_ring(source, stock.destination)).collect()
}

impl Faults {
    /// Whether a pad there is likely to be unmarked.
    fn is_sound(&self, env: &Env, stock: StockId) -> bool {
        env.config.topology.is_on_ring(stock.source, stock.destination)
            && self.single_path.get(&stock.destination).is_none_or(|until| env.now >= *until)
    }
}

impl Keepers {
    /// The best is last.
    pub fn ranked(&self, env: &Env, grade: Grade) -> Vec<StockId> {
        let (topology, faults, mut stocks) = (&env.config.topology, &self.faults, stocks(env, grade));
        stocks.sort_by_key(|&stock @ StockId { source, destination, .. }| {
            (faults.is_sound(env, stock), topology.merit_as_keeper(source, destination))
        });
        stocks
    }

    pub fn gather(&mut self, env: &Env, ledger: &Ledger, order: Order, issued: Vec<Place>) {
        let mut unasked = self.ranked(env, order.request.grade);
        unasked.retain(|stock| ledger.may_keep(env, &order.request.slave, stock.destination));
        let (unanswered, asked_at, pads, last_came_at, refusal) = Default::default();
        let gathering =
            Gathering { order, issued, unasked, unanswered, asked_at, pads, last_came_at, refusal };
        self.orders.insert(self.next_number, gathering);
        self.next_number += 1;
    }

    /// Whether pads are being gathered for such a key.
    pub fn is_for_issued(&self, is_sought: impl Fn(KeyId) -> bool) -> bool {
        self.orders.values().flat_map(|it| &it.issued).any(|(_, id)| is_sought(*id))
    }

    pub fn on_filled(&mut self, now: Micros, number: u64, taken: Taken, single_path: bool) {
        if single_path {
            self.faults.single_path.insert(taken.0.destination, now + FAULT_REMEMBERED);
        }
        let Some(it) = self.orders.get_mut(&number) else { return self.late.push(taken) };
        (it.unanswered, it.last_came_at) = (it.unanswered - 1, now);
        it.pads.push(Pad { taken, single_path });
    }

    pub fn on_refused(&mut self, number: u64, refusal: Refusal) {
        if let Some(it) = self.orders.get_mut(&number) {
            it.unanswered -= 1;
            // The pair's own node answers, whatever its neighbours do.
            it.refusal = Some(refusal).filter(|it| *it != Refusal::PeerUnreachable).or(it.refusal);
        }
    }

    /// Whether this call has too few pads left to hope for, or another has just had.
    pub fn is_short(&self, now: Micros, number: u64) -> bool {
        now < self.short_until
            || self.orders.get(&number).is_some_and(|it| it.issued.is_empty() && !it.can_succeed())
    }

    pub fn advance(&mut self, env: &mut Env) -> Vec<Step> {
        let (mut steps, faults) = (Vec::from_iter(self.late.drain(..).map(Step::GiveBack)), &self.faults);
        let is_over = |number: &u64, it: &mut Gathering| {
            it.ask(env, faults, *number, &mut steps);
            it.is_over(env) || it.may_go_bare(env) && env.reached(it.order.arrived + AWAITED_BESIDE_STANDBY)
        };
        for (_, it) in Vec::from_iter(self.orders.extract_if(.., is_over)) {
            let goes_bare = it.may_go_bare(env) && !(it.is_over(env) && it.has_enough());
            let Gathering { order, issued, mut pads, refusal, .. } = it;
            pads.sort_by_key(|it| it.single_path);
            let used = if goes_bare { 0 } else { pads.len().clamp(least_pads(&order.request), PADS) };
            let mut taken = Vec::from_iter(pads.into_iter().map(|it| it.taken));
            let refusal = refusal.unwrap_or(Refusal::Shortage);
            if taken.len() < used && issued.is_empty() && refusal == Refusal::Shortage {
                self.short_until = env.now + FAULT_REMEMBERED;
            }
            steps.push(match taken.len() >= used {
                true => Step::Gathered(order, issued, taken.drain(..used).collect()),
                false => Step::Refused(order, issued, refusal),
            });
            steps.extend(taken.into_iter().map(Step::GiveBack));
        }
        steps
    }

    /// Ends the run. Returns the pads that it had taken.
    pub fn stop(&mut self) -> Vec<Taken> {
        let pads = std::mem::take(&mut self.orders).into_values().flat_map(|it| it.pads);
        pads.map(|it| it.taken).chain(self.late.drain(..)).collect()
    }
}

fn least_pads(request: &IssueRequest) -> usize {
    if request.refuse_single_path || request.grade.shielded { PADS } else { 1 }
}

impl Gathering {
    fn may_go_bare(&self, env: &Env) -> bool {
        self.issued.is_empty() && !Ledger::needs_wraps(env)
    }

    fn has_enough(&self) -> bool {
        self.pads.len() >= least_pads(&self.order.request)
    }

    fn can_succeed(&self) -> bool {
        self.pads.len() + self.unanswered + self.unasked.len() >= least_pads(&self.order.request)
    }

    fn unmarked(&self) -> usize {
        self.pads.iter().filter(|it| !it.single_path).count()
    }

    /// How many more pads are worth having from the next neighbour and its like.
    fn lacking(&self, env: &Env, faults: &Faults, next: StockId) -> usize {
        let sound = self.unasked.iter().filter(|it| faults.is_sound(env, **it)).count();
        if faults.is_sound(env, next) && self.unmarked() + self.unanswered + sound >= PADS {
            PADS.saturating_sub(self.unmarked())
        } else {
            PADS.saturating_sub(self.pads.len())
        }
    }

    fn ask(&mut self, env: &mut Env, faults: &Faults, number: u64, steps: &mut Vec<Step>) {
        while self.can_succeed()
            && env.now < self.order.deadline
            && let Some(&keeper) = self.unasked.last()
            && let lacking @ 1.. = self.lacking(env, faults, keeper)
            && (self.unanswered < lacking || env.reached(self.asked_at + ASK_ANOTHER_AFTER))
        {
            let key_bytes = self.order.request.key_bytes + Wrap::CHECK_BYTES as u32;
            let request = IssueRequest {
                slave_node: keeper.destination,
                key_bytes,
                retry: None,
                ..self.order.request.clone()
            };
            steps.push(Step::Ask(Order { request, pad_for: Some(number), ..self.order }));
            self.unasked.pop();
            (self.unanswered, self.asked_at) = (self.unanswered + 1, env.now);
        }
    }

    fn is_over(&self, env: &mut Env) -> bool {
        let deadline = self.order.deadline;
        let patience_ends = deadline.saturating_sub(LEFT_FOR_ONE_PAD).max(self.last_came_at + LEAST_WAIT);
        self.unmarked() >= PADS
            || self.unanswered == 0
            || self.pads.len() >= PADS && self.unmarked() + self.unanswered < PADS
            || !self.can_succeed()
            || self.has_enough() && env.reached(patience_ends)
            || env.reached(deadline)
    }
}
