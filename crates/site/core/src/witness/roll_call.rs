//! Finds out, for a call that no other node has a part in, whether a copy of this node has taken a later lease.
//!
//! A copy issues nothing before a quorum of witnesses has given it a lease. So a quorum that knows of none, when
//! asked after the call came, shows that no higher ID had been issued by then. No timer could: it may stop with the
//! process.

use std::collections::BTreeSet;

use super::Witnesses;
use crate::env::Env;
use crate::serials::Serials;
use crate::wire::{KeptNote, Packet, RunId, WitnessMessage};
use crate::{MILLISECOND, Micros, NodeId};

const ASK_AGAIN_AFTER: Micros = 40 * MILLISECOND;

pub(super) struct RollCall {
    /// Stands for the run's name in the question, and so in its answers.
    pub nonce: RunId,
    began: Micros,
    next_ask: Micros,
    answered: BTreeSet<NodeId>,
}

impl Witnesses {
    /// Asks, if a call [waits](crate::tenure::Tenure::confirm_since) for it. One question serves all the calls that came before it.
    pub fn call_roll(&mut self, env: &mut Env) {
        if !env.tenure.take_wish_to_confirm() || !self.has_begun {
            return;
        }
        let mut call = self.roll_call.take().unwrap_or_else(|| RollCall {
            nonce: env.random(),
            began: env.now,
            next_ask: 0,
            answered: BTreeSet::new(),
        });
        if env.now >= call.next_ask {
            call.next_ask = env.now + ASK_AGAIN_AFTER;
            let witnesses = BTreeSet::from_iter(self.roster.lists().flatten().copied());
            for witness in witnesses.difference(&call.answered) {
                if self.answers.take_turn(env.now, *witness, false) {
                    env.send(*witness, &Packet::Witness(WitnessMessage::Ask { run: call.nonce }));
                }
            }
        }
        env.wake_at(call.next_ask);
        self.roll_call = Some(call);
        self.close_roll_call(env);
    }

    pub(super) fn on_roll_answer(
        &mut self,
        env: &mut Env,
        serials: &mut Serials,
        from: NodeId,
        kept: KeptNote,
    ) {
        self.answers.awaited.remove(&from);
        let from_here = serials.first_unleased();
        let is_ours = kept.lease.is_some_and(|(run, start)| run == self.run && start <= from_here);
        if kept.note.serial_ceiling > from_here && !is_ours {
            serials.on_rival(kept.note.serial_ceiling);
        }
        // One that has restarted may have lost a lease with its disk.
        if self.answers.trusted.get(&from) == Some(&kept.witness_run) {
            self.roll_call.iter_mut().for_each(|call| _ = call.answered.insert(from));
            self.close_roll_call(env);
        } else {
            self.on_connected(env, from);
        }
    }

    fn close_roll_call(&mut self, env: &mut Env) {
        if let Some(call) =
            self.roll_call.as_ref().filter(|call| self.is_quorum(|it| call.answered.contains(&it)))
        {
            env.tenure.on_confirmed(call.began);
            env.wake_at(env.now);
            self.roll_call = None;
        }
    }
}
