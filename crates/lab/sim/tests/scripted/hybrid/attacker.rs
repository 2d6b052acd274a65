//! Puts keys together from a run's traffic, as well as it can with the secrets that it has.

use std::collections::{BTreeMap, BTreeSet};

use keybraid_core::hybrid::Mixer;
use keybraid_core::masks::{Masks, epoch_of};
use keybraid_core::wire::*;
use keybraid_core::{KeyId, NodeId, Secret, Served};

use crate::erasure::pad;
use crate::net::*;

/// It has every frame, and is told how each key is cut.
pub struct Attacker<'a> {
    /// It has every mixer but those that pass between two of these nodes, and every disk but theirs.
    pub trusted: &'a [NodeId],
    pub has_pad: bool,
    pub own_mask: Option<Masks>,
}

impl Attacker<'_> {
    /// The share of its guesses at bytes that are right. It guesses a key anew for each of its `journeys`.
    pub fn share_recovered(&self, net: &Net, keys: &Served, journeys: usize) -> f64 {
        let (guesses, mut outcomes) = (self.guesses(net), Vec::new());
        for (id, key) in &keys.keys {
            let guesses = &guesses[&id.untagged()];
            assert!(guesses.len() >= journeys && guesses.values().all(|guess| guess.len() == key.len()));
            for guess in guesses.values() {
                outcomes.extend(guess.expose().iter().zip(key.expose()).map(|(a, b)| a == b));
            }
        }
        outcomes.iter().filter(|is_right| **is_right).count() as f64 / outcomes.len() as f64
    }

    /// No packet or disk of its own has a key, or a mixer that it is taken to lack.
    pub fn assert_sees_no_secret(&self, net: &Net, keys: &Served) {
        let (heard, unheard): (Vec<_>, Vec<_>) = net.sent.iter().partition(|sent| self.hears(sent));
        let runs = BTreeSet::from_iter(heard.iter().flat_map(|sent| sent.bytes.windows(8)));
        let mixers = Vec::from_iter(unheard.iter().flat_map(|sent| mixers(sent)).map(|mixer| &mixer.0[..]));
        assert_eq!(mixers.is_empty(), self.trusted.len() == 1);
        let nodes = BTreeSet::from_iter(net.sent.iter().map(|sent| sent.from));
        for secret in keys.keys.iter().map(|(_, key)| key.expose()).chain(mixers) {
            assert!(!secret.windows(8).any(|run| runs.contains(run)));
            assert!(nodes.iter().all(|it| self.trusted.contains(it) || !net.disk_holds(*it, secret)));
        }
    }

    fn hears(&self, sent: &Sent) -> bool {
        !self.trusted.contains(&sent.from) || !self.trusted.contains(&sent.to)
    }

    /// By key, and then by the spans that it was cut from.
    fn guesses(&self, net: &Net) -> BTreeMap<KeyId, BTreeMap<Vec<Span>, Secret>> {
        let (blocks, mut guesses) = (self.blocks(net), BTreeMap::<_, BTreeMap<_, _>>::new());
        for (sent, binding) in net.sent.iter().flat_map(|sent| bindings(sent).map(move |it| (sent, it))) {
            let streams = binding.mixing.streams().filter(|_| self.hears(sent));
            for KeySpans { id, spans, .. } in &binding.keys {
                let part = |it: &Span| &blocks[&it.block].expose()[it.offset as usize..][..it.len as usize];
                let mut guess = Secret::concat(&Vec::from_iter(spans.iter().map(part)));
                streams.iter().for_each(|streams| streams.mix(*id, guess.expose_mut()));
                guesses.entry(*id).or_default().insert(spans.clone(), guess);
            }
        }
        self.unwrap_all(net, &mut guesses);
        guesses
    }

    /// Adds the keys within one node.
    fn unwrap_all(&self, net: &Net, guesses: &mut BTreeMap<KeyId, BTreeMap<Vec<Span>, Secret>>) {
        let deeds = net.sent.iter().flat_map(|sent| sent.packet.deeds());
        for (id, wrap) in deeds.filter_map(|((_, id), deed)| Some((id, deed.facts.wrap?))) {
            let mut text = Secret::copy_of(&wrap.text);
            let nearest = self.own_mask.iter().map(|masks| masks.at(wrap.mask.map_or(0, epoch_of)).1);
            nearest.for_each(|mask| mask.key_streams().mix(id, text.expose_mut()));
            // The tag key comes first.
            let mut text = Secret::copy_of(&text.expose()[16..]);
            wrap.pads.iter().for_each(|(_, pad)| text.xor(guesses[pad].values().next().unwrap().expose()));
            let key = Secret::copy_of(&text.expose()[..text.len() - Wrap::CHECK_BYTES]);
            guesses.entry(id).or_default().insert(Vec::new(), key);
        }
    }

    fn blocks(&self, net: &Net) -> BTreeMap<BlockId, Secret> {
        let lanes = BTreeMap::from_iter(net.frames_since(0).into_iter().map(|(_, it)| (it.ticket, it)));
        let mut blocks = BTreeMap::<BlockId, Secret>::new();
        for (ticket, frame) in lanes {
            let mut lane = Secret::copy_of(&frame.ciphertext);
            if self.has_pad {
                lane.xor(&Vec::from_iter(frame.pad.iter().flat_map(|span| pad(net, *span))));
            }
            let block = blocks.entry(ticket.block).or_default();
            match frame.manifest.stock.grade.shielded && !block.is_empty() {
                true => block.xor(lane.expose()),
                false => *block = Secret::concat(&[block.expose(), lane.expose()]),
            }
        }
        let waybills = net.sent.iter().filter(|sent| self.hears(sent)).filter_map(waybill);
        for (name, waybill) in BTreeMap::from_iter(waybills.map(|it| (it.block(), it))) {
            if let Some(block) = blocks.get_mut(&name) {
                waybill.mix(name, &mut block.expose_mut()[waybill.manifest.check_value_bytes()..]);
            }
        }
        blocks
    }
}

fn waybill(sent: &Sent) -> Option<&Waybill> {
    if let Packet::Hybrid(HybridMessage::Waybill(waybill)) = &sent.packet { Some(waybill) } else { None }
}

fn bindings(sent: &Sent) -> impl Iterator<Item = &Binding> {
    sent.packet.messages().iter().filter_map(|message| match message {
        Message::Binding(BindingMessage::Bind(binding))
        | Message::Restoring(RestoringMessage::Restore(binding, ..)) => Some(binding),
        _ => None,
    })
}

fn mixers(sent: &Sent) -> impl Iterator<Item = &Mixer> {
    let of_binds =
        bindings(sent).filter_map(|it| if let Mixing::With(mixer) = &it.mixing { Some(mixer) } else { None });
    of_binds.chain(waybill(sent).map(|it| &it.mixer))
}
