//! An `enc_keys` request that the stock layer is to fill or refuse by its deadline.

use crate::waiting::Wait;
use crate::{IssueRequest, Micros, RequestId};

#[derive(Clone)]
pub(crate) struct Order {
    pub id: RequestId,
    pub request: IssueRequest,
    pub arrived: Micros,
    pub deadline: Micros,
    pub wait: Wait,
    /// It has been counted against its master's rate.
    pub is_charged: bool,
    /// It has just been filled with keys whose bind is still under way.
    pub awaits_bind: bool,
    /// Its keys are only pads, for the order that [`keepers`](super::local::keepers) has under this number.
    pub pad_for: Option<u64>,
}
