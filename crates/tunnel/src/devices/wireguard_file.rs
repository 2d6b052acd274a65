//! WireGuard's own file, as `wg`, `wg-quick` and `systemd-networkd` read it. Loading it replaces the agent's keys, and the
//! kernel cannot see that. So it must be harmless by itself. No error quotes it, since it holds keys.

use anyhow::{Context, Result};
use ipnet::IpNet;
use zeroize::Zeroizing;

use super::rules::subnet;
use crate::protocol::Mark;

#[derive(Default)]
pub struct File {
    /// `wg-quick` then writes the agent's key into it.
    saves_itself: bool,
    pub(super) peers: Vec<FilePeer>,
}

#[derive(Default)]
pub(super) struct FilePeer {
    pub public_key: String,
    preshared_key: Zeroizing<String>,
    pub allowed_ips: Vec<IpNet>,
}

/// Why loading a file at both ends could pass traffic for a peer.
pub(super) struct Flaw {
    pub advice: String,
    /// The file keeps no key of this end's own, or the other end's is known to have the same one.
    pub is_certain: bool,
}

/// So many letters of base64 are 36 bits.
const TAG_LETTERS: usize = 6;

impl File {
    pub fn parse(text: &str) -> Result<Self> {
        let (mut file, mut is_in_peer) = (Self::default(), false);
        for (number, line) in (1..).zip(text.lines()) {
            let line = line.split('#').next().unwrap_or_default().trim();
            if line.starts_with('[') {
                is_in_peer = ["[peer]", "[wireguardpeer]"].contains(&&*word(line));
                file.peers.extend(is_in_peer.then(FilePeer::default));
            }
            let Some((name, value)) = line.split_once('=') else { continue };
            let (name, value) = (word(name), value.trim());
            match (&*name, file.peers.last_mut().filter(|_| is_in_peer)) {
                ("saveconfig", None) => file.saves_itself = value.eq_ignore_ascii_case("true"),
                ("publickey", Some(peer)) => peer.public_key = value.into(),
                ("presharedkey", Some(peer)) => peer.preshared_key = Zeroizing::new(value.into()),
                ("allowedips", Some(peer)) => {
                    for text in value.split([',', ' ', '\t']).filter(|it| !it.is_empty()) {
                        let found = subnet(text).ok();
                        peer.allowed_ips.push(found.with_context(|| format!("line {number} has no subnet"))?);
                    }
                }
                _ => {}
            }
        }
        Ok(file)
    }

    fn keys<'a>(&'a self, public_key: &'a str) -> impl Iterator<Item = &'a str> {
        self.peers.iter().filter(move |it| it.public_key == public_key).map(|it| it.preshared_key.as_str())
    }

    /// Of the key that loading it leaves the peer with.
    pub(super) fn mark(&self, public_key: &str) -> Option<Mark> {
        self.keys(public_key).last().map(|key| Mark::of(key.as_bytes()))
    }

    /// A key that begins as the peer's public key does cannot be the one that the other end's file must have.
    pub(super) fn flaw(&self, public_key: &str, others_key: Option<Mark>) -> Option<Flaw> {
        let tag = public_key.get(..TAG_LETTERS)?;
        let keys = || self.keys(public_key);
        if self.saves_itself {
            let advice = "remove `SaveConfig`, which would save a key that both ends have".into();
            return Some(Flaw { advice, is_certain: true });
        }
        keys().any(|key| !key.starts_with(tag)).then(|| Flaw {
            advice: format!(
                "its peer needs a `PresharedKey` that begins as its `PublicKey` does, so that the two ends' \
                 files share none. Make one with: wg genpsk | sed 's|^.\\{{{TAG_LETTERS}\\}}|{tag}|'"
            ),
            // WireGuard takes all zeros for none.
            is_certain: keys().any(|key| key.trim_matches(['A', '=']).is_empty())
                || others_key == self.mark(public_key),
        })
    }
}

/// `wg` ignores case and spaces in a name.
fn word(text: &str) -> String {
    String::from_iter(text.split_whitespace()).to_ascii_lowercase()
}

#[cfg(test)]
mod tests {
    use super::*;

    const EAST: &str = "EcmFI3jVwf0RnapgMD5598Ny6bJq+OvCK4Ck81+jB0w=";

    /// K490
    #[test]
    fn a_file_is_refused_unless_loading_it_leaves_the_peer_a_key_of_this_ends_own() {
        let own = "presharedkey=EcmFI3AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA= # Not the other end's.";
        for (text, is_refused) in [
            (format!("[Peer]\r\n{own}\r\nPublicKey = {EAST}"), false),
            (format!("[WireGuardPeer]\nPublicKey={EAST}\n{own}\n[Peer]\nPublicKey = another"), false),
            (String::new(), false),
            (format!("[Peer]\nPublicKey = {EAST}"), true),
            (format!("[ Peer ]\nPublic Key = {EAST}"), true),
            (format!("[Peer]\nPublicKey = {EAST}\n#{own}"), true),
            (format!("[Peer]\nPublicKey = {EAST}\n{}", own.replace("Ecm", "Any")), true),
            (format!("[Peer]\nPublicKey = {EAST}\n[Peer]\n{own}"), true),
            (format!("[Interface]\nSaveConfig = true\n[Peer]\nPublicKey = {EAST}\n{own}"), true),
        ] {
            assert_eq!(File::parse(&text).unwrap().flaw(EAST, None).is_some(), is_refused, "{text}");
        }
    }
}
