//! What every adapter between HTTP and the key service needs.

use keybraid_etsi::ApiError;
use keybraid_https::{Close, HttpRequest, Response};

use crate::key_service::{Receipt, Rejection};

/// Takes the request, since nothing else in it is needed while the call waits.
pub fn retry_name(request: HttpRequest) -> Option<Vec<u8>> {
    request.header("idempotency-key").filter(|header| !header.is_empty()).map(Vec::from)
}

pub fn api_error(rejection: Rejection) -> ApiError {
    match rejection {
        Rejection::Forbidden(why) => ApiError::unauthorized(why),
        Rejection::Invalid(why) => ApiError::bad_request(why),
        Rejection::NotFound => ApiError::KEYS_NOT_FOUND,
        Rejection::Refused(reason) => reason.into(),
    }
}

pub fn with_receipt(mut response: Response, receipt: Option<Receipt>) -> Response {
    response.receipt = receipt.map(|receipt| Box::new(receipt) as _);
    response
}

impl keybraid_https::Receipt for Receipt {
    fn awaits_reading(&self) -> bool {
        self.is_for_slave
    }

    fn written(&mut self) {
        Receipt::written(self);
    }

    fn read(self: Box<Self>) {
        Receipt::read(*self);
    }

    fn closed(self: Box<Self>, close: Close) {
        Receipt::closed(*self, close);
    }
}
