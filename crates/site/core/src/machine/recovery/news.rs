//! Spreads each [`Recovery`], which every machine stores on its own disk.
//!
//! A machine believes the lost node itself, or a quorum of a list of its witnesses that the operator has signed.
//! A witness that has voted for the recovery needs only another's word that it was chosen.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::send;
use crate::encoding::encode_secret;
use crate::journal::{self, Record};
use crate::machine::api::Line;
use crate::machine::election::notes::Notes;
use crate::machine::identity::peer_table::PeerTable;
use crate::machine::port::Port;
use crate::machine::replication::disk::Disk;
use crate::quorum::is_quorum;
use crate::wire::{MachineMessage, RecoveryMessage};
use crate::{
    Config, DamagedRecord, MILLISECOND, MachineId, Micros, Moves, NodeId, RecordKey, Recovery, Refuge,
    SECOND, Secret,
};

/// News is repeated after the first, and then ever less often, up to the second.
const RETELL: [Micros; 2] = [200 * MILLISECOND, 5 * SECOND];

#[derive(Default)]
pub(in crate::machine) struct News {
    /// The latest of each node.
    believed: BTreeMap<NodeId, Recovery>,
    /// By the lost node, and the one that says so.
    rumours: BTreeMap<(NodeId, NodeId), Recovery>,
    /// As the operator has signed them.
    signed: Arc<Moves>,
    has_new_moves: bool,
    /// When to tell others next, and how long it has waited for that.
    next_telling: (Micros, Micros),
}

impl News {
    pub fn load(stored: &mut Vec<(RecordKey, Secret)>, config: &mut Config) -> Result<Self, DamagedRecord> {
        let mut news = Self::default();
        for (key, value) in
            stored.extract_if(.., |(key, _)| matches!(journal::decode(key), Some(Record::Recovery(_))))
        {
            let recovery: Recovery = journal::decode(value.expose()).ok_or(DamagedRecord(key))?;
            news.believed.insert(recovery.node, recovery);
        }
        news.amend(config);
        Ok(news)
    }

    /// Adds the recoveries' moves to a configuration that the operator has signed.
    pub fn amend(&mut self, config: &mut Config) {
        self.signed = config.moves.clone();
        config.moves = self.moves();
    }

    /// All moves, if there are more since this was last asked.
    pub fn take_moves(&mut self) -> Option<Arc<Moves>> {
        std::mem::take(&mut self.has_new_moves).then(|| self.moves())
    }

    fn moves(&self) -> Arc<Moves> {
        let mut moves = self.signed.clone();
        self.believed.values().for_each(|recovery| Arc::make_mut(&mut moves).recover(recovery));
        moves
    }

    pub fn of(&self, node: NodeId) -> Option<&Recovery> {
        self.believed.get(&node)
    }

    pub fn all(&self) -> impl Iterator<Item = &Recovery> {
        self.believed.values()
    }

    pub fn believe(&mut self, disk: &mut Disk, recovery: &Recovery) {
        if Some(recovery) > self.of(recovery.node) {
            disk.write_own(Record::Recovery(recovery.node).key(), Some(encode_secret(recovery)));
            self.believed.insert(recovery.node, recovery.clone());
            self.rumours.retain(|(lost, _), _| *lost != recovery.node);
            (self.has_new_moves, self.next_telling) = (true, (0, 0));
        }
    }

    pub fn on_word(
        &mut self,
        port: &mut Port,
        disk: &mut Disk,
        notes: &Notes,
        from: NodeId,
        recovery: Recovery,
    ) {
        let (lost, refuges) = (recovery.node, &port.config.moves.refuges);
        // A stamp is the time at which it was signed, so the operator's next one outranks whatever passes this.
        // The clock stands for the stamps of stays that have ended. News that comes too early is repeated.
        let is_early = recovery.up_to > refuges.last_stamp(lost).unwrap_or(0).max(port.now.unix_ms);
        if Some(&recovery) <= self.of(lost) || !recovery.is_plausible() || is_early {
            return;
        }
        let has_voted = notes.latest(lost).is_some_and(|view| view.recovery.as_deref() == Some(&recovery));
        if from == lost || has_voted && recovery.witnesses.iter().any(|it| it.node == from) {
            self.believe(disk, &recovery);
        } else if refuges.nodes_for(lost).next().is_some() {
            self.rumours.insert((lost, from), recovery.clone());
            match self.is_attested(&port.config, &recovery) {
                true => self.believe(disk, &recovery),
                false => self.ask_witnesses(port, &recovery),
            }
        }
    }

    /// One witness's word is never enough, although a network's first lists have only one.
    fn is_attested(&self, config: &Config, recovery: &Recovery) -> bool {
        let lost = recovery.node;
        let rumours = self.rumours.range((lost, NodeId(0))..).take_while(|((of, _), _)| *of == lost);
        let tellers =
            BTreeSet::from_iter(rumours.filter(|(_, said)| *said == recovery).map(|((_, by), _)| *by));
        // A node drops retired witnesses from its list.
        let attests = |list: &Vec<NodeId>| {
            let list =
                Vec::from_iter(list.iter().copied().filter(|it| !config.topology.retired.contains(it)));
            list.iter().filter(|it| tellers.contains(it)).count() >= 2
                && is_quorum(&list, |it| tellers.contains(&it))
        };
        config.topology.witness_lists.get(&lost).into_iter().flatten().any(attests)
    }

    /// Each answer comes back here, so those that have said as much are not asked again.
    fn ask_witnesses(&self, port: &mut Port, recovery: &Recovery) {
        let lost = recovery.node;
        let listed = port.config.topology.witness_lists.get(&lost).into_iter().flatten().flatten();
        let mut asked = BTreeSet::from_iter(listed.copied().map(MachineId::first));
        asked.extend(&recovery.witnesses);
        asked.retain(|it| it.node != port.config.id && self.rumours.get(&(lost, it.node)) < Some(recovery));
        asked.into_iter().for_each(|it| send(port, it, None, RecoveryMessage::IsRecovered(lost)));
    }

    pub fn on_connected(&self, port: &mut Port, line: Line) {
        in_force(port).into_iter().for_each(|message| port.answer(line, message));
    }

    pub fn poll(&mut self, port: &mut Port, peer_table: &PeerTable) {
        let (at, pause) = self.next_telling;
        if self.has_new_moves {
            port.wake = port.time();
        } else if port.config.moves.refuges.recoveries().next().is_some() && port.reached(at) {
            in_force(port).into_iter().for_each(|message| peer_table.tell_connected(port, message));
            let pause = (2 * pause).clamp(RETELL[0], RETELL[1]);
            self.next_telling = (port.time() + pause, pause);
        }
    }
}

impl crate::Machine {
    /// Whether any machine has told of a recovery that covers this refuge, even if its witnesses have yet to confirm that.
    pub fn may_have_recovered(&self, refuge: Refuge) -> bool {
        let news = &self.parts.recoveries.news;
        news.all().chain(news.rumours.values()).any(|recovery| recovery.covers(refuge))
    }
}

fn in_force(port: &Port) -> Vec<MachineMessage> {
    let recoveries = port.config.moves.refuges.recoveries().cloned();
    recoveries.map(|it| MachineMessage::Recovery(RecoveryMessage::Recovered(it).into())).collect()
}
