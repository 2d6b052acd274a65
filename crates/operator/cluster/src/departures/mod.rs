//! Takes machines out of a running network without losing what they hold.
//!
//! Every removal has one order: check them all, make each partner safe, keep the trails, save, tell the machines that leave,
//! and only then tell the rest. Departures are found by comparing the directory with what is in force, so a
//! later command picks up after one that was killed or made offline.
//!
//! Signed or not, a removal is held back until its checks pass, unless a machine is seen to enforce it already.

mod custody;
mod find;
mod lost_disks;
mod only_copies;
mod registers;
mod voids;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::{join_all, try_join_all};
use keybraid_config::Edition;
use keybraid_config::admin_api::{LEAVING_LASTS, StatusReport};
use keybraid_core::quorum::majority;
use keybraid_core::{MachineId, NodeId, Role};
use keybraid_tls::Identity;
use tokio::time::{Instant, sleep, timeout};

pub(crate) use only_copies::ever_linked_to;

use crate::snapshot::Snapshot;
use crate::{Begun, Deployment, Operator, Survey};

/// How long a removal that goes ahead in any case waits to be made safe.
const BEST_EFFORT: Duration = Duration::from_secs(5);
/// A machine whose partner has just died has won the vote by now, if it can.
const TAKEOVER: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Replaced,
    /// A standby, whose node carries on without one.
    Unpaired,
    Retired,
}

struct Departure {
    machine: MachineId,
    kind: Kind,
    /// For the network as it was with this machine.
    former: Rc<Operator>,
    /// How many machines had been in its place before it.
    replacements: u32,
    /// `None` if it does not answer.
    report: Option<StatusReport>,
    /// A machine that shows its certificate is running, even if it refuses the operator's.
    shown: Option<Identity>,
    /// Why it may be running, although it shows nothing.
    doubt: Option<String>,
    /// When this command began.
    has_answered: bool,
    /// An earlier command has signed it.
    is_signed: bool,
    /// Some machine that answers enforces it, so holding it back would save nothing.
    has_spread: bool,
    /// Only the losing side of a race has it, so voters on the other do not know that its site votes.
    is_stray: bool,
    /// The node's other machine, if that stays.
    survivor: Option<MachineId>,
    /// Without any, its node wraps no key.
    has_witnesses: bool,
    /// It runs from its bundle in the directory, as under `up`, which ends it once that has gone.
    runs_in_place: bool,
    /// When its partner was last asked, that had keys with no shares.
    awaits_keys: Cell<bool>,
}

/// The machines that are in force somewhere, and that a change leaves out.
#[derive(Default)]
pub struct Departures {
    all: Vec<Departure>,
    /// What the machines may have in force.
    known: Vec<Snapshot>,
    awaited_books: BTreeMap<String, Vec<MachineId>>,
}

impl Departures {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Whether each is one of these [machines](Deployment::machines), and so no removal was waiting then.
    pub fn are_all_among(&self, machines: &BTreeSet<(String, u32)>) -> bool {
        self.all.iter().all(|it| machines.contains(&(it.name(), it.replacements)))
    }

    /// Saves and sends what the directory revokes, apart from machines, so that no removal holds that up.
    /// Returns how each process fared, or `None` if the machines have it all already.
    pub async fn revoke_ahead(
        &self,
        deployment: &mut Deployment,
        survey: &Survey,
    ) -> Result<Option<Vec<Result<()>>>> {
        let (operator, shown) =
            (Operator::open(deployment.layout.root())?, self.all.iter().flat_map(|it| &it.shown));
        let Some(edition) = deployment.save_revocations_alone(&self.known, shown, &survey.enforced)? else {
            return Ok(None);
        };
        let leaving = self.all.iter().filter(|it| it.report.is_some() && !it.has_answered);
        let machines = survey.certificates.keys().map(|machine| (&operator, *machine));
        let machines = machines.chain(leaving.map(|it| (&*it.former, it.machine)));
        let certs = &edition.revocations.certs;
        let (mut outcomes, of_simulators) = tokio::join!(
            join_all(machines.map(|(operator, machine)| operator.tell_revocations(machine, &edition))),
            join_all(operator.simulators().map(|simulator| simulator.revoke(certs.clone())))
        );
        outcomes.extend(of_simulators);
        Ok(Some(outcomes))
    }

    /// Each machine that still runs as it did, with an operator that reaches it.
    pub fn running(&self) -> impl Iterator<Item = (&Operator, MachineId)> {
        let running = self.all.iter().filter(|it| it.report.is_some() && !it.has_spread);
        running.map(|departure| (&*departure.former, departure.machine))
    }

