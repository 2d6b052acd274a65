//! What the tunnel agent reads.

use std::path::Path;

use keybraid_tunnel::config::Config;
use keybraid_tunnel::devices::selectors::Selectors;
use keybraid_tunnel::devices::{vici, wireguard, wireguard_file};
use keybraid_tunnel::protocol::{End, Job, Message, Outcome, Record, SECOND, Step, Terms};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::{Target, texts};

pub const CONFIG: Target = Target {
    name: "tunnel_config",
    run: |input| str::from_utf8(input).is_ok_and(|text| Config::parse(text, Path::new("")).is_ok()),
    examples: || texts(&[include_str!("../../../../examples/tunnels/tunnel.toml")]),
    test_inputs: 3000,
};

pub const MESSAGE: Target = Target {
    name: "tunnel_message",
    run: give_to_both_ends,
    examples: || {
        let (nonce, proof, id) = ("a".repeat(32), "b".repeat(64), "19cb7e04-ca00-8000-8000-17cbe0469637");
        let says = [
            r#""ask""#.into(),
            format!(r#"{{"ready":"{nonce}"}}"#),
            format!(r#"{{"offer":{{"nonce":"{nonce}","id":"{id}","proof":"{proof}"}}}}"#),
            format!(r#"{{"loaded":"{proof}"}}"#),
            r#"{"holding":"0123456789abcdef"}"#.into(),
            r#"{"refused":"no"}"#.into(),
        ];
        says.map(|says: String| format!(r#"{{"tunnel":"office","round":"{nonce}","says":{says}}}"#).into())
            .into()
    },
    test_inputs: 5000,
};

pub const VICI: Target = Target {
    name: "vici",
    run: |input| {
        let Ok(section) = vici::Section::decode(input) else { return false };
        let mut again = Vec::new();
        section.encode(&mut again).unwrap();
        assert_eq!(again, input);
        Selectors::of_settings(&section, &section).loses_to(&Selectors::of_live(&section), &[]);
        true
    },
    examples: || {
        texts(&[
            "\x01\x06office\x03\x03ppk\0\x03yes\x01\x01c\x04\x02ts\x05\0\x01a\x05\0\0\x06\x02\x02",
            "\x04\x08local-ts\x05\0\x0a10.0.0.0/8\x05\0\x0d::1..::9[tcp]\x06\x03\x08mark_out\0\x040x1a",
        ])
    },
    test_inputs: 20_000,
};

pub const WIREGUARD_DUMP: Target = Target {
    name: "wireguard_dump",
    run: |input| str::from_utf8(input).is_ok_and(|text| wireguard::parse_dump(text).is_ok()),
    examples: || {
        texts(&["a=\tb=\t51820\toff\nc=\t(none)\t192.0.2.2:51820\t10.2.0.0/16\t1799412187\t92\t180\t25\n"])
    },
    test_inputs: 5000,
};

pub const WIREGUARD_FILE: Target = Target {
    name: "wireguard_file",
    run: |input| str::from_utf8(input).is_ok_and(|text| wireguard_file::File::parse(text).is_ok()),
    examples: || {
        texts(&[
            "[Interface]\nSaveConfig = true\n[Peer]\nPublicKey = c=\nPresharedKey = d= # e\nAllowedIPs = 10.2.0.0/16, ::1\n",
        ])
    },
    test_inputs: 5000,
};

/// A message that answers none of theirs must not make either fetch a key.
fn give_to_both_ends(input: &[u8]) -> bool {
    let Ok(message) = serde_json::from_slice::<Message>(input) else { return false };
    for is_master in [true, false] {
        let [name, master, slave] = ["office", "alice", "bob"].map(Into::into);
        let terms = Terms { name, master, slave, interval: 120 * SECOND, max_age: 600 * SECOND };
        let mut end = End::new(terms, is_master, Record::default(), StdRng::seed_from_u64(1));
        for now in 0..30 {
            end.take_turn(now);
            match end.next(now) {
                Step::Do(Job::Audit(_)) => end.finish(now, Outcome::Seen(true)),
                Step::Do(Job::Settle { .. }) => end.finish(now, Outcome::Done),
                Step::Do(job) => panic!("it went on to {job:?}"),
                Step::Wait(_) => drop(end.receive(now, message.clone())),
                Step::Send(_) | Step::Report(_) => {}
            }
        }
    }
    true
}
