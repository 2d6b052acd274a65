//! A node's number is in the ID of every key that it issues, and in its stored records. So a data folder
//! keeps the number that it was first used under.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use keybraid_core::NodeId;

const FILE: &str = "node-number.txt";

/// Returns whether the folder has a number.
pub fn check(data: &Path, NodeId(number): NodeId) -> Result<bool> {
    let path = data.join(FILE);
    let noted = match std::fs::read_to_string(&path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => return Ok(false),
        noted => noted.with_context(|| path.display().to_string())?,
    };
    ensure!(
        noted.trim().parse() == Ok(number),
        "{} says that this node is number {:?}, but the map has it at {number}. Put the map's nodes back in order",
        path.display(),
        noted.trim()
    );
    Ok(true)
}

/// A full disk must not keep the node from starting.
pub fn note(data: &Path, NodeId(number): NodeId) {
    if let Err(cause) = keybraid_tls::replace_file(&data.join(FILE), &format!("{number}\n")) {
        tracing::warn!("cannot note the node's number: {cause}");
    }
}