    /// The names of those that leave by this change, and are silent.
    pub fn silent(&self) -> impl Iterator<Item = String> {
        self.all.iter().filter(|it| it.report.is_none() && !it.has_spread).map(Departure::name)
    }

    /// Fails unless each machine that can be held back may leave. It changes nothing.
    pub async fn check(&self, deployment: &Deployment, force: bool) -> Result<()> {
        let free = self.all.iter().filter(|it| !it.is_bound(force));
        join_all(free.map(async |it| it.check(deployment, self).await.map_err(|cause| it.refusal(cause))))
            .await
            .into_iter()
            .collect()
    }

    /// Returns once every partner has all that its machine holds, is active, and holds the vote. Otherwise
    /// it puts the roles back and fails. A removal that cannot be held back, or is forced, gives a warning instead.
    pub async fn make_safe(&self, deployment: &Deployment, force: bool) -> Result<Vec<String>> {
        self.check(deployment, force).await?;
        let (bound, free): (Vec<_>, Vec<_>) = self.all.iter().partition(|it| it.is_bound(force));
        let secured =
            join_all(free.iter().map(async |it| it.secure().await.map_err(|cause| it.refusal(cause))));
        if let Some(refusal) = secured.await.into_iter().find_map(Result::err) {
            return Err(self.call_off(refusal).await);
        }
        let attempt = async |it: &&Departure| {
            let checked = if it.survivor.is_none() && it.report.is_some() {
                it.check(deployment, self).await
            } else {
                Ok(())
            };
            let secured =
                timeout(BEST_EFFORT, it.secure()).await.context("its partner was not ready in time");
            let cause = checked.and(secured.flatten()).err().filter(|_| it.report.is_some())?;
            Some(format!("{:?} leaves although {cause:#}", it.name()))
        };
        Ok(join_all(bound.iter().map(attempt)).await.into_iter().flatten().collect())
    }

    /// Keeps each machine from coming to hold anything new, and does `work` between two more checks. That lasts long enough
    /// to save the change and tell it.
    pub async fn while_still<T>(
        &self,
        deployment: &Deployment,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let running = || self.all.iter().filter(|it| it.report.is_some() && !it.has_spread);
        let hold =
            || try_join_all(running().map(async |it| it.hold().await.map_err(|cause| it.refusal(cause))));
        let check = async |it: &Departure| {
            let checked = match it.survivor {
                None => it.check(deployment, self).await,
                Some(survivor) if it.kind == Kind::Unpaired && !it.is_stray => {
                    it.wait_for_wraps(survivor).await
                }
                // A successor is sent them all. A stray's site can win no vote, and may not serve until it has gone.
                Some(_) => Ok(()),
            };
            checked.map_err(|cause| it.refusal(cause))
        };
        let held_at = Cell::new(Instant::now());
        let runs = hold().await?;
        // A last machine that has served meanwhile has entries that no export has.
        let hold_on = async || {
            let last = held_at.replace(Instant::now());
            let is_same = hold().await? == runs;
            ensure!(
                is_same && (last.elapsed() < LEAVING_LASTS || runs.iter().all(Option::is_none)),
                "a machine that is to leave has restarted, or its order to refuse calls has lapsed. Run this again"
            );
            Ok(())
        };
        let renew = async {
            loop {
                sleep(LEAVING_LASTS / 4).await;
                if let Err(cause) = hold_on().await {
                    return cause;
                }
            }
        };
        let check_all = || try_join_all(running().map(check));
        // Orders are kept in memory, and another operator can end them.
        let checked_work = async {
            check_all().await?;
            let done = work.await?;
            hold_on().await?;
            check_all().await.map(|_| done)
        };
        let done = tokio::select! {
            done = checked_work => done?,
            cause = renew => return Err(cause),
        };
        hold_on().await.map(|()| done)
    }

    /// Comes just before the save, since a standby cannot record the order to stop once its folder has gone.
    /// Returns whether there were any.
    pub async fn stop_those_in_place(&self) -> Result<bool> {
        let stopping =
            self.all.iter().filter(|it| it.runs_in_place && it.kind == Kind::Unpaired && it.report.is_some());
        Ok(!try_join_all(stopping.map(|it| it.former.stop(it.machine))).await.context(Begun)?.is_empty())
    }

