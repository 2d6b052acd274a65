//! An `enc_keys` request that the stock layer is to fill or refuse by its deadline.

use super::blind::BlindSlaves;
use crate::{IssueRequest, Micros, RequestId};

pub(crate) struct Order {
    pub id: RequestId,
    pub request: IssueRequest,
    pub arrived: Micros,
    pub deadline: Micros,
    /// Its keys are only shares, for the order that [`keepers`](super::keepers) has under this number.
    pub share_of: Option<u64>,
}

impl Order {
    pub(super) fn spare_blind_slave(&mut self, blind: &BlindSlaves) {
        let request = &mut self.request;
        request.refuse_single_path |=
            !request.slave_accepts_single_path && blind.has(&request.slave, request.revoked[1]);
    }
}
