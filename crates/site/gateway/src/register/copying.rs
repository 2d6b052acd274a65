//! A machine's copy of a register is **whole** once it has what the others know.
//!
//! It copies from them in each run, since its disk may be old or empty, after it has dropped a damaged row, whenever its
//! node may have gone on without it, and when the register's nodes change.
//!
//! New keepers may share no node with the former but the gateway's, which can lose its book or retire. So each book notes
//! among which keepers it was last whole, and until one has been among these, every node that may have kept IDs is heard.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::sync::Mutex;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::sleep;

use super::{Heard, Layout, Query, Reading, Register, Roster, Standing};
use crate::book::{IDS_IN_A_PAGE, Table};
use crate::chores::LOOK_EVERY;
use crate::peer::Backoff;
use crate::planted::{self, Bug};
use crate::{Failure, Gateway, Machine, Pair, lock};

/// How far another machine's book has been copied.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Cursor {
    /// Places say nothing after a restart or a loss, which change this.
    book: u64,
    after: i64,
}

/// What a copy rests on.
#[derive(Clone, PartialEq, Eq)]
struct Basis {
    roster: Roster,
    absences: u64,
    losses: u64,
}

/// A copy that has been made.
#[derive(Clone)]
struct Made {
    basis: Basis,
    /// The register's count of that name.
    joined: usize,
}

/// By gateway, but for the cursors.
#[derive(Default)]
pub(super) struct Copies {
    made: Mutex<HashMap<String, Made>>,
    /// The machines that did not answer the last try.
    awaited: Mutex<BTreeMap<String, BTreeSet<String>>>,
    /// By the machine that is copied, and how many losses this book had had.
    cursors: Mutex<HashMap<String, (u64, Cursor)>>,
    /// It differs in each run.
    hasher: RandomState,
    pub news: Notify,
}

impl Copies {
    pub fn retain(&self, registers: &[Register]) {
        let is_kept =
            |gateway: &String| registers.iter().any(|it| it.gateway == *gateway && it.is_kept_here());
        lock(&self.made).retain(|gateway, _| is_kept(gateway));
        lock(&self.awaited).retain(|gateway, _| is_kept(gateway));
    }
}

impl Gateway {
    /// How many of the registers that this machine keeps are not whole here.
    pub fn registers_catching_up(&self) -> usize {
        self.unfinished(&self.state.registers.layout()).len()
    }

    /// For each gateway, the keepers among which this machine's book was last whole.
    pub async fn keepers_noted(&self) -> Result<BTreeMap<String, Roster>, Failure> {
        match self.state.book.has_file() {
            true => self.state.book.run(|table| table.keepers_noted()).await,
            false => Ok(BTreeMap::new()),
        }
    }

    /// For how much longer this machine's book remembers some ID.
    pub async fn ids_kept_s(&self) -> Result<u32, Failure> {
        match self.state.book.has_file() {
            true => self.state.book.run(|table| table.ids_kept_s()).await,
            false => Ok(0),
        }
    }

    /// The machines from which it has yet to copy one of those.
    pub(crate) fn awaited_registers(&self) -> BTreeSet<String> {
        let layout = self.state.registers.layout();
        let awaited = |register: &Register| {
            let others = register.machines().filter(|it| !it.is_this_one).map(|it| it.name.clone());
            lock(&self.state.registers.copies.awaited)
                .get(&register.gateway)
                .cloned()
                .unwrap_or(others.collect())
        };
        self.unfinished(&layout).into_iter().flat_map(awaited).collect()
    }

