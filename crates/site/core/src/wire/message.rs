//! Says which protocol a message in a stream belongs to.

use derive_more::From;
use serde::{Deserialize, Serialize};

use super::binding::BindingMessage;
use super::check::CheckMessage;
use super::deposits::DepositMessage;
use super::forwarding::ForwardingMessage;
use super::ledger::LedgerMessage;
use super::link::LinkMessage;
use super::pool::PoolMessage;
use super::relay::RelayMessage;
use super::restoring::RestoringMessage;
use super::shipping::ShippingMessage;
use super::terms::TermsMessage;

#[derive(Clone, Debug, Default, From, Serialize, Deserialize)]
pub enum Message {
    /// From a later release. It keeps its place in the stream, and is ignored.
    #[default]
    #[from(skip)]
    Unknown,
    Pool(PoolMessage),
    Link(LinkMessage),
    Relay(RelayMessage),
    Shipping(ShippingMessage),
    Binding(BindingMessage),
    Ledger(LedgerMessage),
    Restoring(RestoringMessage),
    Forwarding(ForwardingMessage),
    Terms(TermsMessage),
    Check(CheckMessage),
    Deposit(DepositMessage),
}
