//! Searches the trails of running nodes, or their exports.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::builder::PossibleValuesParser;
use futures_util::future::join_all;
use keybraid_cluster::Operator;
use keybraid_config::admin_api::{AUDIT_PATH, AuditAnswer};
use keybraid_core::{KeyId, MachineId};
use keybraid_dashboard::printable;
use keybraid_etsi::Request;
use keybraid_store::audit::{Block, Entry, Event, Finding, GapCause, Verifier};
use keybraid_store::{AuditPage, AuditQuery};

use super::answer::Answer;
use super::exports::{Export, Signers, Torn};
use super::{Period, check_folder};

/// Each may send a full page.
const MACHINES_AT_ONCE: usize = 256;

#[derive(clap::Args)]
pub struct Query {
    /// The network's directory, from `up` or `bundle`
    #[arg(long, required_unless_present = "export")]
    dir: Option<PathBuf>,
    /// Search these exports, oldest first, and ask no node
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "node")]
    export: Vec<PathBuf>,
    #[command(flatten)]
    signers: Signers,
    /// Ask only this node; may be repeated [default: every node]
    #[arg(long)]
    node: Vec<String>,
    /// List changes, refused callers, starts and stops in place of keys: all, or these kinds
    #[arg(long, value_name = "KIND", value_parser = PossibleValuesParser::new(Event::KINDS), num_args = 0.., conflicts_with_all = ["id", "master", "slave"])]
    events: Option<Vec<String>>,
    /// A key's ID, as its applications know it
    #[arg(long)]
    id: Option<uuid::Uuid>,
    /// The application that called enc_keys
    #[arg(long)]
    master: Option<String>,
    /// The application that the key was for
    #[arg(long)]
    slave: Option<String>,
    #[command(flatten)]
    period: Period,
    /// Print one JSON object to a line
    #[arg(long)]
    json: bool,
}

impl Query {
    /// Returns whether every node answered, or every export was unbroken.
    pub async fn run(mut self, out: &mut impl Write) -> Result<bool> {
        let operator = self.dir.as_deref().map(Operator::open).transpose()?;
        let mut answer = Answer::new(out, self.json);
        let mut is_whole = self.search(operator.as_ref(), &mut answer).await?;
        for own in std::mem::take(&mut answer.own_ids) {
            answer.search_again();
            self.id = Some(own.0);
            is_whole &= self.search(operator.as_ref(), &mut answer).await?;
        }
        answer.finish().map(|()| is_whole)
    }

    async fn search(&self, operator: Option<&Operator>, answer: &mut Answer<impl Write>) -> Result<bool> {
        match operator {
            Some(operator) if self.export.is_empty() => self.ask_nodes(operator, answer).await,
            _ => self.read_exports(operator, answer),
        }
    }

    fn add(
        &self,
        answer: &mut Answer<impl Write>,
        machine: &str,
        names: &[String],
        page: AuditPage,
    ) -> Result<()> {
        let aliases = page.events.iter().filter(|_| self.id.is_some()).filter_map(|(_, event)| event.alias());
        answer.own_ids.extend(aliases.map(|(_, own)| own));
        answer.add(machine, names, page)
    }

    fn filters(&self, from: u64) -> AuditQuery {
        AuditQuery {
            id: self.id.map(KeyId),
            master: self.master.as_deref().map(Into::into),
            slave: self.slave.as_deref().map(Into::into),
            events: self.events.clone(),
            since_ms: self.period.since,
            until_ms: self.period.until,
            from,
        }
    }

    async fn ask_nodes(&self, operator: &Operator, answer: &mut Answer<impl Write>) -> Result<bool> {
        let named = self.node.iter().map(|name| operator.node_id(name)).collect::<Result<Vec<_>>>()?;
        let (names, mut all_answered, mut outdated) = (names_in(operator), true, None);
        let mut searched = Vec::new();
        if named.is_empty() {
            answer.copies.get_or_insert_default();
        }
        let nodes = if named.is_empty() { operator.node_ids().collect() } else { named.clone() };
        let machines = Vec::from_iter(nodes.into_iter().flat_map(|node| operator.machines_of(node)));
        let first_query = self.filters(0);
        // No call is under way while entries are printed, since a slow reader would use up its time.
        for some in machines.chunks(MACHINES_AT_ONCE) {
            for (&machine, mut first) in some.iter().zip(first_pages(operator, some, &first_query).await) {
                if machine == MachineId::first(machine.node) {
                    answer.expect_copies(operator.machines_of(machine.node).count() > 1);
                }
                let (name, mut next) = (operator.map.machine_name(machine), Some(0));
                while let Some(from) = next.take() {
                    let reply = match first.take() {
                        Some(first) => first,
                        None => page(operator, machine, &self.filters(from)).await,
                    };
                    match reply {
                        Ok(AuditAnswer { page, nodes, has_partner }) => {
                            let nodes = if named.is_empty() { nodes } else { 0 };
                            outdated = outdated.or(check_folder(operator, machine, nodes, has_partner).err());
                            next = page.next;
                            searched.extend(next.is_none().then_some(machine));
                            self.add(answer, &name, &names, page)?;
                        }
                        Err(error) => {
                            eprintln!("warning: entries may be missing: {error:#}");
                            all_answered = false;
                        }
                    }
                }
            }
        }
        for machine in searched {
            if let Err(error) = self.find_deliveries(operator, machine, answer).await {
                eprintln!("warning: entries may be missing: {error:#}");
                all_answered = false;
            }
        }
        for retired in operator.map.nodes.iter().filter(|node| node.retired && named.is_empty()) {
            eprintln!("note: {:?} is retired, so only its exports have its entries", retired.name);
        }
        outdated.iter().for_each(|cause| eprintln!("warning: entries may be missing: {cause}"));
        Ok(all_answered && outdated.is_none())
    }

