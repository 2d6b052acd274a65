//! Takes machines out of a running network without losing what they hold.
//!
//! Every removal has one order: check them all, make each partner safe, save, tell the machines that leave,
//! and only then tell the rest. Departures are found by comparing the directory with what is in force, so a
//! later command picks up after one that was killed or made offline.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::{join_all, try_join_all};
use keybraid_core::{MachineId, NodeId, Role, Testimony};
use keybraid_etsi::Request;
use keybraid_node::admin_api::{StatusReport, TESTIMONY_PATH};
use keybraid_node::config::Edition;
use keybraid_tls::Identity;
use tokio::time::timeout;

use crate::snapshot::Snapshot;
use crate::{Begun, Deployment, Operator, Placement, Staged, Survey};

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
    /// `None` if it does not answer.
    report: Option<StatusReport>,
    /// An earlier command has signed it.
    is_signed: bool,
    /// Some node has it in force, so holding it back would save nothing.
    has_spread: bool,
    /// Only the losing side of a race has it, so voters on the other do not know that its site votes.
    is_stray: bool,
    /// The node's other machine, if that stays.
    survivor: Option<MachineId>,
    /// It runs from its bundle in the directory, as under `up`, which ends it once that has gone.
    runs_in_place: bool,
}

/// The machines that are in force somewhere, and that a change leaves out.
#[derive(Default)]
pub struct Departures(Vec<Departure>);