    /// Undoes [`make_safe`](Self::make_safe), since nothing is to be saved. Returns the error to report.
    pub async fn call_off(&self, cause: anyhow::Error) -> anyhow::Error {
        let restore = async |it: &Departure| {
            // Either order lapses by itself.
            let Some(survivor) = it.survivor else {
                if it.report.is_some() {
                    let _ = it.former.leave(it.machine, false).await;
                }
                return Ok(());
            };
            let _ = it.former.stand_alone(survivor, false).await;
            if it.role() != Some(Role::Active) {
                return Ok(());
            }
            // Otherwise those keys would outlast every attempt.
            ensure!(!it.awaits_keys.get(), "a hand-over would start its keys' lifetimes again");
            it.former.hand_over(it.machine).await
        };
        match join_all(self.all.iter().map(restore)).await.into_iter().find_map(Result::err) {
            None => cause,
            Some(failure) => {
                cause.context(format!("a site keeps its new roles ({failure:#})")).context(Begun)
            }
        }
    }

    /// Sends the saved edition to each machine that leaves and answers, which then serves no more.
    pub async fn dismiss(&self) -> Vec<anyhow::Error> {
        let dismiss = async |it: &Departure| {
            let told = it.former.tell_revoked(it.machine).await;
            let stopped = if it.kind == Kind::Unpaired { it.former.stop(it.machine).await } else { Ok(()) };
            let outcome = if it.kind == Kind::Unpaired { told.or(stopped) } else { told };
            outcome.with_context(|| format!("{:?} may still be serving, so switch it off", it.name()))
        };
        let running = self.all.iter().filter(|it| it.report.is_some());
        // One that is replaced in place would find its successor's certificate, and take it for its own.
        let running = running.filter(|it| !it.runs_in_place || it.kind == Kind::Retired);
        join_all(running.map(dismiss)).await.into_iter().filter_map(Result::err).collect()
    }

    /// Lets each partner that has `edition` in force be covered again.
    pub async fn release(&self, edition: &Edition) {
        let release = async |it: &Departure| {
            let survivor = it.survivor?;
            let in_force = it.former.machine_status(survivor).await.ok()?.revision.editions;
            in_force.first().filter(|id| *id == edition.id())?;
            it.former.stand_alone(survivor, false).await.ok()
        };
        join_all(self.all.iter().map(release)).await;
    }
}

impl Departure {
    fn name(&self) -> String {
        self.former.map.machine_name(self.machine)
    }

    fn role(&self) -> Option<Role> {
        self.report.as_ref().map(|report| report.status.machine.role)
    }

    /// Whether it leaves whatever the checks find. One that is silent does if a race has decided that it is gone.
    fn is_bound(&self, force: bool) -> bool {
        force || self.has_spread || self.is_stray && self.shown.is_none() && self.doubt.is_none()
    }

    fn refusal(&self, cause: anyhow::Error) -> anyhow::Error {
        refusal(&self.name(), cause)
    }

    /// Changes nothing.
    async fn check(&self, deployment: &Deployment, all: &Departures) -> Result<()> {
        let (operator, name) = (&self.former, self.name());
        if let Some(doubt) = &self.doubt {
            bail!("{doubt}");
        }
        if self.report.is_none() && (self.shown.is_some() || self.has_answered) {
            let cause = operator.machine_status(self.machine).await.err();
            let cause = cause.unwrap_or_else(|| anyhow!("it was slow, so run this again"));
            return Err(cause.context("it is not dead, but has not answered"));
        }
        if self.survivor.is_none() {
            self.check_no_site_needs_its_vote(deployment).await?;
            self.check_a_keeper_of_its_ids_stays(deployment).await?;
            if self.kind == Kind::Retired && all.last_machine_of(self.machine.node).is_none() {
                self.check_its_disk_is_not_needed(deployment, all).await?;
            }
            self.check_nothing_is_only_here(deployment, all).await?;
            self.check_its_tokens_have_followed(deployment).await?;
        }
        if self.report.is_some() && !self.has_spread {
            self.check_its_recordings_are_not_needed(deployment, all).await?;
            self.check_its_book_is_copied(all)?;
        }
        self.check_no_void_is_owed(deployment).await?;
        let Some(survivor) = self.survivor else { return Ok(()) };
        let partner = operator.map.machine_name(survivor);
        if self.report.is_some() {
            operator.machine_status(survivor).await.with_context(|| format!("{partner:?} must run first"))?;
            if self.role() == Some(Role::Active) && self.needs_vote() {
                let is_covered = |it: &StatusReport| it.status.machine.covered;
                operator
                    .wait_for(self.machine, "covered, for want of its partner or its voters,", is_covered)
                    .await?;
            }
            return operator.wait_for_trail(survivor).await;
        }
        let _ = timeout(TAKEOVER, operator.wait_for(survivor, "active", is_active)).await;
        match operator.machine_status(survivor).await.map(|report| report.status.machine.role) {
            Ok(Role::Active) => Ok(()),
            Ok(Role::Standby | Role::CatchingUp) => {
                bail!("it does not answer, but {partner:?} follows it. Switch it off first")
            }
            // The site has stopped already, and a new machine is one way to start it.
            _ if self.kind == Kind::Replaced => Ok(()),
            Ok(_) => bail!(
                "{partner:?} may be behind it. If {name:?} is off, run `keybraid admin take-over {partner}`"
            ),
            Err(cause) => Err(cause.context(format!("{partner:?} must run, so `replace` it first"))),
        }
    }

