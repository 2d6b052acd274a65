//! What arrives over a connection.

use std::cell::RefCell;
use std::collections::HashSet;

use futures_executor::block_on;
use http_body_util::BodyExt;
use keybraid_core::{MAX_KEY_BYTES, MAX_KEYS_PER_REQUEST, MIN_KEY_BYTES};
use keybraid_etsi::{Action, Batch, Call, KeyLimits, Method, Reply, Status};
use keybraid_https::HttpRequest;
use keybraid_https::input::Input;
use keybraid_node::framing::{agree_version, push_frame, read_frame};
use keybraid_node::skip;

use crate::{Target, texts};

/// However the bytes are split into reads, the requests are the same, and hyper reads none otherwise.
pub const HTTP_REQUEST: Target = Target {
    name: "http_request",
    run: |input| {
        let (first, rest) = input.split_at(input.len() / 3);
        let (ours, theirs) = (requests_in(input), requests_by_hyper(input));
        assert_eq!(ours, requests_in(tokio::io::AsyncReadExt::chain(first, rest)));
        ours.iter().zip(&theirs).for_each(|(ours, theirs)| assert_eq!(ours, theirs));
        !ours.is_empty() && !theirs.is_empty()
    },
    examples: || {
        texts(&[
            "GET /a?b=c HTTP/1.1\r\nHost: x\r\n\r\nHEAD https://x:1/d#e HTTP/1.1\n\n",
            "POST /a HTTP/1.0\r\nContent-Length: 2\r\nConnection: a, Keep-Alive\r\n\r\n{}\r\nGET /b HTTP/1.0\r\n\r\n",
            "POST /a HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n\
             1\r\n{\r\nA;x=y\r\n\"size\":16}\r\n0\r\nTrailer: 1\r\n\r\nGET /b HTTP/1.1\r\nContent-Length: 0\r\n\r\n",
        ])
    },
    test_inputs: 20_000,
};

/// The method, path, query and body.
type Request = (Method, String, String, Vec<u8>);

fn requests_in(stream: impl tokio::io::AsyncRead + Unpin) -> Vec<Request> {
    let mut input = Input::new(tokio::io::join(stream, tokio::io::sink()), 1 << 20);
    let next = || {
        let request = block_on(HttpRequest::read(&mut input, 1 << 10, 1 << 8)).ok()?;
        assert!(request.body().len() <= 1 << 8);
        let path = if request.path().is_empty() { "/" } else { request.path() };
        Some((request.method().clone(), path.into(), request.query().into(), request.body().into()))
    };
    std::iter::from_fn(next).collect()
}

/// Up to the first whose target is neither a path nor a URL, which no route matches.
fn requests_by_hyper(input: &[u8]) -> Vec<Request> {
    let requests = RefCell::new(Vec::new());
    let service = hyper::service::service_fn(|request: hyper::Request<hyper::body::Incoming>| async {
        let (head, body) = request.into_parts();
        let body = body.collect().await.map_err(|_| "cut short")?.to_bytes().into();
        let path = Some(head.uri.path()).filter(|path| path.starts_with('/')).ok_or("no path")?.into();
        requests.borrow_mut().push((head.method, path, head.uri.query().unwrap_or("").into(), body));
        Ok::<_, &str>(hyper::Response::new(String::new()))
    });
    let stream = hyper_util::rt::TokioIo::new(tokio::io::join(input, tokio::io::sink()));
    let _ = block_on(
        hyper::server::conn::http1::Builder::new().half_close(true).serve_connection(stream, service),
    );
    requests.take()
}

