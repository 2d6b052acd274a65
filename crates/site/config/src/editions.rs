//! The editions that one node holds. They are kept beside `node.toml`, so an old data folder undoes none.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::value::RawValue;

use super::delta::Delta;
use super::edition::{Edition, SharedFile};
use super::folder::{Folder, Replacement};
use super::head::Head;
use super::vouched::Vouched;

pub const EDITION_FILE: &str = "edition.json";
/// A file of its own, so that installing a bundle's `edition.json` loses none of their revocations.
pub const ASIDE_FILE: &str = "aside.json";
/// Those since the edition in [`EDITION_FILE`], one to a line.
pub const DELTAS_FILE: &str = "deltas.jsonl";
pub const AWAITED_FILE: &str = "awaited.json";
/// A node has one, and one for each side of a race.
pub const MAX_EDITIONS: usize = 64;
const LINES_TO_A_THREAD: usize = 512;

#[derive(Clone, Debug, Default)]
pub struct Editions {
    /// `None` until an operator first signs the node's files.
    pub in_force: Option<Edition>,
    /// Those that raced with it, or that cannot be put in force here. Only their revocations hold.
    pub aside: Vec<Edition>,
    /// The heads of editions that none of those is or follows.
    pub awaited: Vec<Head>,
    /// As the [map](crate::NetworkMap::is_upgrading) in force says.
    pub is_upgrading: bool,
}

impl Editions {
    pub fn read(folder: &Path) -> Result<Self> {
        Self::read_from(&Folder::plain(&folder.join(EDITION_FILE)))
    }

    pub(super) fn read_from(folder: &Folder) -> Result<Self> {
        Self::read_beside(folder, &Self::default(), None)
    }

    /// An edition may take tens of megabytes, so one that is `held` is shared. The deltas are not read again if they are
    /// those of `written`, by their base and size.
    pub(super) fn read_beside(folder: &Folder, held: &Self, written: Option<&Edition>) -> Result<Self> {
        let parse = |text: &str| match held.all().map(Edition::base).find(|it| it.has_text(text.trim_end())) {
            Some(edition) => Ok(edition),
            None => Edition::parse(text),
        };
        let size =
            folder.deltas_paths().flat_map(|path| path.metadata()).map(|file| file.len() as usize).max();
        let extend = |base: Edition| {
            let known = written.filter(|it| it.base().id() == base.id() && Some(it.deltas_bytes()) == size);
            known.cloned().map_or_else(|| with_deltas(folder, base), Ok)
        };
        let in_force = read_if_there(folder, EDITION_FILE, parse)?.map(extend).transpose()?;
        let mut editions = Self { in_force, ..Self::default() };
        let aside: Option<Vec<Edition>> = read_if_there(folder, ASIDE_FILE, |text| {
            serde_json::from_str::<Vec<&RawValue>>(text)?.into_iter().map(|it| parse(it.get())).collect()
        })?;
        aside.into_iter().flatten().for_each(|edition| editions.set_aside(edition));
        let awaited: Option<Vec<Head>> =
            read_if_there(folder, AWAITED_FILE, |text| Ok(serde_json::from_str(text)?))?;
        awaited.iter().flatten().for_each(|head| editions.expect(head));
        Ok(editions)
    }

    /// The writes that would bring the folder into line, but for its deltas.
    pub(super) fn replacements(&self, folder: &Folder) -> Vec<Replacement> {
        let in_force = self.in_force.as_ref().map(|edition| (EDITION_FILE, edition.base().to_text()));
        let texts = list_text(folder, ASIDE_FILE, &self.aside).into_iter().chain(in_force);
        let texts = texts.chain(list_text(folder, AWAITED_FILE, &self.awaited));
        texts.filter_map(|(name, text)| folder.replacement(name.as_ref(), &text)).collect()
    }

    /// The one in force comes first.
    pub fn all(&self) -> impl Iterator<Item = &Edition> {
        self.in_force.iter().chain(&self.aside)
    }

    pub fn network(&self) -> Option<u32> {
        self.in_force.as_ref()?.network()
    }

    pub fn ids(&self) -> Vec<String> {
        self.all().map(|edition| edition.id().into()).collect()
    }

    /// Whether this is the ID of one of them, or of an edition that one follows.
    pub fn has_heard_of(&self, id: &str) -> bool {
        self.all().any(|held| held.has_passed(id))
    }

    pub fn is_news(&self, edition: &Edition) -> bool {
        !self.all().any(|held| held.supersedes(edition))
    }

    pub fn set_aside(&mut self, edition: Edition) {
        if self.is_news(&edition) {
            self.aside.retain(|held| !edition.supersedes(held));
            self.awaited.retain(|head| !edition.covers(head));
            self.aside.push(edition);
            self.share_places();
        }
    }

