//! Requests as real clients send them, and the standard's errors.

use keybraid_etsi::*;
use proptest::prelude::*;
use uuid::Uuid;

const ID: &str = "bc490419-7d60-487f-adc1-4ddcc177c139";

fn parse(method: Method, target: &str, body: &str) -> Result<Call, ApiError> {
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    Call::parse(&method, &format!("/api/v1/keys/{path}"), query, body.as_bytes(), &KeyLimits::NODE)
}

fn key_request(query: &str, body: &str) -> Result<KeyRequest, ApiError> {
    match parse(
        if body.is_empty() { Method::GET } else { Method::POST },
        &format!("bob/enc_keys?{query}"),
        body,
    )?
    .action
    {
        Action::EncKeys(request) => Ok(request),
        other => panic!("{other:?}"),
    }
}

#[test]
fn every_known_clients_key_request_is_understood() {
    for (query, body, expected) in [
        ("", "", (1, 32)),
        ("", "{}", (1, 32)),
        ("", "\u{feff}{\"number\": 2.0}\r\n", (2, 32)),
        ("", r#"{"extension_optional":["vendor_hint",null]}"#, (1, 32)),
        ("", r#"{"extension_optional":""}"#, (1, 32)),
        ("number=3&size=32", "", (3, 4)),
        ("number=1&key_length=256", "", (1, 32)),
        ("key_size=256", "", (1, 32)),
        ("", r#"{"number":128,"size":8192}"#, (128, 1024)),
        ("", r#"{"number":1,"size":16,"additional_target_sae_ids":[],"extension_mandatory":null}"#, (1, 2)),
        (
            "",
            r#"{"size":null,"extension_mandatory":[],"extension_optional":{"abc_route":"direct"}}"#,
            (1, 32),
        ),
    ] {
        let request = key_request(query, body).unwrap();
        assert_eq!((request.count, request.key_bytes), expected, "{query} {body}");
    }
    assert!(parse(Method::POST, "bob/enc_keys", "").is_ok());
}

#[test]
fn extensions_are_honoured_or_refused_with_the_fixed_messages() {
    let with = |list: &str| key_request("", &format!(r#"{{"extension_mandatory":{list}}}"#));
    for list in [r#"[{"keybraid_shielded":true}]"#, r#"{"keybraid_shielded":true}"#] {
        assert_eq!(with(list).unwrap().mandatory, [extension::SHIELDED]);
    }
    assert!(with(r#"[{"keybraid_shielded":false}]"#).unwrap().mandatory.is_empty());
    assert_eq!(with(r#"[{"keybraid_shielded":true,"abc_x":1}]"#), Err(ApiError::EXTENSION_UNSUPPORTED));
    assert_eq!(with(r#"[{"keybraid_shielded":"very"}]"#), Err(ApiError::EXTENSION_UNMET));
    assert_eq!(key_request("size=257", ""), Err(ApiError::SIZE_NOT_WHOLE_BYTES));
}

#[test]
fn what_cannot_be_served_as_asked_is_a_400() {
    let nested = format!(r#"{{"unknown":{}{}}}"#, "[".repeat(200), "]".repeat(200));
    for (query, body) in [
        ("number=0", ""),
        ("number=129", ""),
        ("number=-1", ""),
        ("number=1.5", ""),
        ("number=4294967297", ""),
        ("size=8", ""),
        ("size=8200", ""),
        ("size=NaN", ""),
        ("additional_slave_SAE_IDs=carol", ""),
        ("extension_mandatory=keybraid_shielded", ""),
        ("", r#"{"additional_slave_SAE_IDs":["carol"]}"#),
        ("", r#"{"additional_target_sae_ids":["carol"]}"#),
        ("", "[1]"),
        ("", "{"),
        ("", &nested),
    ] {
        assert_eq!(key_request(query, body).unwrap_err().status, 400, "{query} {body}");
    }
    assert_eq!(parse(Method::HEAD, "bob/enc_keys", "").unwrap_err().status, 405);
    assert_eq!(parse(Method::GET, "enc_keys", "").unwrap_err().status, 404);
}

#[test]
fn key_ids_are_compared_by_value() {
    let collect = |query: &str, body: &str| {
        parse(Method::POST, &format!("alice/dec_keys?{query}"), body).map(|call| call.action)
    };
    let expected = Ok(Action::DecKeys(vec![Uuid::parse_str(ID).unwrap()]));
    let upper = ID.to_uppercase();
    assert_eq!(collect(&format!("key_ID={upper}&key_size=256"), ""), expected);
    assert_eq!(
        collect("", &format!(r#"{{"key_IDs":[{{"key_ID":"{ID}","master_SAE_ID":"alice"}}]}}"#)),
        expected
    );
    assert_eq!(collect("key_ID=seven", ""), Err(ApiError::bad_request("each key_ID shall be a UUID")));

    let too_many: Vec<_> = (0..129).map(|n| format!("key_ID={}", Uuid::from_u128(n))).collect();
    for query in ["".into(), format!("key_ID={ID}&key_ID={upper}"), too_many.join("&")] {
        assert_eq!(collect(&query, "").unwrap_err().status, 400);
    }
}

#[test]
fn sae_ids_may_hold_anything() {
    for (path, peer) in [
        ("bob/status/", "bob"),
        ("bob//status", "bob"),
        ("site/bob/status", "site/bob"),
        ("CN%3Db%C3%B6b%2C%20O=x+y%2F/status", "CN=böb, O=x+y/"),
    ] {
        assert_eq!(parse(Method::GET, path, ""), Ok(Call { peer: peer.into(), action: Action::Status }));
    }
}

fn read(bytes: &[u8], piece: usize) -> Result<Reply, ClientError> {
    let (mut server, client) = tokio::io::duplex(piece);
    let write = async move { tokio::io::AsyncWriteExt::write_all(&mut server, bytes).await };
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    runtime.block_on(async { tokio::join!(Reply::read(client), write).0 })
}

#[test]
fn errors_never_quote_a_reply() {
    let reply = read(b"HTTP/1.0 200 OK\r\n\r\n{\"keys\":\"c2VjcmV0\"}", 64).unwrap();
    assert!(!format!("{reply:?} {}", reply.keys().unwrap_err()).contains("c2VjcmV0"));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn a_reply_reads_the_same_however_it_is_framed_and_cut(
        body in prop::collection::vec(any::<u8>(), 1..2000), chunk in 1..700usize, piece in 1..900usize,
    ) {
        let chunks = body.chunks(chunk).map(|data| [format!("{:x};x=y\r\n", data.len()).as_bytes(), data, b"\r\n"].concat());
        let chunks = chunks.collect::<Vec<_>>().concat();
        let sized = [format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", body.len()).as_bytes(), &body].concat();
        let chunked = [b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n", &chunks[..], b"0\r\nA: b\r\n\r\n"].concat();
        let to_the_end = [b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.0 200 OK\r\n\r\n", &body[..]].concat();
        for wire in [&sized, &chunked, &to_the_end] {
            let reply = read(wire, piece).unwrap();
            prop_assert_eq!(reply.body(), &body);
        }
        for wire in [&sized, &chunked] {
            prop_assert!(read(&wire[..wire.len() - 1], piece).is_err());
        }
    }
}

#[test]
fn another_method_is_told_which_are_allowed() {
    let reply = response::error(parse(Method::HEAD, "bob/enc_keys", "").unwrap_err());
    assert_eq!((reply.status.as_u16(), reply.header), (405, Some(["allow", "GET, POST"])));
}
