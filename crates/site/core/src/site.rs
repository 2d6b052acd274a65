//! The parts of a node that all of its stocks and requests work on.

use crate::desk::Replies;
use crate::env::Env;
use crate::ledger::Ledger;
use crate::relay::Relay;
use crate::witness::{Lender, Witnesses};

pub(crate) struct Site {
    pub env: Env,
    pub relay: Relay,
    pub ledger: Ledger,
    pub witnesses: Witnesses,
    pub lender: Lender,
    pub replies: Replies,
}

impl Site {
    pub fn new(mut env: Env) -> Self {
        let (relay, witnesses) = (Relay::new(&mut env), Witnesses::new(&mut env));
        Self {
            env,
            relay,
            ledger: Ledger::default(),
            witnesses,
            lender: Lender::default(),
            replies: Replies::default(),
        }
    }
}
