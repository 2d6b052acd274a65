//! Replies over a real connection.

#[path = "../../https/tests/common/mod.rs"]
mod common;

use common::Site;
use keybraid_etsi::*;
use keybraid_https::ServeLimits;
use keybraid_types::{Refusal, Secret};
use uuid::Uuid;

#[tokio::test]
async fn keys_and_refusals_arrive_as_they_were_sent() {
    let keys = || (1..=5).map(|n| (Uuid::from_u128(n), Secret::from(vec![0xfb; n as usize * 100])));
    let flags = ContainerExtension { single_path: true, ..Default::default() };
    let site = Site::start(ServeLimits::default(), move |_, request| async move {
        match Call::of(&request, &KeyLimits::NODE).unwrap() {
            Call { action: Action::EncKeys(_), peer } if peer == "b/ö b\r\n?" => {
                response::keys(keys(), flags)
            }
            _ => response::error(Refusal::Shortage),
        }
    });
    let mut connection = site.await.endpoint("alice").connect().await.unwrap();

    let container = connection.send(&Request::enc_keys("b/ö b\r\n?", 5, 256)).await.unwrap().keys().unwrap();
    assert!(container.keys.into_iter().map(|key| (key.id, key.bytes)).eq(keys()));
    assert_eq!(container.extension, flags);

    let refusal = connection.send(&Request::enc_keys("carol", 1, 256)).await.unwrap();
    assert_eq!((refusal.success().unwrap_err(), refusal.retry_after_s), (Refusal::Shortage.into(), Some(1)));
    let body: serde_json::Value = serde_json::from_slice(refusal.body()).unwrap();
    assert_eq!(body["details"], serde_json::json!([{ "keybraid_reason": "shortage" }]));
}
