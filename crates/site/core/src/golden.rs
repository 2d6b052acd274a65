//! Pins what passes between machines, so that neighbouring releases go on reading each other.
//!
//! Beside each file of messages is a `.golden` file. Each of its lines has a type, real bytes of it, and what they
//! mean. Never change released bytes. A new field changes only the meaning, where it shows as zero.
//! A new kind needs a new line.

use std::fmt::Debug;
use std::fs;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::encoding::{decode, encode};
use crate::machine::messages::{Call, Order, ToPartner};
use crate::wire::{Confirmation, Message, Packet};

/// Every protocol's file with this extension, joined.
fn text_of(extension: &str) -> String {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let wire = fs::read_dir(source.join("wire")).unwrap().map(|entry| entry.unwrap().path());
    wire.filter(|path| path.extension().is_some_and(|it| it == extension))
        .chain([source.join("machine/messages").with_extension(extension)])
        .map(|path| fs::read_to_string(path).unwrap())
        .collect()
}

fn meaning<T: Serialize + DeserializeOwned + Debug>(bytes: &[u8]) -> String {
    let value: T = decode(bytes).expect("released bytes can be read");
    let meaning = format!("{value:?}");
    assert_eq!(format!("{:?}", decode::<T>(&encode(&value)).unwrap()), meaning);
    meaning
}

#[test]
fn released_bytes_keep_their_meaning() {
    for line in text_of("golden").lines() {
        let [kind, bytes, expected] = line.splitn(3, ' ').collect::<Vec<_>>()[..] else { panic!("{line}") };
        let read = match kind {
            "Packet" => meaning::<Packet>,
            "Message" => meaning::<Message>,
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
    for line in text_of("golden").lines().filter_map(|line| line.strip_prefix("Packet ")) {
        let (bytes, meaning) = line.split_once(' ').unwrap();
        let vouches = meaning.contains("body: Proof");
        assert_eq!(Packet::vouches(&hex::decode(bytes).unwrap()), vouches, "{meaning}");
    }
}

#[test]
fn every_kind_has_golden_bytes() {
    fn words(text: &str) -> impl Iterator<Item = &str> {
        text.split(|c: char| !c.is_alphanumeric())
    }
    let (golden, source) = (text_of("golden"), text_of("rs"));
    let pinned: Vec<_> = words(&golden).collect();
    let enums = source.split(" enum ").skip(1).filter_map(|rest| Some(rest.split_once("\n}")?.0));
    let kinds = enums.flat_map(str::lines).filter_map(|line| words(line.strip_prefix("    ")?).next());
    for kind in kinds.filter(|kind| kind.starts_with(char::is_uppercase)) {
        assert!(pinned.contains(&kind), "no golden file has {kind}");
    }
}