    /// Those of the keys that seem lost, from any time.
    async fn find_deliveries(
        &self,
        operator: &Operator,
        machine: MachineId,
        answer: &mut Answer<impl Write>,
    ) -> Result<()> {
        for slave in answer.slaves_of_lost_keys() {
            let mut query =
                AuditQuery { id: self.id.map(KeyId), slave: Some(slave), ..AuditQuery::default() };
            loop {
                let AuditPage { entries, next, .. } = page(operator, machine, &query).await?.page;
                entries.iter().for_each(|(_, entry)| answer.weigh(entry));
                let Some(next) = next else { break };
                query.from = next;
            }
        }
        Ok(())
    }

    /// Checks every file before it prints anything from one.
    fn read_exports(&self, operator: Option<&Operator>, answer: &mut Answer<impl Write>) -> Result<bool> {
        let policy = self.signers.policy(operator)?;
        let mut exports = self.export.iter().map(|path| Export::open(path)).collect::<Result<Vec<_>>>()?;
        let (mut trails, mut is_whole) = (BTreeMap::<_, Verifier>::new(), policy.can_pass());
        let (mut signed, mut signatures, mut torn) = (Vec::new(), policy.signatures(), Torn::default());
        for export in &mut exports {
            let check_chain = |block: &Block| trails.entry(block.trail).or_default().check(block);
            let vouched =
                export.check(&policy, (&mut signatures, &mut torn), check_chain, |finding, place| {
                    let text = printable(&format!("{place}: {finding}"));
                    ensure!(!finding.is_forgery(), "{text}");
                    // The search itself reports the gaps that a trail records.
                    if matches!(finding, Finding::Missing { .. } | Finding::Forked { .. }) {
                        eprintln!("warning: {text}");
                        is_whole = false;
                    }
                    Ok(())
                })?;
            vouched.doubt.inspect(|doubt| eprintln!("warning: {doubt}"));
            signed.extend(vouched.signed);
            export.rewind()?;
        }
        torn.finish()?;
        if let Some((machine, finding)) = signatures.finish().next() {
            anyhow::bail!("{machine:?}: {finding}");
        }
        let partners: BTreeSet<_> =
            signed.iter().filter_map(|each| each.attestation.partner.as_deref()).collect();
        for partner in partners.iter().filter(|partner| signed.iter().all(|each| *each.by.name != ***partner))
        {
            eprintln!("warning: entries may be missing: there is no export from the machine {partner:?}");
        }
        answer.expect_copies(!partners.is_empty() || signed.len() > trails.len());
        // A node keeps its number and name for good, so the longest list is the latest.
        let lists = signed.iter().map(|each| each.attestation.names.clone()).chain(operator.map(names_in));
        let names = lists.max_by_key(Vec::len).unwrap_or_default();
        let is_read = |machine: &str| signed.iter().any(|each| *each.by.name == *machine);
        if names.iter().filter(|name| is_read(name)).count() > 1 {
            answer.copies.get_or_insert_default();
        }
        answer.has_every_trail = is_whole
            && !names.is_empty()
            && names.iter().map(String::as_str).chain(partners).all(is_read)
            && trails.values().filter_map(Verifier::span).all(|(span, _)| span.start == 0);

        let (filters, mut seen) = (self.filters(0), BTreeSet::new());
        for export in &exports {
            let mut previous_ms = 0;
            export.for_each(&mut Torn::default(), |block, _| {
                let (mut page, latest_ms) = (AuditPage::default(), block.latest_ms());
                let node = block.node.clone().unwrap_or_else(|| export.path.display().to_string());
                let start = trails.get(&block.trail).and_then(Verifier::span).map(|(span, _)| span.start);
                if block.first > 0 && Some(block.first) == start {
                    page.gaps.extend(filters.gap(GapCause::Beginning, latest_ms));
                }
                // Exports may overlap.
                if seen.insert(block.hash.0) {
                    filters.search(block, previous_ms, &mut page);
                }
                previous_ms = latest_ms;
                self.add(answer, &node, &names, page)
            })?;
        }
        if !answer.slaves_of_lost_keys().is_empty() {
            for export in &mut exports {
                export.rewind()?;
                export.for_each(&mut Torn::default(), |block, _| {
                    for entry in &block.entries {
                        if let Entry::Key(key) = entry {
                            answer.weigh(key);
                        }
                    }
                    Ok(())
                })?;
            }
        }
        Ok(is_whole)
    }
}

/// `None` for a machine that is to be asked again alone: it answers, so its page may have lost out on a shared line.
async fn first_pages(
    operator: &Operator,
    machines: &[MachineId],
    query: &AuditQuery,
) -> Vec<Option<Result<AuditAnswer>>> {
    let pages = join_all(machines.iter().map(|machine| page(operator, *machine, query))).await;
    let nothing = AuditQuery { from: u64::MAX, since_ms: Some(u64::MAX), ..AuditQuery::default() };
    let judge = async |(machine, first): (&MachineId, Result<_>)| {
        let is_crowded_out = first.is_err() && page(operator, *machine, &nothing).await.is_ok();
        (!is_crowded_out).then_some(first)
    };
    join_all(machines.iter().zip(pages).map(judge)).await
}

async fn page(operator: &Operator, machine: MachineId, query: &AuditQuery) -> Result<AuditAnswer> {
    let request = Request::post(AUDIT_PATH, serde_json::to_vec(query)?);
    Ok(operator.call_machine(machine, &request).await?.json()?)
}

fn names_in(operator: &Operator) -> Vec<String> {
    operator.map.nodes.iter().map(|node| node.name.clone()).collect()
}
