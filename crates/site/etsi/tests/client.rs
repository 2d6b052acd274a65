//! What the client makes of other makers' URLs and replies.

use keybraid_etsi::{Endpoint, Key};
use keybraid_tls::{Authority, Role, api_client};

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