    fn unfinished<'a>(&self, layout: &'a Layout) -> Vec<&'a Register> {
        let is_whole = |register: &Register| self.standing(register).is_some_and(|it| it.is_whole);
        layout.registers.iter().filter(|it| it.is_kept_here() && !is_whole(it)).collect()
    }

    fn basis(&self, register: &Register) -> Option<Basis> {
        let (roster, losses) = (register.roster(), self.state.book.losses_so_far());
        Some(Basis { roster, absences: self.host.company()?.absences, losses })
    }

    pub(super) fn standing(&self, register: &Register) -> Option<Standing> {
        let (company, now) = (self.host.company()?, self.basis(register)?);
        let made = lock(&self.state.registers.copies.made).get(&register.gateway).map(|it| it.basis.clone());
        let made = made.filter(|it| (it.absences, it.losses) == (company.absences, now.losses));
        Some(Standing {
            run: company.run,
            partner: company.partner,
            is_alone: company.is_alone,
            is_intact: made.is_some(),
            is_whole: made == Some(now),
        })
    }

    pub(crate) async fn keep_registers(self) {
        let (registers, mut backoff) = (&self.state.registers, Backoff::FIRST);
        loop {
            let layout = registers.layout();
            let copies =
                Vec::from_iter(self.unfinished(&layout).into_iter().map(|it| self.copy(&layout, it)));
            let has_failed = join_all(copies).await.iter().any(Result::is_err);
            let pause = async {
                match has_failed {
                    true => backoff.pause().await,
                    false => sleep(LOOK_EVERY).await,
                }
            };
            let is_news = tokio::select! {
                biased;
                () = registers.copies.news.notified() => true,
                () = pause, if layout.registers.iter().any(Register::is_kept_here) => false,
            };
            if is_news || !has_failed {
                backoff = Backoff::FIRST;
            }
        }
    }

    async fn copy(&self, layout: &Layout, register: &Register) -> Result<(), Failure> {
        let (copies, basis) = (&self.state.registers.copies, self.basis(register).ok_or(Failure::UNSURE)?);
        let former = lock(&copies.made).get(&register.gateway).cloned();
        let former = former.filter(|it| it.basis.roster != basis.roster);
        let (own, mut others): (Vec<_>, Vec<_>) = register.machines().partition(|it| it.is_this_one);
        let mut was_whole = self.keepers_noted().await?.get(&register.gateway) == Some(&basis.roster)
            || planted::has(Bug::ForgetFormerKeepers);
        others.extend(register.former_machines().filter(|_| !was_whole));
        let mut heard = Heard(own.into_iter().map(|it| (it.clone(), self.standing(register))).collect());
        let mut awaited = BTreeSet::from_iter(others.iter().map(|it| it.name.clone()));
        let pull = async |machine: &Machine| (machine.clone(), self.pull(layout, register, machine).await);
        let mut pulls = FuturesUnordered::from_iter(Vec::from_iter(others.into_iter().map(pull)));
        while !has_copied_enough(&heard, register, former.as_ref(), was_whole) {
            let Some((machine, outcome)) = pulls.next().await else {
                awaited.retain(|name| !was_whole || register.machines().any(|it| it.name == *name));
                lock(&copies.awaited).insert(register.gateway.clone(), awaited);
                return Err(Failure::UNSURE);
            };
            if let Ok(last) = outcome {
                awaited.remove(&machine.name);
                heard.0.push((machine, last.standing));
                was_whole |= last.was_whole;
            }
        }
        let (gateway, noted, losses) =
            (register.gateway.clone(), basis.roster.clone(), self.state.book.losses());
        (self.state.book.losses_so_far() == basis.losses).then_some(()).ok_or(Failure::UNSURE)?;
        let note = move |table: &Table| match losses.count() {
            0 => table.note_keepers(&gateway, &noted),
            _ => Ok(()),
        };
        self.state.book.run(note).await?;
        lock(&copies.awaited).remove(&register.gateway);
        lock(&copies.made).insert(register.gateway.clone(), Made { basis, joined: register.joined });
        Ok(())
    }

    /// Takes in all that one machine has. Returns what came with the last page.
    async fn pull(&self, layout: &Layout, register: &Register, from: &Machine) -> Result<Reading, Failure> {
        let (cursors, losses) = (&self.state.registers.copies.cursors, self.state.book.losses_so_far());
        let known = lock(cursors).get(&from.name).copied().filter(|(then, _)| *then == losses);
        let (mut cursor, no_pair) = (known.unwrap_or_default().1, Pair::default());
        loop {
            let mut reading =
                self.inquire(layout, register, from, (&no_pair, ""), Query::Page(cursor)).await?;
            let page = std::mem::take(&mut reading.page);
            let is_last = page.len() < IDS_IN_A_PAGE;
            self.state.book.run(|table| page.into_iter().try_for_each(|it| table.list_id(it))).await?;
            cursor = reading.next;
            lock(cursors).insert(from.name.clone(), (losses, cursor));
            if is_last {
                return Ok(reading);
            }
        }
    }

    pub(super) async fn serve_page(&self, register: &Register, cursor: Cursor) -> Result<Reading, Failure> {
        let book = self.state.registers.copies.hasher.hash_one(self.state.book.losses_so_far());
        let after = if cursor.book == book { cursor.after } else { 0 };
        let reading = move |table: &Table| Ok((table.page_of_ids(after)?, table.keepers_noted()?));
        let (rows, noted) = self.state.book.run(reading).await?;
        let (places, page): (Vec<i64>, _) = rows.into_iter().unzip();
        let was_whole = noted.get(&register.gateway) == Some(&register.roster());
        let next = Cursor { book, after: places.last().copied().unwrap_or(after) };
        Ok(Reading { page, next, was_whole, ..Reading::default() })
    }
}

/// A whole partner will do, and so will as many whole nodes as an intake hears. Failing those, as after a blackout, it
/// takes one node more, since one disk may be bad. The gateway's must be among them.
///
/// If the copy was made among other nodes, the `former`, fewer have each ID. It then takes all, or else half of the former
/// and each of the gateway's machines. So it need not wait for a new node that has yet to be installed.
///
/// The keepers may have changed unseen, and more than once. Every list has had the gateway's node, and the majority of each
/// has had one of any two nodes that have stayed. One has only if no new link can have put it out and a retirement brought
/// it back. Without those, or a book that `was_whole`, it takes every candidate.
fn has_copied_enough(heard: &Heard, register: &Register, former: Option<&Made>, was_whole: bool) -> bool {
    let may_have_returned =
        former.is_some_and(|it| it.joined != register.joined && it.basis.roster.1 != register.retired);
    let former = former.map(|it| &it.basis.roster.0);
    let is_own = |node: &&Vec<Machine>| node.iter().any(|it| it.is_this_one);
    let has_all = |node: &[Machine]| node.iter().all(|it| heard.has(it));
    let is_intact = |node: &[Machine]| heard.counts(node, |it| it.is_intact);
    let is_covered = |node: &[Machine]| has_all(node) || is_intact(node);
    let (nodes, all) = (|| register.nodes.values(), register.nodes.len());
    let (covered, gateway) = (nodes().filter(|it| is_covered(it)).count(), register.gateways_machines());
    let stayed = former.into_iter().flatten().filter_map(|name| register.nodes.get(name));
    let stayed = stayed.filter(|it| is_intact(it)).count();
    let has_past = was_whole
        || is_intact(gateway)
        || stayed >= 2 && !may_have_returned
        || covered == all && register.former.iter().all(|it| has_all(it));
    let has_present = covered == all
        || match former {
            None => covered > register.to_hear() && is_covered(gateway),
            Some(former) => stayed >= former.len().div_ceil(2) && has_all(gateway),
        };
    nodes().filter(is_own).any(|node| heard.counts(node, |it| it.is_whole))
        || heard.count(register, |it| it.is_whole) >= register.to_hear()
        || has_past && has_present
}
