//! An `enc_keys` request that the stock layer is to fill or refuse by its deadline.

use crate::{IssueRequest, Micros, RequestId};

pub(crate) struct Order {
    pub id: RequestId,
    pub request: IssueRequest,
    pub arrived: Micros,
    pub deadline: Micros,
    /// Its keys are only shares, for the order that [`keepers`](super::keepers) has under this number.
    pub share_of: Option<u64>,
}
