//! What the client makes of other makers' URLs and replies.

use keybraid_etsi::{Endpoint, KeepAlive, Key, Request};
use keybraid_tls::{Authority, Credentials, Role, Trust, api_client, api_server};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

#[test]
fn a_url_may_hold_any_part_of_the_apis_own_path() {
    let ca = Authority::create("test").unwrap();
    let own = ca.issue(Role::Node, "a", &[]).unwrap().credentials().unwrap();
    let tls = api_client(&own, &ca.trust().unwrap(), Role::Device).unwrap();
    for base in ["https://kme.example", "https://[::1]:8443/site/7"] {
        for end in ["", "/", "/api/v1", "/api/v1/", "/api/v1/keys", "/api/v1/keys/SAE-2"] {
            assert_eq!(Endpoint::new(&format!("{base}{end}"), tls.clone()).unwrap().to_string(), base);
        }
    }
}

#[test]
fn a_key_may_come_in_any_ordinary_spelling_of_base64() {
    let read = |key: &str| {
        let json = format!(r#"{{"key_ID": "Ab", "key": "{key}"}}"#);
        serde_json::from_str::<Key<String>>(&json)
    };
    for text in ["+/+/AA==", "+/+/AA", "-_-_AA==", "-_-_AA", r"+/+/\r\nAA==\n", r"\u002b\/+/AA\u003d="] {
        let key = read(text).unwrap();
        assert_eq!((&*key.id, key.bytes.expose()), ("Ab", &[0xfb, 0xff, 0xbf, 0][..]), "{text}");
    }
    for text in ["", r"\n", "A", "AA!A", "AA==AA=="] {
        assert!(read(text).is_err(), "{text}");
    }
}

/// It takes one connection, and answers each request on that.
async fn serve_once(own: &Credentials, trust: &Trust) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    let acceptor = tokio_rustls::TlsAcceptor::from(api_server(own, trust).unwrap());
    tokio::spawn(async move {
        let socket = listener.accept().await.unwrap().0;
        drop(listener);
        let mut lines = BufReader::new(acceptor.accept(socket).await.unwrap()).lines();
        while let Ok(Some(line)) = lines.next_line().await {
            if line.is_empty() {
                lines.get_mut().write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n").await.unwrap();
            }
        }
    });
    url
}

#[tokio::test]
async fn a_redirect_keeps_only_a_connection_that_it_could_have_opened() {
    let ca = Authority::create("test").unwrap();
    let issue = |role| ca.issue(role, "a", &["127.0.0.1"]).unwrap().credentials().unwrap();
    let [own, renewed, device] = [Role::Node, Role::Node, Role::Device].map(issue);
    let trust = ca.trust().unwrap();
    let without = |it: &Credentials| trust.refusing(&[it.identity.fingerprint.clone()].into()).unwrap();
    for (case, shown, later, is_kept) in [
        ("another's revocation", &own, without(&renewed), true),
        ("the device's revocation", &own, without(&device), false),
        ("another CA", &own, Authority::create("other").unwrap().trust().unwrap(), false),
        ("a renewal", &renewed, trust.clone(), false),
    ] {
        let url = serve_once(&device, &trust).await;
        let endpoint = |own, trust: &Trust| {
            let tls = api_client(own, trust, Role::Device).unwrap();
            Endpoint::new(&url, tls).unwrap().with_trust(trust.clone(), Role::Device)
        };
        let mut http = KeepAlive::new(endpoint(&own, &trust));
        http.send(&Request::get("/")).await.unwrap();
        http.redirect(endpoint(shown, &later));
        assert_eq!(http.send(&Request::get("/")).await.is_ok(), is_kept, "{case}");
    }
}
