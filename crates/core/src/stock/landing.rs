//! Shipments on their way in: joins their lanes and checks them.

use std::collections::BTreeMap;

use subtle::ConstantTimeEq;

use super::shipping::{ARRIVAL_TIMEOUT, check_value};
use crate::channel::Channel;
use crate::env::Env;
use crate::planted::{self, Bug};
use crate::wire::{BlockId, Manifest, Receipt, RunId, Span, Ticket};
use crate::{Micros, Secret};

struct Landed {
    span: Span,
    receipt: Receipt,
    key: Secret,
    from_run: RunId,
    at: Micros,
}

#[derive(Default)]
pub(super) struct Landing {
    /// Lanes that wait for their other half.
    halves: BTreeMap<BlockId, (u8, Secret, Micros)>,
    /// Whole shipments that wait for a session with the incarnation that sent them.
    whole: Vec<Landed>,
}

pub(super) struct BadCheckValue;

impl Landing {
    pub fn on_lane(
        &mut self,
        env: &mut Env,
        channel: &mut Channel,
        (ticket, manifest): (Ticket, Manifest),
        mut bytes: Secret,
    ) -> Result<(), BadCheckValue> {
        if manifest.lanes > 1 {
            let Some((_, other, _)) = self.halves.remove(&ticket.block).filter(|half| half.0 != ticket.lane)
            else {
                self.halves.insert(ticket.block, (ticket.lane, bytes, env.now));
                return Ok(());
            };
            match (manifest.stock.grade.shielded, ticket.lane) {
                (true, _) if bytes.len() == other.len() => bytes.xor(other.expose()),
                (true, _) => return Err(BadCheckValue),
                (false, 0) => bytes = Secret::concat(&[bytes.expose(), other.expose()]),
                (false, _) => bytes = Secret::concat(&[other.expose(), bytes.expose()]),
            }
        }
        let (header, key) =
            bytes.expose().split_at_checked(manifest.header_bytes() as usize).ok_or(BadCheckValue)?;
        let (check, receipt) = manifest.split_check(header).ok_or(BadCheckValue)?;
        let expected = check_value(ticket.block, &bytes.expose()[check.len()..]);
        let matches = expected.get(..check.len()).is_some_and(|expected| expected.ct_eq(check).into());
        if !matches && !planted::has(Bug::SkipAuthentication) {
            return Err(BadCheckValue);
        }
        if manifest.has_secret {
            channel.install_secret(env, ticket.block, &header[manifest.check_bytes.into()..]);
            if channel.peer_run() != Some(manifest.run) {
                channel.send_hello(env, false);
            }
        }
        let span = Span { block: ticket.block, offset: header.len() as u32, len: key.len() as u32 };
        self.whole.push(Landed {
            span,
            receipt,
            key: Secret::copy_of(key),
            from_run: manifest.run,
            at: env.now,
        });
        Ok(())
    }

    pub fn take_from(&mut self, run: Option<RunId>) -> impl Iterator<Item = (Span, Receipt, Secret)> {
        self.whole
            .extract_if(.., move |landed| Some(landed.from_run) == run)
            .map(|landed| (landed.span, landed.receipt, landed.key))
    }

    pub fn expire(&mut self, now: Micros) {
        self.halves.retain(|_, (.., at)| now < *at + ARRIVAL_TIMEOUT);
        self.whole.retain(|landed| now < landed.at + ARRIVAL_TIMEOUT);
    }
}
