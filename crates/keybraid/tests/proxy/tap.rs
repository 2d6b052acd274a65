//! Someone between the proxies who has both ends' certificates and the node's key, so that TLS hides nothing.
//! He derives the pair's keys as `FORMAT.md` says, opens each record, and seals it again for the other end.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};

use aws_lc_rs::hmac;
use keybraid_proxy::record::{Binding, Direction, HEADER_BYTES, Header, Kind, PairKey, Side};
use keybraid_proxy::{KEYS_PROTOCOL, STREAM_PROTOCOL};
use keybraid_tls::{ServerName, application_client, peer_server};
use keybraid_tunnel::protocol::{Key, Mark};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, split};
use tokio::net::TcpStream;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::rig::{KEY_ID, LISTEN, NODE_KEY, Rig, TAP};

/// What he does to a record with the body [`VICTIM`].
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Attack {
    #[default]
    None,
    Alter,
    /// He makes an `end` of the empty record before it.
    Relabel,
    Replay,
    Drop,
    Reflect,
    /// He sends the same record of the connection before.
    Transplant,
    /// He seals it properly, under the pair's first key.
    GoBack,
    /// With `close_notify`, after so many of its bytes.
    Truncate(usize),
    /// He passes every record on as it came, as he must without the node's key.
    PassOn,
}

pub const VICTIM: &[u8] = b"pay 10";

#[derive(Default)]
pub struct Seen {
    pub attack: Attack,
    keys: BTreeMap<Mark, Arc<PairKey>>,
    pub marks: Vec<Mark>,
    /// The first 16 bytes of the key stream of each record that a proxy sealed, if it has so many.
    pub key_streams: Vec<(Mark, [u8; 16])>,
    last_victim: Vec<u8>,
}

pub type Tap = Arc<Mutex<Seen>>;

pub fn tap(rig: &Rig) -> Tap {
    let (tap, trust, listener) =
        (Tap::default(), rig.ca.trust().unwrap(), keybraid_https::listen(rig.at(TAP)).unwrap());
    let mut as_bob = peer_server(&rig.identity("bob"), &trust).unwrap();
    Arc::make_mut(&mut as_bob).alpn_protocols = vec![KEYS_PROTOCOL.into(), STREAM_PROTOCOL.into()];
    let (as_alice, bob, kept) =
        (application_client(&rig.identity("alice"), &trust, "bob").unwrap(), rig.at(LISTEN), tap.clone());
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let (as_bob, mut as_alice, tap) = (as_bob.clone(), as_alice.clone(), tap.clone());
            tokio::spawn(async move {
                let mut near = TlsAcceptor::from(as_bob).accept(socket).await?;
                let protocol = near.get_ref().1.alpn_protocol().unwrap().to_vec();
                Arc::make_mut(&mut as_alice).alpn_protocols = vec![protocol.clone()];
                let socket = TcpStream::connect(bob).await?;
                let mut far =
                    TlsConnector::from(as_alice).connect(ServerName::from(bob.ip()), socket).await?;
                if protocol == KEYS_PROTOCOL {
                    let (near, far) = (split(near), split(far));
                    return tokio::select! {
                        ended = overhear(near.0, far.1, &tap) => ended,
                        ended = overhear(far.0, near.1, &tap) => ended,
                    };
                }
                far.write_u128(near.read_u128().await?).await?;
                let bindings =
                    [Binding::of(near.get_ref().1).unwrap(), Binding::of(far.get_ref().1).unwrap()];
                let ((near, far), (to_near, to_far)) =
                    ((split(near), split(far)), (unbounded_channel(), unbounded_channel()));
                tokio::spawn(write(to_near.1, near.1));
                tokio::spawn(write(to_far.1, far.1));
                let [there, back] = [[0, 1], [1, 0]].map(|order| order.map(|at| bindings[at].clone()));
                tokio::select! {
                    ended = meddle(near.0, Side::Caller, there, [&to_far.0, &to_near.0], &tap) => ended,
                    ended = meddle(far.0, Side::Called, back, [&to_near.0, &to_far.0], &tap) => ended,
                }
            });
        }
    });
    kept
}

