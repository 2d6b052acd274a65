//! Pins what passes between machines, so that neighbouring releases go on reading each other.
//!
//! Each line of `golden.txt` has a type, real bytes of it, and what they mean. Never change the bytes.
//! A new field changes only the meaning, where it shows as zero. A new kind needs a new line.

use std::fmt::Debug;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::encoding::{decode, encode};
use crate::machine::messages::{Call, Order, ToPartner};
use crate::wire::{Confirmation, Packet};

const GOLDEN: &str = include_str!("golden.txt");

fn meaning<T: Serialize + DeserializeOwned + Debug>(bytes: &[u8]) -> String {
    let value: T = decode(bytes).expect("released bytes can be read");
    let meaning = format!("{value:?}");
    assert_eq!(format!("{:?}", decode::<T>(&encode(&value)).unwrap()), meaning);
    meaning
}

#[test]
fn released_bytes_keep_their_meaning() {
    for line in GOLDEN.lines() {
        let [kind, bytes, expected] = line.splitn(3, ' ').collect::<Vec<_>>()[..] else { panic!("{line}") };
        let read = match kind {
            "Packet" => meaning::<Packet>,
            "Confirmation" => meaning::<Confirmation>,
            "ToPartner" => meaning::<ToPartner>,
            "Order" => meaning::<Order>,
            "Call" => meaning::<Call>,
            other => panic!("no type is named {other}"),
        };
        assert_eq!(read(&hex::decode(bytes).unwrap()), expected, "{bytes}");
    }
}

#[test]
fn a_packets_head_shows_whether_it_vouches() {
    for line in GOLDEN.lines().filter_map(|line| line.strip_prefix("Packet ")) {
        let (bytes, meaning) = line.split_once(' ').unwrap();
        let vouches = meaning.starts_with("Witness(") || meaning.contains("body: Proof");
        assert_eq!(Packet::vouches(&hex::decode(bytes).unwrap()), vouches, "{meaning}");
    }
}

#[test]
fn every_kind_has_golden_bytes() {
    let words = |text: &'static str| text.split(|c: char| !c.is_alphanumeric());
    let pinned: Vec<_> = words(GOLDEN).collect();
    for source in
        [include_str!("wire.rs"), include_str!("wire/machine.rs"), include_str!("machine/messages.rs")]
    {
        let enums = source.split(" enum ").skip(1).filter_map(|rest| Some(rest.split_once("\n}")?.0));
        let kinds = enums.flat_map(str::lines).filter_map(|line| words(line.strip_prefix("    ")?).next());
        for kind in kinds.filter(|kind| kind.starts_with(char::is_uppercase)) {
            assert!(pinned.contains(&kind), "golden.txt has no {kind}");
        }
    }
}
