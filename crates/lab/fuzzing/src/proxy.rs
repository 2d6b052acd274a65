//! What the proxy reads.

use std::path::Path;

use keybraid_proxy::config::Config;
use keybraid_proxy::record::{Binding, Direction, Header, Kind, MAX_RECORD_BYTES, PairKey, Side};
use keybraid_tunnel::protocol::Key;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::{Target, texts};

const SENT: [(Kind, &[u8]); 6] = [
    (Kind::Open, b"ledger"),
    (Kind::Data, b"pay 10"),
    (Kind::Data, b""),
    (Kind::Data, b"pay 10"),
    (Kind::Urgent, b"!"),
    (Kind::End, b""),
];

pub const CONFIG: Target = Target {
    name: "proxy_config",
    run: |input| str::from_utf8(input).is_ok_and(|text| Config::parse(text, Path::new("")).is_ok()),
    examples: || texts(&[include_str!("../../../../examples/proxy.toml")]),
    test_inputs: 3000,
};

pub const RECORDS: Target = Target {
    name: "proxy_records",
    run: open_all,
    examples: || {
        let (mut sealer, keys) = ends();
        vec![
            SENT.iter()
                .enumerate()
                .flat_map(|(at, (kind, body))| sealer.sealed(&keys[at / 3], *kind, body))
                .collect(),
        ]
    },
    test_inputs: 20_000,
};

fn ends() -> (Direction, [PairKey; 2]) {
    let keys = [1, 2].map(|seed| Key::random(&mut StdRng::seed_from_u64(seed)).into());
    (Direction::new(Binding([7; 32].into()), Side::Caller), keys)
}

/// Whatever opens is what was sent, in its order.
fn open_all(input: &[u8]) -> bool {
    let ((mut opener, keys), mut input, mut sent) = (ends(), input.to_vec(), SENT.iter());
    let mut rest = &mut input[..];
    while let Ok(Some(header)) = Header::of_whole_record(rest) {
        assert!(header.record_bytes() <= MAX_RECORD_BYTES);
        let record;
        (record, rest) = rest.split_at_mut(header.record_bytes());
        assert_eq!(Header::of_whole_record(&record[..record.len() - 1]), Ok(None));
        let Some(key) = keys.iter().find(|key| key.mark == header.mark) else { return false };
        let Ok(body) = opener.open(key, record) else { return false };
        assert_eq!(Some(&(header.kind, body)), sent.next());
    }
    rest.is_empty() && sent.len() == 0
}