/// A line with the path and query, and then the body. The core relies on the limits checked here.
pub const ETSI_REQUEST: Target = Target {
    name: "etsi_request",
    run: |input| {
        let (line, body) =
            input.split_at(input.iter().position(|&byte| byte == b'\n').unwrap_or(input.len()));
        let line = String::from_utf8_lossy(line);
        let (path, query) = line.split_once('?').unwrap_or((&line, ""));
        let Ok(call) = Call::parse(&Method::POST, path, query, body, &KeyLimits::NODE) else { return false };
        match call.action {
            Action::Status => {}
            Action::EncKeys(request) => {
                assert!((1..=MAX_KEYS_PER_REQUEST).contains(&request.count));
                assert!((MIN_KEY_BYTES..=MAX_KEY_BYTES).contains(&request.key_bytes));
            }
            Action::DecKeys(ids) => {
                assert!((1..=MAX_KEYS_PER_REQUEST as usize).contains(&ids.len()));
                assert_eq!(HashSet::<_>::from_iter(&ids).len(), ids.len());
            }
        }
        true
    },
    examples: || {
        texts(&[
            "/api/v1/keys/b%C3%B6b/status",
            "/api/v1/keys/bob/enc_keys?number=128&size=8192",
            "/api/v1/keys/bob/dec_keys?key_ID=0a1b2c3d-0000-8000-8000-00000000000f",
            concat!(
                "/api/v1/keys/bob/enc_keys\n",
                r#"{"number": 3, "size": 16, "additional_slave_SAE_IDs": [],
                "extension_mandatory": [{"keybraid_shielded": true}], "extension_optional": {"x": null}}"#
            ),
            concat!(
                "/api/v1/keys/bob/dec_keys\n",
                r#"{"key_IDs": [{"key_ID": "0a1b2c3d-0000-8000-8000-00000000000e"},
                {"key_ID": "0a1b2c3d-0000-8000-8000-00000000000f"}]}"#
            ),
        ])
    },
    test_inputs: 20_000,
};

/// The path and query.
pub const SKIP_REQUEST: Target = Target {
    name: "skip_request",
    run: |input| {
        let line = String::from_utf8_lossy(input);
        let (path, query) = line.split_once('?').unwrap_or((&line, ""));
        let Ok(request) = skip::Request::parse(path, query) else { return false };
        if let skip::Request::NewKey { bytes, .. } | skip::Request::Entropy { bytes } = request {
            assert!((MIN_KEY_BYTES..=MAX_KEY_BYTES).contains(&bytes));
        }
        true
    },
    examples: || {
        texts(&[
            "/capabilities",
            "/entropy?minentropy=16",
            "/key?remoteSystemID=b%C3%B6b&size=8192",
            "/key/0A1B2C3D00008000800000000000000f?remoteSystemID=alice",
        ])
    },
    test_inputs: 10_000,
};

/// However the bytes are split into reads, the reply is the same.
pub const DEVICE_REPLY: Target = Target {
    name: "device_reply",
    run: |input| {
        let (first, rest) = input.split_at(input.len() / 3);
        let Ok(reply) = block_on(Reply::read(input)) else { return false };
        if let Ok(split) = block_on(Reply::read(tokio::io::AsyncReadExt::chain(first, rest))) {
            assert_eq!((reply.status, reply.body()), (split.status, split.body()));
        }
        let words = reply.words();
        assert!(words.chars().count() <= 200 && !words.contains(char::is_control));
        reply.keys().is_ok()
            | reply.json::<Batch>().is_ok()
            | reply.json::<Status>().is_ok()
            | reply.success().is_err()
    },
    examples: || {
        texts(&[
            concat!(
                "HTTP/1.0 200 OK\r\n\r\n",
                r#"{"keys": [{"key_ID": "0a1b2c3d-0000-8000-8000-00000000000f", "key": "AAECAwQFBg=="}],
                "key_container_extension": {"keybraid_single_path": true}}"#
            ),
            "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n\
             b\r\n{\"key_size\"\r\n5;x\r\n:256}\r\n0\r\nTrailer: 1\r\n\r\n",
            "HTTP/1.0 403 No\r\n\r\n<html><style>p {}</style><p>No key 0A1B2C3D-0000-8000-8000-00000000000F</p>",
            concat!("HTTP/1.0 200 OK\r\n\r\n", r#"{"Keys": [{"key_ID": "Key 7", "key": "-_-_\r\nAA"}]}"#),
            "HTTP/1.1 503 Busy\r\nRetry-After: 1\r\nContent-Length: 58\r\n\r\n\
             {\"message\":\"x\",\"details\":[{\"keybraid_reason\":\"shortage\"}]}",
        ])
    },
    test_inputs: 10_000,
};

/// Messages that are read and framed again give the same bytes.
pub const PEER_FRAMING: Target = Target {
    name: "peer_framing",
    run: |mut input| {
        if block_on(agree_version(&mut tokio::io::join(&mut input, Vec::new()), &[])).is_err() {
            return false;
        }
        let (frames, mut again) = (input, Vec::new());
        while let Ok(message) = block_on(read_frame(&mut input)) {
            push_frame(&mut again, &message);
        }
        assert!(frames.starts_with(&again));
        frames == again
    },
    examples: || texts(&["KBRD\x01\0\0\0\x09\0\0\0\x03\0\0\0abc\0\0\0\0\x01\0\0\0d"]),
    test_inputs: 5000,
};