    /// Only so many are passed on, and one operator can sign any number that only revoke. So signers take turns.
    fn share_places(&mut self) {
        let mut counts = HashMap::<String, usize>::new();
        let turn = |edition: Edition| {
            let count = counts.entry(edition.signer().key_id.clone()).or_default();
            *count += usize::from(edition.only_revokes_applications());
            (if edition.only_revokes_applications() { *count - 1 } else { 0 }, edition)
        };
        let mut turns = Vec::from_iter(self.aside.drain(..).map(turn));
        turns.sort_by_key(|(turn, _)| *turn);
        self.aside.extend(turns.into_iter().map(|(_, edition)| edition));
    }

    pub(super) fn put_in_force(&mut self, edition: Edition) {
        self.aside.retain(|held| !edition.supersedes(held));
        self.awaited.retain(|head| !edition.covers(head));
        self.in_force = Some(edition);
    }

    /// Sets aside and awaits what `other` has.
    pub(super) fn add(&mut self, other: &Self) {
        other.all().for_each(|edition| self.set_aside(edition.clone()));
        other.awaited.iter().for_each(|head| self.expect(head));
    }

    pub(super) fn is_unheard(&self, head: &Head) -> bool {
        !self.all().any(|held| held.covers(head)) && self.awaited.iter().all(|known| known.id != head.id)
    }

    pub(super) fn expect(&mut self, head: &Head) {
        if self.is_unheard(head) {
            self.awaited.push(head.clone());
            self.awaited.sort_by_key(|head| std::cmp::Reverse(head.number));
            self.awaited.truncate(MAX_EDITIONS);
        }
    }

    /// One that goes ahead of a removal has no files to wait for.
    fn without_their_files(&self) -> impl Iterator<Item = &Edition> {
        self.later().filter(|later| !later.digest(SharedFile::Map).is_empty())
    }

    /// Whether it knows of an edition that has yet to come, or whose files have.
    pub fn awaits_any(&self) -> bool {
        !self.awaited.is_empty() || self.without_their_files().next().is_some()
    }

    /// Whether that is so of this head's.
    pub fn awaits(&self, head: &Head) -> bool {
        self.awaited.iter().any(|known| known.id == head.id)
            || !self.in_force.iter().any(|own| own.covers(head))
                && self.without_their_files().any(|later| later.covers(head))
    }

    /// Those set aside that come after the one in force, unless their signer has been revoked meanwhile.
    pub fn later(&self) -> impl Iterator<Item = &Edition> {
        self.aside.iter().filter(|aside| {
            self.in_force.as_ref().is_none_or(|old| aside.supersedes(old))
                && !self.all().any(|held| aside.has_signer_in(&held.revocations))
        })
    }

    /// Those that raced with the one in force, or with each other to follow it.
    pub fn rivals(&self) -> impl Iterator<Item = &Edition> {
        let next = self.later().next().map(Edition::id);
        self.aside.iter().filter(move |aside| Some(aside.id()) != next)
    }
}

/// Deltas that follow another edition are left over, and a line with no end or with a hole was never acknowledged.
fn with_deltas(folder: &Folder, base: Edition) -> Result<Edition> {
    folder.deltas_paths().filter(|path| path.exists()).try_fold(base.clone(), |best, path| {
        let read = || {
            let bytes = std::fs::read(&path)?;
            let lines = bytes
                .split_inclusive(|byte| *byte == b'\n')
                .take_while(|line| line.ends_with(b"\n") && !line.contains(&0));
            let deltas = parse_deltas(&Vec::from_iter(lines))?;
            let is_later = deltas.len() > best.deltas().count() && deltas[0].after() == base.id();
            if is_later { base.extended(&deltas) } else { Ok(best) }
        };
        read().with_context(|| {
            format!("{} is damaged; delete it, and the nodes will give its changes back", path.display())
        })
    })
}

/// A long log is most of the work of a command, so threads share it.
fn parse_deltas(lines: &[&[u8]]) -> serde_json::Result<Vec<Delta>> {
    let parse = |part: &[&[u8]]| Vec::from_iter(part.iter().map(|line| serde_json::from_slice(line)));
    std::thread::scope(|scope| {
        let parts =
            Vec::from_iter(lines.chunks(LINES_TO_A_THREAD).map(|part| scope.spawn(move || parse(part))));
        parts.into_iter().flat_map(|part| part.join().expect("parsing does not panic")).collect()
    })
}

/// An empty list needs no file.
fn list_text<'a>(folder: &Folder, name: &'a str, list: &[impl Serialize]) -> Option<(&'a str, String)> {
    let is_needed = !list.is_empty() || folder.text(name.as_ref()).is_ok();
    is_needed.then(|| (name, serde_json::to_string(list).expect("plain data") + "\n"))
}

fn read_if_there<T>(folder: &Folder, name: &str, parse: impl Fn(&str) -> Result<T>) -> Result<Option<T>> {
    let read = || match folder.text(name.as_ref()) {
        Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(None),
        text => parse(&text?).map(Some),
    };
    read().with_context(|| folder.join(name).display().to_string())
}