async fn write(mut queue: UnboundedReceiver<Vec<u8>>, mut to: impl AsyncWrite + Unpin) -> io::Result<()> {
    while let Some(bytes) = queue.recv().await {
        to.write_all(&bytes).await?;
        to.flush().await?;
    }
    to.shutdown().await
}

async fn overhear(
    from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    tap: &Tap,
) -> io::Result<()> {
    let mut lines = BufReader::new(from).lines();
    while let Some(line) = lines.next_line().await? {
        let message: Value = serde_json::from_str(&line)?;
        if let Some(nonce) = message["says"]["offer"]["nonce"].as_str() {
            let [round, nonce] =
                [message["round"].as_str().unwrap(), nonce].map(|it| hex::decode(it).unwrap());
            let name = message["tunnel"].as_str().unwrap().as_bytes();
            let parts = [
                b"keybraid tunnel 1",
                &b"key"[..],
                name,
                b"alice",
                b"bob",
                &round,
                &nonce,
                KEY_ID.as_bytes(),
            ];
            let text = parts.map(|part| [&(part.len() as u64).to_be_bytes(), part].concat()).concat();
            let key = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &NODE_KEY), &text);
            let key = PairKey::from(serde_json::from_value::<Key>(hex::encode(key).into())?);
            let (mut seen, mark) = (tap.lock().unwrap(), key.mark);
            if seen.keys.insert(mark, key.into()).is_none() {
                seen.marks.push(mark);
            }
        }
        to.write_all((line + "\n").as_bytes()).await?;
        to.flush().await?;
    }
    Ok(())
}

async fn meddle(
    mut from: impl AsyncRead + Unpin,
    side: Side,
    bindings: [Binding; 2],
    [onward, back]: [&UnboundedSender<Vec<u8>>; 2],
    tap: &Tap,
) -> io::Result<()> {
    let ([mut opener, mut sealer], mut bytes) = (bindings.map(|it| Direction::new(it, side)), Vec::new());
    loop {
        let Some(header) = Header::of_whole_record(&bytes).unwrap() else {
            if from.read_buf(&mut bytes).await? == 0 {
                return Ok(());
            }
            continue;
        };
        let (original, mut seen) =
            (Vec::from_iter(bytes.drain(..header.record_bytes())), tap.lock().unwrap());
        let (key, mut copy) = (seen.keys[&header.mark].clone(), original.clone());
        let body = opener.open(&key, &mut copy).expect("the format says how to open it");
        if body.len() >= 16 {
            seen.key_streams
                .push((key.mark, std::array::from_fn(|at| body[at] ^ original[HEADER_BYTES + at])));
        }
        let attack = if body == VICTIM || seen.attack == Attack::PassOn { seen.attack } else { Attack::None };
        let mut record = match attack {
            Attack::GoBack => sealer.sealed(&seen.keys[&seen.marks[0]], header.kind, body),
            Attack::Relabel => sealer.sealed(&key, Kind::Data, b""),
            _ => sealer.sealed(&key, header.kind, body),
        };
        match attack {
            Attack::None if body == VICTIM => seen.last_victim = record.clone(),
            Attack::None | Attack::GoBack => {}
            Attack::Alter => record[HEADER_BYTES + 4] ^= b'1' ^ b'9',
            Attack::Relabel => record[0] = Kind::End as u8,
            Attack::Replay => record = record.repeat(2),
            Attack::Drop => record = sealer.sealed(&key, Kind::Data, b"the next"),
            Attack::Reflect => {
                let _ = back.send(original);
                continue;
            }
            Attack::Transplant => record = seen.last_victim.clone(),
            Attack::Truncate(length) => {
                return onward.send(record[..length].to_vec()).map_err(io::Error::other);
            }
            Attack::PassOn => record = original,
        }
        let _ = onward.send(record);
    }
}
