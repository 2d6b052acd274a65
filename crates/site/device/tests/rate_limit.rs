//! A device that answers 429 is asked again later, for as much.

#[path = "../../https/tests/common/mod.rs"]
mod common;

use std::sync::{Arc, Mutex};

use keybraid_core::Secret;
use keybraid_device::{Device, DeviceLimits, DeviceName};
use keybraid_etsi::*;
use keybraid_https::{HttpRequest, ServeLimits};
use uuid::Uuid;

/// S3744. It refuses two requests in three, its status too.
#[tokio::test]
async fn a_rate_limit_is_not_taken_for_a_batch_limit() {
    let seen = Arc::new(Mutex::new((0, Vec::new())));
    let shared = seen.clone();
    let answer = move |_, request: HttpRequest| {
        let (requests, batches) = &mut *shared.lock().unwrap();
        *requests += 1;
        std::future::ready(match Call::of(&request, &KeyLimits::NODE).unwrap().action {
            _ if *requests % 3 != 0 => response::error(ApiError::new(StatusCode::TOO_MANY_REQUESTS, "later")),
            Action::DecKeys(ids) => {
                batches.push(ids.len());
                let keys = ids.into_iter().map(|id| (id, Secret::from(vec![1; 32])));
                response::keys(keys, ContainerExtension::default())
            }
            _ => {
                let status = Status { max_key_per_request: 16, ..Status::default() };
                keybraid_https::response::json(StatusCode::OK, &status)
            }
        })
    };
    let site = common::Site::start(ServeLimits::default(), answer).await;
    let mut device = Device::new(site.endpoint("a"), "b", DeviceName::default(), DeviceLimits::default());
    let ids = Vec::from_iter((0..48).map(|number| Uuid::from_u128(number).to_string().into()));
    assert_eq!(device.fetch(&ids).await.unwrap().len(), 48 * 32);
    assert_eq!(seen.lock().unwrap().1, [16; 3]);
}