impl Departures {
    /// Compares the edited directory with its last edition, and with each earlier one that a node has in force.
    pub async fn find(deployment: &Deployment, staged: Option<&Staged>, survey: &Survey) -> Result<Self> {
        let (root, own) = (deployment.layout.root(), deployment.edition());
        let Some(last) = own else { return Ok(Self::default()) };
        let newest = staged.and_then(|staged| staged.edition.as_ref()).unwrap_or(last);
        let operator = Operator::open(root)?;
        let mut known = Vec::from_iter(
            deployment.last_saved_snapshot()?.map(|it| (it, survey.holders.contains_key(last.id()))),
        );
        let saved = Vec::from_iter(known.iter().flat_map(|(saved, _)| saved.map.machines()));
        known.extend(deployment.losers()?.into_iter().map(|loser| (loser.held, loser.was_in_force)));
        for (id, _) in newest.changes().filter(|(id, _)| *id != last.id() && survey.holders.contains_key(*id))
        {
            // A node that cannot say is left behind, and the change goes on.
            let held = operator.fetch(survey, id).await.and_then(|files| Snapshot::of(&files));
            known.extend(held.ok().map(|held| (held, true)));
        }
        let mut found = BTreeMap::new();
        for (then, _) in &known {
            let gone =
                Vec::from_iter(then.map.machines().filter_map(|it| Some((it, kind(deployment, then, it)?))));
            let Some(former) = (!gone.is_empty()).then(|| Operator::with_map(root, then.map.clone())) else {
                continue;
            };
            let former = Rc::new(former?);
            for &(machine, kind) in &gone {
                let certificate = then.certificate(machine);
                let is_revoked =
                    |revoked| certificate.as_ref().is_some_and(|own: &Identity| own.is_revoked(revoked));
                let has_partner = then.map.nodes[machine.node.index()].standby.is_some();
                let is_signed =
                    deployment.editions.all().any(|it: &Edition| is_revoked(&it.revocations.certs));
                let departure = Departure {
                    machine,
                    kind,
                    former: former.clone(),
                    report: None,
                    is_stray: kind == Kind::Unpaired && !is_signed && !saved.contains(&machine),
                    runs_in_place: deployment.inventory.placement == Placement::Loopback,
                    is_signed,
                    has_spread: known
                        .iter()
                        .any(|(it, is_held)| *is_held && is_revoked(&it.map.revoked_certs)),
                    survivor: Some(machine.partner())
                        .filter(|it| has_partner && gone.iter().all(|(other, _)| other != it)),
                };
                found.entry(former.describe(machine)).or_insert(departure);
            }
        }
        let asked = join_all(found.into_values().map(|departure| departure.ask(deployment))).await;
        Ok(Self(asked.into_iter().flatten().collect()))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Each running machine whose audit trail no other has, with an operator that reaches it.
    pub fn with_only_trails(&self) -> impl Iterator<Item = (&Operator, MachineId)> {
        let last = self.0.iter().filter(|it| it.survivor.is_none() && it.report.is_some() && !it.has_spread);
        last.map(|departure| (&*departure.former, departure.machine))
    }

    /// Whether they go on answering once the change is saved. Under `up` they are ended.
    pub fn outlast_the_save(&self) -> bool {
        self.0.iter().all(|it| !it.runs_in_place)
    }

    /// Returns once every partner has all that its machine holds, is active, and holds the vote. Otherwise
    /// it puts the roles back and fails. A removal that cannot be held back, or is forced, gives a warning instead.
    pub async fn make_safe(&self, deployment: &Deployment, force: bool) -> Result<Vec<String>> {
        let (bound, free): (Vec<_>, Vec<_>) =
            self.0.iter().partition(|it| force || it.has_spread || it.rests_on_word());
        let refusal = |(it, outcome): (&&Departure, Result<()>)| {
            let cause = outcome.err()?;
            let name = it.name();
            Some(anyhow!("{name:?} cannot leave yet: {cause:#}. To remove it whatever is lost, add --force"))
        };
        let checked = join_all(free.iter().map(|departure| departure.check(deployment, self))).await;
        free.iter().zip(checked).find_map(refusal).map_or(Ok(()), Err)?;
        let secured = join_all(free.iter().map(|departure| departure.secure())).await;
        if let Some(refusal) = free.iter().zip(secured).find_map(refusal) {
            return Err(self.call_off(refusal).await);
        }
        let attempt = async |it: &&Departure| {
            let checked = if it.survivor.is_none() { it.check(deployment, self).await } else { Ok(()) };
            let secured =
                timeout(BEST_EFFORT, it.secure()).await.context("its partner was not ready in time");
            let cause = checked.and(secured.flatten()).err().filter(|_| it.report.is_some())?;
            Some(format!("{:?} leaves although {cause:#}", it.name()))
        };
        Ok(join_all(bound.iter().map(attempt)).await.into_iter().flatten().collect())
    }

    /// Comes just before the save, since a standby cannot record the order to stop once its folder has gone.
    /// Returns whether there were any.
    pub async fn stop_those_in_place(&self) -> Result<bool> {
        let stopping =
            self.0.iter().filter(|it| it.runs_in_place && it.kind == Kind::Unpaired && it.report.is_some());
        Ok(!try_join_all(stopping.map(|it| it.former.stop(it.machine))).await.context(Begun)?.is_empty())
    }

    /// Undoes [`make_safe`](Self::make_safe), since nothing is to be saved. Returns the error to report.
    pub async fn call_off(&self, cause: anyhow::Error) -> anyhow::Error {
        let restore = async |it: &Departure| {
            let Some(survivor) = it.survivor else { return Ok(()) };
            // It lapses by itself.
            let _ = it.former.stand_alone(survivor, false).await;
            if it.role() == Some(Role::Active) { it.former.hand_over(it.machine).await } else { Ok(()) }
        };
        match join_all(self.0.iter().map(restore)).await.into_iter().find_map(Result::err) {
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
        let running = self.0.iter().filter(|it| it.report.is_some());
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
        join_all(self.0.iter().map(release)).await;
    }
}

/// How a machine of `then` is missing from the directory, if it is.
fn kind(deployment: &Deployment, then: &Snapshot, machine: MachineId) -> Option<Kind> {
    let (was, record) = (&then.map.nodes[machine.node.index()], then.inventory.machine(machine));
    let is_revoked =
        then.certificate(machine).is_some_and(|own| own.is_revoked(&deployment.map.revoked_certs));
    match deployment.map.nodes.get(machine.node.index()).filter(|node| node.name == was.name && !node.retired)
    {
        None => Some(Kind::Retired),
        Some(node) if node.url_of(machine.side).is_none() => Some(Kind::Unpaired),
        Some(_) => {
            let now = deployment.inventory.machine(machine);
            (is_revoked && (now.replacements != record.replacements || now.host != record.host))
                .then_some(Kind::Replaced)
        }
    }
}

/// A node learns that it has the only copy of a key only once the other node's new disk has connected.
async fn check_keep_their_keys(deployment: &Deployment, nodes: impl Iterator<Item = NodeId>) -> Result<()> {
    let operator = Operator::open(deployment.layout.root())?;
    let is_settled =
        |it: StatusReport| it.status.machine.role == Role::Active && (it.status.ready || !it.has_new_disk);
    let check = async |node: NodeId| {
        let machines = operator.map.machines().filter(|it| it.node == node);
        let reports = join_all(machines.map(|it| operator.machine_status(it))).await;
        ensure!(
            reports.is_empty() || reports.into_iter().flatten().any(is_settled),
            "it may have the only copy of keys that it shares with {:?}, which is not serving. Bring that node \
             back first, on its new machine if it was replaced",
            deployment.map.nodes[node.index()].name
        );
        Ok(())
    };
    try_join_all(nodes.map(check)).await.map(drop)
}

impl Departure {
    /// `None` if its successor answers in its place.
    async fn ask(self, deployment: &Deployment) -> Option<Self> {
        let Ok(shown) = self.former.certificate_of(self.machine).await else { return Some(self) };
        if self.kind == Kind::Replaced && !shown.is_revoked(&deployment.map.revoked_certs) {
            return None;
        }
        let report = self.former.machine_status(self.machine).await.ok();
        let is_last = |id: &String| deployment.edition().is_some_and(|last| last.id() == id);
        let has_heard = self.is_signed && report.iter().flat_map(|it| &it.revision.editions).any(is_last);
        Some(Self { has_spread: self.has_spread || has_heard, report, ..self })
    }

    fn name(&self) -> String {
        self.former.map.machine_name(self.machine)
    }

    fn role(&self) -> Option<Role> {
        self.report.as_ref().map(|report| report.status.machine.role)
    }

    /// An operator has signed that it is gone, or a race has decided so, and nothing shows otherwise.
    fn rests_on_word(&self) -> bool {
        (self.is_signed || self.is_stray) && self.report.is_none()
    }

    /// Changes nothing.
    async fn check(&self, deployment: &Deployment, all: &Departures) -> Result<()> {
        let (operator, name) = (&self.former, self.name());
        let Some(survivor) = self.survivor else {
            return self.check_nothing_is_only_here(deployment, all).await;
        };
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
        let is_active = |it: &StatusReport| it.status.machine.role == Role::Active;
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

    /// With no voters, neither machine can win, and the first needs no vote once it has no partner.
    fn needs_vote(&self) -> bool {
        let has_voters =
            |it: &StatusReport| it.status.voters.as_ref().is_none_or(|all| !all.in_force.is_empty());
        self.kind == Kind::Replaced || !self.is_stray && self.report.as_ref().is_none_or(has_voters)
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
        } else if !operator
            .machine_status(survivor)
            .await
            .is_ok_and(|it| it.status.machine.role == Role::Active)
        {
            return Ok(());
        }
        if self.is_stray {
            let _ = timeout(TAKEOVER, operator.win_vote(survivor)).await;
        }
        if self.needs_vote() { operator.win_vote(survivor).await } else { Ok(()) }
    }

    /// For a node's last machine. One that is silent is dead, on the operator's word.
    async fn check_nothing_is_only_here(&self, deployment: &Deployment, all: &Departures) -> Result<()> {
        let Some(report) = self.report.as_ref().filter(|it| it.status.machine.role == Role::Active) else {
            let is_checked =
                |it: &Departure| it.machine.node == self.machine.node && it.role() == Some(Role::Active);
            // One that has been told is active no more.
            ensure!(
                self.report.is_none() || self.has_spread || all.0.iter().any(is_checked),
                "no active machine of its node answers, so nothing shows which keys it alone has. Start its \
                 partner, or run `keybraid admin take-over {}`",
                self.name()
            );
            return Ok(());
        };
        let node: NodeId = self.machine.node;
        if self.kind == Kind::Retired && !self.is_signed {
            let open = deployment.open_stays().into_iter().find(|stay| stay.node == node);
            if let Some(name) =
                open.map(|stay| stay.application).filter(|name| deployment.has_lived_at(name, node))
            {
                bail!(
                    "{name:?} has yet to finish moving from it. Move it in one change, and retire the node in the next"
                );
            }
        }
        if let Some(owed) = report.status.owed_nodes.first() {
            let owed = self.former.map.machine_name(MachineId::first(*owed));
            bail!("it has the only copy of keys that {owed:?} has lost. Keep it until `one-copy` clears");
        }
        let slaves_at =
            |node| deployment.applications.iter().filter(move |app| deployment.has_lived_at(&app.name, node));
        let has_other_copies = |it: &&Departure| {
            it.survivor.is_none() && it.machine.node != node && slaves_at(it.machine.node).next().is_some()
        };
        if let Some(other) =
            all.0.iter().find(has_other_copies).filter(|_| report.status.uncollected_keys > 0)
        {
            bail!(
                "it has uncollected keys, whose other copies {:?} may have. Remove one node at a time",
                other.name()
            );
        }
        // A slave's node cannot tell which of its keys were issued, so it waits only for a node that was replaced.
        let may_share = |other: &NodeId| {
            let was_replaced =
                |it: MachineId| it.node == *other && deployment.inventory.machine(it).replacements > 0;
            let is_leaving =
                |it: &Departure| it.machine.node == *other && it.survivor.is_none() && it.report.is_some();
            (report.status.uncollected_keys > 0
                || slaves_at(node).next().is_some() && deployment.map.machines().any(was_replaced))
                && *other != node
                && !all.0.iter().any(is_leaving)
                && slaves_at(*other).next().is_some()
        };
        let others = BTreeSet::from_iter(deployment.map.machines().map(|it| it.node));
        check_keep_their_keys(deployment, others.into_iter().filter(may_share)).await?;
        // Any key that is only here was issued here, or by a node that has retired.
        let mut records = deployment.map.nodes.iter().zip(&deployment.inventory.nodes).enumerate();
        if report.status.uncollected_keys == 0
            && records
                .all(|(place, (it, record))| !it.retired || record.left_no_keys || place == node.index())
        {
            return Ok(());
        }
        // A master's node has the last copy for a slave that has left a retired one.
        let slaves = deployment.applications.iter().filter(|app| {
            !app.revoked && (deployment.has_lived_at(&app.name, node) || !app.moved_from.is_empty())
        });
        let questions = Vec::from_iter(slaves.map(|app| (&app.name, node)));
        let request = Request::post(TESTIMONY_PATH, serde_json::to_vec(&questions)?);
        let said: Vec<Testimony> = self.former.call_machine(self.machine, &request).await?.json()?;
        for ((slave, _), Testimony { sole_copies, .. }) in questions.iter().zip(said) {
            ensure!(
                sole_copies == 0,
                "it has the only copy of up to {sole_copies} keys of {slave:?}. Keep it until they are collected or expire"
            );
        }
        Ok(())
    }
}
