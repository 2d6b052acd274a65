//! Takes from one machine, piece by piece, first the editions that this one lacks and then their files.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use anyhow::Result;

use super::Word;
use crate::delta::Delta;
use crate::edition::{Edition, SharedFile};
use crate::editions::Editions;
use crate::head::Head;
use crate::parts::{Part, Text};
use crate::piece::{PIECE_BYTES, Piece, PieceText, WHOLE_BYTES};
use crate::update::Update;

type Parts = Vec<Part>;

/// Those that have come, from whichever machine and on whichever connection. An operator has signed each one's digest.
#[derive(Default)]
pub struct Pieces {
    texts: HashMap<String, Part>,
    /// How often each has been asked for, so that two transfers fetch different ones.
    asked: HashMap<String, u32>,
}

impl Pieces {
    /// Their texts, or else the one to ask for next.
    pub fn collect(&mut self, pieces: &[Piece]) -> Result<Parts, Piece> {
        self.collect_from(None, pieces)
    }

    fn collect_from(&mut self, begun: Option<&str>, pieces: &[Piece]) -> Result<Parts, Piece> {
        let lacking = pieces.iter().filter(|piece| !self.texts.contains_key(&piece.sha256));
        match lacking.min_by_key(|piece| (begun != Some(&piece.sha256), self.asked.get(&piece.sha256))) {
            None => Ok(pieces.iter().map(|piece| self.texts[&piece.sha256].clone()).collect()),
            Some(next) => {
                *self.asked.entry(next.sha256.clone()).or_default() += 1;
                Err(next.clone())
            }
        }
    }

    /// False, and nothing is kept, unless it is one of those `wanted`.
    pub fn add<'a>(&mut self, piece: PieceText, mut wanted: impl Iterator<Item = &'a Piece>) -> bool {
        let is_wanted = wanted.any(|wanted| piece.is(wanted));
        self.texts.extend(is_wanted.then_some((piece.sha256, Part::Held(piece.text))));
        is_wanted
    }

    /// Those of large files that are still in memory. An edition's own stay there, since what it revokes waits for no disk.
    pub fn to_spool(&self, held: &Editions) -> Vec<(String, Arc<str>)> {
        let is_editions =
            |name: &str| held.awaited.iter().flat_map(|head| &head.pieces).any(|it| it.sha256 == name);
        let large = self.texts.iter().filter_map(|(name, part)| match part {
            Part::Held(text) if text.len() > PIECE_BYTES / 2 && !is_editions(name) => {
                Some((name.clone(), text.clone()))
            }
            _ => None,
        });
        large.collect()
    }

    pub fn spooled(&mut self, name: String, part: Part) {
        self.texts.entry(name).and_modify(|held| *held = part);
    }

    /// Drops all but those of editions that are still awaited.
    pub fn review(&mut self, held: &Editions) {
        let of_files = held.later().flat_map(|later| SharedFile::ALL.map(|file| later.pieces(file)).concat());
        let named = held.awaited.iter().flat_map(|head| head.pieces.clone()).chain(of_files);
        let named: HashSet<String> = named.map(|piece| piece.sha256).collect();
        self.texts.retain(|sha256, _| named.contains(sha256));
        self.asked.retain(|sha256, _| named.contains(sha256));
    }
}

pub enum Step {
    /// Pass it to [`Transfer::got`], from this machine's own files or else from the other's.
    Ask(Piece),
    /// If the machine then lacks files, tell [`Transfer::lacks`].
    Offer(Offer),
    End,
}

/// An [`Update`] that has yet to be put together, which is slow.
#[derive(Default)]
pub struct Offer {
    pub editions: Vec<Coming>,
    pub files: Vec<(SharedFile, Parts)>,
}

impl Offer {
    pub fn into_update(self, held: &Editions) -> Result<Update> {
        let mut editions = self.editions.into_iter().map(Coming::join).collect::<Result<Vec<_>>>()?;
        editions.retain(|edition| held.is_news(edition));
        Ok(Update::shared(editions, []).with_parts(self.files)?)
    }
}

/// An edition on its way.
pub struct Coming {
    base: Base,
    /// The name of what nothing proves until it has come: its deltas, or else all of it.
    unproven: Option<String>,
    /// That, once it has.
    text: Option<Arc<str>>,
}

enum Base {
    /// One with the same base is here already.
    Held(Edition),
    InPieces(Head, Option<Parts>),
    /// It has no head, or none that is believed.
    Unproven,
}

impl Coming {
    fn of(id: &str, held: &Editions, theirs: &Word, believes: impl Fn(&Head) -> bool) -> Self {
        let base_id = theirs.head(id).and_then(|head| head.delta.as_ref()).map_or(id, |delta| &delta.base);
        let own = held.all().find(|own| own.base().id() == base_id);
        let deltas = (base_id != id).then(|| format!("{id} {}", own.map_or(base_id, Edition::id)));
        let (base, unproven) = match (own, theirs.head(base_id)) {
            (Some(own), _) => (Base::Held(if deltas.is_some() { own.clone() } else { own.base() }), deltas),
            (None, Some(head)) if believes(head) => (Base::InPieces(head.clone(), None), deltas),
            _ => (Base::Unproven, Some(id.into())),
        };
        Self { base, unproven, text: None }
    }