    /// A site moves to new voters only while its two machines are in step. Until then it needs most of the old ones.
    async fn check_no_site_needs_its_vote(&self, deployment: &Deployment) -> Result<()> {
        if self.kind != Kind::Retired || self.report.is_none() {
            return Ok(());
        }
        let operator = Operator::open(deployment.layout.root())?;
        let stays = |voter: &&NodeId| deployment.map.nodes.get(voter.index()).is_some_and(|it| !it.retired);
        let check = async |site: NodeId| {
            let Ok(StatusReport { status, .. }) = operator.status(site).await else { return Ok(()) };
            let voters = status.voters.map_or(Vec::new(), |it| it.in_force);
            let is_in_step = status.machine.role == Role::Active && !status.machine.is_alone;
            ensure!(
                is_in_step
                    || !voters.contains(&self.machine.node)
                    || voters.iter().filter(stays).count() >= majority(voters.len()),
                "{:?} needs its vote, and cannot move to other voters without both of its machines. Bring the other \
                 back first, or run `remove-standby`",
                deployment.name(site)
            );
            Ok(())
        };
        try_join_all(deployment.paired_nodes().into_iter().map(check)).await.map(drop)
    }

    /// With no voters, neither machine can win, and the first needs no vote once it has no partner.
    fn needs_vote(&self) -> bool {
        let has_voters =
            |it: &StatusReport| it.status.voters.as_ref().is_none_or(|all| !all.in_force.is_empty());
        self.kind == Kind::Replaced || !self.is_stray && self.report.as_ref().is_none_or(has_voters)
    }

    /// A last machine refuses calls. A partner still serves and keeps the vote, and so gives each new key a copy at another node.
    /// Either order lapses unless it is repeated. Returns a last machine's run.
    async fn hold(&self) -> Result<Option<u64>> {
        let Some(survivor) = self.survivor else {
            self.former.leave(self.machine, true).await?;
            return Ok(Some(self.former.machine_status(self.machine).await?.status.run));
        };
        if !self.is_stray {
            self.former.wait_for(survivor, "active", is_active).await?;
            match self.needs_vote() {
                true => self.former.win_vote(survivor).await?,
                false => self.former.stand_alone(survivor, true).await?,
            }
        }
        Ok(None)
    }

    /// Once the partner holds the vote, the order in which nodes hear cannot give it to the machine that leaves.
    async fn secure(&self) -> Result<()> {
        let (operator, Some(survivor)) = (&self.former, self.survivor) else { return Ok(()) };
        if self.report.is_some() {
            operator.hand_over(survivor).await?;
            // A change of role may have cost entries. One that has heard compares no more.
            if !self.has_spread {
                operator.wait_for_trail(survivor).await?;
            }
        } else if !operator.machine_status(survivor).await.is_ok_and(|it| is_active(&it)) {
            return Ok(());
        }
        if self.is_stray {
            let _ = timeout(TAKEOVER, operator.win_vote(survivor)).await;
        }
        if self.needs_vote() { operator.win_vote(survivor).await } else { Ok(()) }
    }
}

fn refusal(name: &str, cause: anyhow::Error) -> anyhow::Error {
    // The mark moves to the outside, where it sets the exit code.
    let is_begun = cause.is::<Begun>();
    let causes = Vec::from_iter(cause.chain().skip(is_begun.into()).map(ToString::to_string));
    let refusal = anyhow!(
        "{name:?} cannot leave yet: {}. To remove it whatever is lost, add --force to its removal or to `sync`",
        causes.join(": ")
    );
    if is_begun { refusal.context(Begun) } else { refusal }
}

fn is_active(report: &StatusReport) -> bool {
    report.status.machine.role == Role::Active
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_is_marked_as_begun_if_its_cause_is() {
        let cause = || anyhow!("no answer").context("west");
        let (plain, begun) =
            (refusal("west.standby", cause()), refusal("west.standby", cause().context(Begun)));
        assert!(begun.is::<Begun>() && !plain.is::<Begun>());
        assert!(format!("{plain:#}").contains("cannot leave yet: west: no answer. "));
        assert_eq!(format!("{begun:#}"), format!("{Begun}: {plain:#}"));
    }
}
