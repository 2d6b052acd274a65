//! What a machine gives its node as another's recovery node, or as a home that has one.

use std::collections::BTreeSet;
use std::ops::Range;

use super::Node;
use crate::hybrid::Mixer;
use crate::journal::Record;
use crate::masks::MaskName;
use crate::names::Incarnation;
use crate::view::register::Memos;
use crate::wire::{RunId, TokenDigests};
use crate::{AlarmKind, AlarmSubject, NodeId, Now, Recovery};

impl Node {
    pub(crate) fn run(&self) -> RunId {
        self.run
    }

    /// An earlier run may have delivered keys with these serials, from a later disk than this one.
    pub(crate) fn on_delivered_unseen(&mut self, serials: Range<u64>) {
        self.stocks.common.ledger.accounts.on_delivered_unseen(&mut self.env, serials);
    }

    pub(super) fn review_recoveries(&mut self) {
        let (refuges, me) = (&self.env.config.moves.refuges, self.env.me());
        let lost = refuges.recoveries().filter(|it| refuges.nodes_for(it.node).any(|heir| heir == me));
        let lost = Vec::from_iter(lost.map(|it| AlarmSubject::Node(it.node)));
        let raised = self.env.alarms.iter().filter(|it| it.kind == AlarmKind::Recovered).map(|it| it.about);
        for about in Vec::from_iter(raised.chain(lost.clone())) {
            self.env.set_alarm(AlarmKind::Recovered, about, lost.contains(&about));
        }
    }

    /// Returns the name of the last, if that is stored by now.
    pub(crate) fn keep_masks(
        &mut self,
        home: NodeId,
        view: Incarnation,
        masks: Vec<(MaskName, Mixer)>,
    ) -> Option<MaskName> {
        self.stocks.common.estates.keep_masks(&mut self.env, home, view, masks)
    }

    /// As a home: its recovery node has stored this mask.
    pub(crate) fn on_mask_stored(&mut self, heir: NodeId, name: MaskName) {
        let common = &mut self.stocks.common;
        if common.ledger.renewal.at_heirs.insert(heir, name) != Some(name) {
            common.estates.store_ties(&mut self.env, heir, Some(name));
            common.ledger.renewal.tell_heirs(&mut self.env);
            self.progress = true;
        }
    }

    pub(crate) fn has_mask_at(&self, heir: NodeId) -> bool {
        self.stocks.common.ledger.renewal.has_mask_at(&self.env, heir)
    }

    /// After the loss of its disk and its recorder's, only keepers have some.
    pub(crate) fn has_every_deed(&self) -> bool {
        !self.lacks_deeds()
            && (self.stocks.common.ledger.reclaiming.has_all(&self.env)
                || !matches!(self.env.tenure.memos(), Memos::Needed | Memos::EndedWithKeepersNeeded))
    }

    /// Returns `None` if the record is damaged.
    pub(super) fn load_ties(&mut self, node: NodeId, value: &[u8]) -> Option<()> {
        let common = &mut self.stocks.common;
        let own_mask = common.estates.load_ties(node, value)?;
        common.ledger.renewal.at_heirs.extend(own_mask.map(|name| (node, name)));
        Some(())
    }

    pub(crate) fn mask_of(&self, home: NodeId, name: MaskName) -> Option<Mixer> {
        self.stocks.common.estates.mask(home, name).cloned()
    }

    /// As a home: the masks that its wraps wait for, each with the recovery node that was sent it.
    pub(crate) fn lacking_masks(&self) -> BTreeSet<(NodeId, MaskName)> {
        self.stocks.common.ledger.lacking_masks(&self.env)
    }

    pub(crate) fn on_mask_back(&mut self, now: Now, name: (NodeId, MaskName), mask: Mixer) {
        self.set_time(now);
        self.stocks.common.ledger.on_mask_back(&mut self.env, name, mask);
        self.progress = true;
    }

    pub(crate) fn has_masks_of(&self, home: NodeId) -> bool {
        self.stocks.common.estates.has_masks_of(home)
    }

    pub(crate) fn homes_with_masks_here(&self) -> Vec<NodeId> {
        self.stocks.common.estates.homes_with_masks()
    }

    /// As a home: whether this former recovery node may erase them. It first stores that the node has none.
    pub(crate) fn release_masks_at(&mut self, heir: NodeId) -> bool {
        if !self.is_ready() || self.stocks.common.ledger.may_have_wrap_for(&self.env, heir) {
            self.stocks.common.ledger.renewal.forgotten.remove(&heir);
            return false;
        }
        let common = &mut self.stocks.common;
        if common.ledger.renewal.at_heirs.remove(&heir).is_some() {
            common.ledger.renewal.forgotten.remove(&heir);
            common.estates.store_ties(&mut self.env, heir, None);
            self.env.journal.untell(Record::Estate(heir));
        }
        let (journal, forgotten) = (&mut self.env.journal, &mut common.ledger.renewal.forgotten);
        let commit = forgotten.entry(heir).or_insert_with(|| journal.once_durable(()));
        journal.is_done(commit)
    }

    /// On the home's word in that view, unless it has retired.
    pub(crate) fn erase_masks_of(&mut self, home: NodeId, view: Option<Incarnation>) {
        self.stocks.common.estates.erase_masks(&mut self.env, home, view);
    }

    pub(crate) fn inherit_fact(&mut self, now: Now, lost: NodeId, name: &[u8], value: &[u8]) {
        self.set_time(now);
        self.stocks.common.estates.inherit(&mut self.env, lost, name, value);
    }

    /// Whether it has been given every fact.
    pub(crate) fn has_inherited(&self, recovery: &Recovery) -> bool {
        self.stocks.common.estates.is_whole(recovery)
    }

    /// The facts that it has yet to be given have no token but these.
    pub(crate) fn on_surveyed(&mut self, recovery: &Recovery, digests: TokenDigests) {
        self.stocks.common.estates.on_surveyed(recovery, digests);
        self.service.news.of_this_node = true;
        self.progress = true;
    }

    pub(crate) fn on_inherited(&mut self, recovery: &Recovery) {
        let common = &mut self.stocks.common;
        let own_mask = common.ledger.renewal.at_heirs.get(&recovery.node).copied();
        common.estates.on_whole(recovery);
        common.estates.store_ties(&mut self.env, recovery.node, own_mask);
        common.stays.note_whole_estates(&mut self.env, &common.estates);
        self.progress = true;
    }
}
