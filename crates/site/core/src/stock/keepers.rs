//! Gives a key between two applications of a lone machine a life beyond its disk.
//!
//! The key is the XOR of two **shares**. Each is an ordinary key of the same grade, from the stock with one neighbour,
//! its **keeper**. So a lost disk gets the shares back as it does any key, and neither keeper has the key itself.
//! If only one neighbour can keep a share, the key has only that, and is marked as having taken one path.
//! Either way it also has a [mask](super::masks), which no keeper holds.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::order::Order;
use crate::env::Env;
use crate::wire::StockId;
use crate::{Grade, IssueRequest, KeyId, MILLISECOND, Micros, NodeId, Refusal, SECOND};

pub(super) const SHARES: usize = 2;
/// Another neighbour is asked each time that this long has passed with a share lacking.
const ASK_ANOTHER_AFTER: Micros = 40 * MILLISECOND;
/// A call keeps this long to have one share's memo stored, and its key collected.
const LEFT_FOR_ONE_SHARE: Micros = 80 * MILLISECOND;
/// Shares that were held up together arrive within this long.
pub(super) const LEAST_WAIT: Micros = 20 * MILLISECOND;
const FAULT_REMEMBERED: Micros = 3 * SECOND;

/// Unissued keys of one stock, as many as their order is for.
pub(super) type Taken = (StockId, Vec<KeyId>);

struct Share {
    taken: Taken,
    single_path: bool,
}

struct Gathering {
    order: Order,
    /// The best is last.
    unasked: Vec<StockId>,
    unanswered: usize,
    asked_at: Micros,
    shares: Vec<Share>,
    last_came_at: Micros,
    refusal: Option<Refusal>,
}

pub(super) enum Step {
    /// Order a share.
    Ask(Order),
    Gathered(Order, Vec<Taken>),
    Refused(Order, Refusal),
    /// No call needs this share, and no memo of it has been sent.
    GiveBack(Taken),
}

/// Until when each neighbour's last fault counts against it.
#[derive(Default)]
struct Faults {
    /// It was slow to store a memo, so it is used only where the call would otherwise be refused.
    slow: BTreeMap<NodeId, Micros>,
    /// Its share had taken one path.
    single_path: BTreeMap<NodeId, Micros>,
}

#[derive(Default)]
pub(super) struct Keepers {
    orders: BTreeMap<u64, Gathering>,
    next_number: u64,
    /// Shares that came after their call had ended.
    late: Vec<Taken>,
    faults: Faults,
    /// Until when it counts that a call has been refused for a shortage of shares.
    short_until: Micros,
}

/// The stocks that can give new shares of that grade. A shielded one needs two paths.
fn stocks(env: &Env, grade: Grade) -> Vec<StockId> {
    let (topology, source) = (&env.config.topology, env.me());
    let stocks =
        topology.neighbours(source).iter().map(|&(destination, _)| StockId { source, destination, grade });
    stocks.filter(|stock| !grade.shielded || topology.is_on_ring(source, stock.destination)).collect()
}

impl Faults {
    fn is_slow(&self, env: &Env, stock: StockId) -> bool {
        self.slow.get(&stock.destination).is_some_and(|until| env.now < *until)
    }

    /// Whether a share there is likely to be stored in time, and to be unmarked.
    fn is_sound(&self, env: &Env, stock: StockId) -> bool {
        !self.is_slow(env, stock)
            && env.config.topology.is_on_ring(stock.source, stock.destination)
            && self.single_path.get(&stock.destination).is_none_or(|until| env.now >= *until)
    }
}

impl Keepers {
    /// The best is last.
    pub fn ranked(&self, env: &Env, grade: Grade) -> Vec<StockId> {
        let (topology, faults, mut stocks) = (&env.config.topology, &self.faults, stocks(env, grade));
        stocks.sort_by_key(|&stock @ StockId { source, destination, .. }| {
            let rate = topology.link_index(source, destination).map(|it| topology.links()[it].bytes_per_s);
            let fitness = (faults.is_sound(env, stock), !faults.is_slow(env, stock));
            (fitness, !topology.is_drained(destination), rate, Reverse(destination))
        });
        stocks
    }

    pub fn gather(&mut self, env: &Env, order: Order) {
        let unasked = self.ranked(env, order.request.grade);
        let (unanswered, asked_at, shares, last_came_at, refusal) = Default::default();
        let gathering = Gathering { order, unasked, unanswered, asked_at, shares, last_came_at, refusal };
        self.orders.insert(self.next_number, gathering);
        self.next_number += 1;
    }

    /// Whether two other neighbours could do as well.
    pub fn can_replace(&self, env: &Env, keeper: StockId) -> bool {
        let others = stocks(env, keeper.grade).into_iter().filter(|it| *it != keeper);
        others.filter(|it| self.faults.is_sound(env, *it)).count() >= SHARES
    }

    pub fn on_slow(&mut self, now: Micros, keeper: NodeId) {
        self.faults.slow.insert(keeper, now + FAULT_REMEMBERED);
    }

    pub fn on_filled(&mut self, now: Micros, number: u64, taken: Taken, single_path: bool) {
        if single_path {
            self.faults.single_path.insert(taken.0.destination, now + FAULT_REMEMBERED);
        }
        let Some(it) = self.orders.get_mut(&number) else { return self.late.push(taken) };
        (it.unanswered, it.last_came_at) = (it.unanswered - 1, now);
        it.shares.push(Share { taken, single_path });
    }