    fn join(self) -> Result<Edition> {
        let text = self.text.as_deref().unwrap_or_default();
        let base = match self.base {
            Base::Held(own) => own,
            Base::InPieces(head, parts) => {
                Edition::parse_under(Some(head), &Text::join(parts.unwrap_or_default())?.load()?)?
            }
            Base::Unproven => {
                let whole = Edition::parse(text)?;
                return whole.base().extended_by_others(&Vec::from_iter(whole.deltas().cloned()));
            }
        };
        base.extended_by_others(&text.lines().map(Delta::parse).collect::<Result<Vec<_>>>()?)
    }
}

enum Stage {
    /// All that is unproven shares `room` bytes.
    Editions {
        coming: Vec<Coming>,
        room: usize,
        offer: Offer,
    },
    Files(Vec<(SharedFile, Vec<Piece>)>),
    /// Until it is told what the machine lacks.
    Offered,
    Ended,
}

pub struct Transfer {
    stage: Stage,
    /// The ID of the edition whose files the other machine has.
    their_files: String,
    asked: HashSet<String>,
    /// The piece to ask for first, since the other machine has sent a part of it.
    pub begun: Option<String>,
}

impl Transfer {
    pub fn new(held: &Editions, theirs: &Word, believes: impl Fn(&Head) -> bool) -> Self {
        // An edition that ours follows matters only if the other machine keeps it in full knowledge of ours.
        let has_ours = !theirs.is_behind && held.in_force.iter().any(|own| theirs.holds(own.id()));
        let is_wanted =
            |id: &&str| held.all().all(|own| own.id() != *id) && (has_ours || !held.has_heard_of(id));
        let wanted = theirs.holds.iter().rev().map(|id| id.as_str()).filter(is_wanted);
        let coming = wanted.map(|id| Coming::of(id, held, theirs, &believes)).collect();
        let stage = Stage::Editions { coming, room: WHOLE_BYTES, offer: Offer::default() };
        Self {
            stage,
            their_files: theirs.holds.first().map(ToString::to_string).unwrap_or_default(),
            asked: HashSet::new(),
            begun: None,
        }
    }

    pub fn next(&mut self, pieces: &mut Pieces) -> Step {
        loop {
            match self.advance(pieces) {
                // It came, and has been dropped since a later edition did.
                Step::Ask(piece) if !self.asked.insert(piece.sha256.clone()) => {
                    self.got(pieces, &piece, None)
                }
                step => return step,
            }
        }
    }

    fn advance(&mut self, pieces: &mut Pieces) -> Step {
        let begun = self.begun.as_deref();
        let (offer, next) = match &mut self.stage {
            Stage::Editions { coming, room, offer } => {
                while let Some(next) = coming.last_mut() {
                    if let Base::InPieces(head, parts @ None) = &mut next.base {
                        match pieces.collect_from(begun, &head.pieces) {
                            Ok(all) => *parts = Some(all),
                            Err(piece) => return Step::Ask(piece),
                        }
                    }
                    if let Some(name) = next.unproven.clone().filter(|_| next.text.is_none()) {
                        return Step::Ask(Piece { sha256: name, bytes: *room });
                    }
                    offer.editions.extend(coming.pop());
                }
                (std::mem::take(offer), Stage::Offered)
            }
            Stage::Files(files) => {
                match files.iter().map(|(file, all)| Ok((*file, pieces.collect_from(begun, all)?))).collect()
                {
                    Ok(files) => (Offer { files, ..Offer::default() }, Stage::Ended),
                    Err(piece) => return Step::Ask(piece),
                }
            }
            Stage::Offered | Stage::Ended => return Step::End,
        };
        self.stage = next;
        Step::Offer(offer)
    }

    /// The other machine may no longer have what was `asked` for. That edition is then still awaited.
    pub fn got(&mut self, pieces: &mut Pieces, asked: &Piece, piece: Option<PieceText>) {
        match &mut self.stage {
            Stage::Editions { coming, room, .. }
                if coming.last().is_some_and(|next| next.unproven.as_ref() == Some(&asked.sha256)) =>
            {
                let next = coming.last_mut().expect("checked above");
                next.text = piece.map(|piece| piece.text).filter(|text| text.len() <= *room);
                match &next.text {
                    Some(text) => *room -= text.len(),
                    None => drop(coming.pop()),
                }
            }
            _ if piece.clone().is_some_and(|piece| pieces.add(piece, [asked].into_iter())) => {}
            Stage::Editions { coming, .. } => drop(coming.pop()),
            _ => self.stage = Stage::Ended,
        }
    }

    /// `has` says whether this machine has the file with that digest.
    pub fn lacks(&mut self, held: &Editions, has: impl Fn(SharedFile, &str) -> bool) {
        // After a race, the side to take is the one whose files are on offer.
        let on_offer = held.later().find(|later| later.id() == self.their_files);
        let edition = on_offer.or(held.later().max_by_key(|later| later.number())).or(held.in_force.as_ref());
        if let (Stage::Offered, Some(edition)) = (&self.stage, edition) {
            let lacking = SharedFile::ALL.into_iter().filter(|file| !has(*file, edition.digest(*file)));
            self.stage = Stage::Files(lacking.map(|file| (file, edition.pieces(file))).collect());
        }
    }
}
