//! Optional extensions, which ETSI GS QKD 020 has every key manager pass on (W1600).

use keybraid_etsi::Request;
use serde_json::{Value, json};

use super::awkward::{Awkward, KEYS, random_key, sending, with};
use super::catching_up::lose_books;
use crate::harness::{final_status, once_recovered};

#[tokio::test]
async fn a_peers_reach_the_slave_unchanged() {
    // No double has this value, and the longest keys and extensions need several errands.
    const EXACT: &str = r#"{"b":123456789012345678901234567890.10, "a":null}"#;
    let (mut peer, keys) = (Awkward::start(false, "").await, [1024; 20].map(random_key));
    let optional = json!({ "E32473_session": "\"".repeat(950) });
    let mut call = with(sending(&keys), json!({ "extension_optional": optional }));
    call["keys"][0]["extension"] = json!({ "E32473_own": "EXACT" });
    let request = Request::post(KEYS, call.to_string().replace(r#""EXACT""#, EXACT));
    let own = peer.credentials("border");
    let send = async || peer.send_as(&own, 0, &request).await?.json::<Value>();
    assert_eq!(crate::harness::eventually(send).await[0]["ack_status"], "relayed");

    lose_books(&mut peer.net, ["city"]);
    let (alice, request) = (peer.net.app("alice"), Request::dec_keys("zoe", &[keys[0].id, keys[19].id]));
    let collect = async || {
        let reply = alice.send(&request).await?;
        reply.success()?;
        Ok(reply)
    };
    let reply = once_recovered(collect).await.unwrap();
    assert!(
        String::from_utf8_lossy(reply.body()).contains(&format!(r#""extension":{{"E32473_own":{EXACT}}}"#))
    );
    assert_eq!(
        reply.json::<Value>().unwrap()["keys"][1]["key_extension"],
        json!({ "extension_optional": optional })
    );

    let long = json!({ "extension_optional": { "E32473_session": "x".repeat(2048) } });
    assert_eq!(peer.post(KEYS, &with(sending([&random_key(32)]), long)).await.status, 400);
}

#[tokio::test]
async fn a_masters_reach_the_peer_if_the_standard_allows_their_names() {
    let peer = Awkward::start(false, "").await;
    let with = |optional: Value| {
        Request::post("/api/v1/keys/zoe/enc_keys", json!({ "extension_optional": optional }).to_string())
    };
    let (alice, request) =
        (peer.net.app("alice"), with(json!([{ "E32473_qos": [1] }, { "abc_route": "direct" }])));
    once_recovered(async || alice.send(&request).await?.keys()).await.unwrap();
    assert_eq!(peer.heard(KEYS)[0]["extension_optional"], json!({ "E32473_qos": [1] }));
    assert_eq!(final_status(&alice, &with(json!([{ "E1_x": "x".repeat(2048) }]))).await, 400);
}