    pub fn on_refused(&mut self, number: u64, refusal: Refusal) {
        if let Some(it) = self.orders.get_mut(&number) {
            it.unanswered -= 1;
            // The pair's own node answers, whatever its neighbours do.
            it.refusal = Some(refusal).filter(|it| *it != Refusal::PeerUnreachable).or(it.refusal);
        }
    }

    /// Whether this call has too few shares left to hope for, or another has just had.
    pub fn is_short(&self, now: Micros, number: u64) -> bool {
        now < self.short_until || self.orders.get(&number).is_some_and(|it| !it.can_succeed())
    }

    /// `awaits_mask` is asked only if there are calls.
    pub fn advance(&mut self, env: &mut Env, awaits_mask: impl FnOnce(&mut Env) -> bool) -> Vec<Step> {
        let awaits_mask = !self.orders.is_empty() && awaits_mask(env);
        let (mut steps, faults) = (Vec::from_iter(self.late.drain(..).map(Step::GiveBack)), &self.faults);
        let is_over = |number: &u64, it: &mut Gathering| {
            it.ask(env, faults, *number, &mut steps);
            it.is_over(env) && !(awaits_mask && it.can_wait(env))
        };
        for (_, Gathering { order, mut shares, refusal, .. }) in
            Vec::from_iter(self.orders.extract_if(.., is_over))
        {
            let (least, is_slow) =
                (least_shares(&order.request), |it: &Share| faults.is_slow(env, it.taken.0));
            shares.sort_by_key(|it| (is_slow(it), it.single_path));
            let used = shares.iter().filter(|it| !is_slow(it)).count().clamp(least, SHARES);
            let mut taken = Vec::from_iter(shares.into_iter().map(|it| it.taken));
            steps.push(match taken.len() >= used {
                true => Step::Gathered(order, taken.drain(..used).collect()),
                false => Step::Refused(order, refusal.unwrap_or(Refusal::Shortage)),
            });
            if let Some(Step::Refused(_, Refusal::Shortage)) = steps.last() {
                self.short_until = env.now + FAULT_REMEMBERED;
            }
            steps.extend(taken.into_iter().map(Step::GiveBack));
        }
        steps
    }

    /// Ends the run. Returns the shares that it had taken.
    pub fn stop(&mut self) -> Vec<Taken> {
        let shares = std::mem::take(&mut self.orders).into_values().flat_map(|it| it.shares);
        shares.map(|it| it.taken).chain(self.late.drain(..)).collect()
    }
}

pub(super) fn least_shares(request: &IssueRequest) -> usize {
    if request.refuse_single_path || request.grade.shielded { SHARES } else { 1 }
}

impl Gathering {
    fn can_succeed(&self) -> bool {
        self.shares.len() + self.unanswered + self.unasked.len() >= least_shares(&self.order.request)
    }

    fn unmarked(&self) -> usize {
        self.shares.iter().filter(|it| !it.single_path).count()
    }

    /// How many more shares are worth having from the next neighbour and its like.
    fn lacking(&self, env: &Env, faults: &Faults, next: StockId) -> usize {
        let sound = self.unasked.iter().filter(|it| faults.is_sound(env, **it)).count();
        if faults.is_slow(env, next) {
            least_shares(&self.order.request).saturating_sub(self.shares.len())
        } else if faults.is_sound(env, next) && self.unmarked() + self.unanswered + sound >= SHARES {
            SHARES.saturating_sub(self.unmarked())
        } else {
            SHARES.saturating_sub(self.shares.len())
        }
    }

    fn ask(&mut self, env: &mut Env, faults: &Faults, number: u64, steps: &mut Vec<Step>) {
        while self.can_succeed()
            && env.now < self.order.deadline
            && let Some(&keeper) = self.unasked.last()
            && let lacking @ 1.. = self.lacking(env, faults, keeper)
            && (self.unanswered < lacking || env.reached(self.asked_at + ASK_ANOTHER_AFTER))
        {
            let request =
                IssueRequest { slave_node: keeper.destination, retry: None, ..self.order.request.clone() };
            steps.push(Step::Ask(Order { request, share_of: Some(number), ..self.order }));
            self.unasked.pop();
            (self.unanswered, self.asked_at) = (self.unanswered + 1, env.now);
        }
    }

    /// A call that is to be refused waits for nothing.
    fn can_wait(&self, env: &mut Env) -> bool {
        self.shares.len() >= least_shares(&self.order.request)
            && !env.reached(self.order.deadline.saturating_sub(LEFT_FOR_ONE_SHARE))
    }

    fn is_over(&self, env: &mut Env) -> bool {
        let Order { deadline, ref request, .. } = self.order;
        let patience_ends = deadline.saturating_sub(LEFT_FOR_ONE_SHARE).max(self.last_came_at + LEAST_WAIT);
        self.unmarked() >= SHARES
            || self.unanswered == 0
            || self.shares.len() >= SHARES && self.unmarked() + self.unanswered < SHARES
            || !self.can_succeed()
            || self.shares.len() >= least_shares(request) && env.reached(patience_ends)
            || env.reached(deadline)
    }
}
