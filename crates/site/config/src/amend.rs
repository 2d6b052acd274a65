//! Puts deltas in force, at a cost that does not grow with the directory.

use std::sync::Arc;

use anyhow::{Result, anyhow};

use super::change::Refused;
use super::delta::Delta;
use super::directory::Application;
use super::loaded::Loaded;

/// The same files with these deltas in force too, and those of them that are new. `None` if none is. It touches no disk.
pub fn amended(old: &Loaded, deltas: &[Delta]) -> Result<Option<(Loaded, Vec<Delta>)>, Refused> {
    let lacks = || Refused::Lacks(Default::default());
    let last = old.editions.in_force.as_ref().ok_or_else(lacks)?;
    let news = last.news_among(deltas).ok_or_else(lacks)?.to_vec();
    if news.is_empty() {
        return Ok(None);
    }
    let edition = last.extended_by_others(&news).map_err(Refused::Invalid)?;
    old.check_approved(&edition).map_err(Refused::Invalid)?;
    if !old.believes(&edition) {
        let why =
            anyhow!("the certificate that signed {edition} is revoked, out of date or not from a trusted CA");
        return Err(Refused::Invalid(why));
    }
    let mut new = old.clone();
    let mut applications = news.iter().flat_map(|delta| delta.body().applications);
    applications.try_for_each(|application| new.amend(application)).map_err(Refused::Invalid)?;
    new.revision.edition = edition.number();
    new.editions.put_in_force(edition);
    new.revision.editions = new.editions.ids();
    Ok(Some((new, news)))
}

impl Loaded {
    fn amend(&mut self, mut application: Application) -> Result<()> {
        let (name, times) = (application.name.clone(), application.times_revoked());
        let known = self.core.revocations.counts.get(&*name).copied().unwrap_or(0);
        // A later revocation has overtaken it, or a rival's has come.
        if known > times {
            (application.revoked, application.revoked_before) = (true, known - 1);
        }
        let is_vacant = application.revoked;
        let (history, refuge) = self.directory.put(application, &self.ids)?;
        if self.core.moves.refuges.of(&name) != refuge {
            Arc::make_mut(&mut self.core.moves).refuges.set(name.as_str().into(), refuge);
        }
        if !history.earlier.is_empty() && self.core.moves.of(&name) != Some(&history) {
            Arc::make_mut(&mut self.core.moves).insert(name.as_str().into(), history);
        }
        if times > known || is_vacant != self.core.revocations.vacant.contains(&*name) {
            let revocations = Arc::make_mut(&mut self.core.revocations);
            revocations.counts.insert(name.as_str().into(), times.max(known));
            if is_vacant {
                revocations.vacant.insert_mut(name.into());
            } else {
                revocations.vacant.remove_mut(&*name);
            }
        }
        Ok(())
    }

    /// Whether it has come from `old` by [`amended`] alone.
    pub fn only_amends(&self, old: &Self) -> bool {
        Arc::ptr_eq(&self.core.topology, &old.core.topology)
    }

    /// Whether those deltas have moved and revoked nobody.
    pub fn has_same_homes_and_holders(&self, old: &Self) -> bool {
        Arc::ptr_eq(&self.core.moves, &old.core.moves)
            && Arc::ptr_eq(&self.core.revocations, &old.core.revocations)
    }

    /// Whether only deltas lie between `earlier` and this, and none of them has a name that `matters`.
    pub fn agrees_with(&self, earlier: &Self, matters: impl Fn(&str) -> bool) -> bool {
        let (mut revision, now) = (earlier.revision.clone(), &self.revision);
        let since = self
            .editions
            .in_force
            .as_ref()
            .zip(revision.editions.first_mut())
            .and_then(|(own, id)| own.deltas_after(&std::mem::replace(id, own.id().into())));
        match since {
            None => earlier.revision == *now,
            Some(deltas) => {
                revision.edition = now.edition;
                revision == *now && !deltas.iter().flat_map(Delta::names).any(matters)
            }
        }
    }
}
