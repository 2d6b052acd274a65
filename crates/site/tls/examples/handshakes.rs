//! Times handshakes between two nodes, in memory, with the server's key in a file or a token.
//!
//! Usage: handshakes [--rsa] [PKCS11_URI]

use std::time::{Duration, Instant};

use keybraid_tls::{Authority, KeyKind, Pem, Role, SigningRequest, peer_client, peer_server};
use rustls::{ClientConnection, Connection, ServerConnection};

const HANDSHAKES: usize = 1000;

/// Returns how long `to` took over what `from` had to send.
fn pass(from: &mut Connection, to: &mut Connection) -> Result<Duration, Box<dyn std::error::Error>> {
    let mut bytes = Vec::new();
    while from.write_tls(&mut bytes)? > 0 {}
    let (began, mut rest) = (Instant::now(), &bytes[..]);
    while !rest.is_empty() {
        to.read_tls(&mut rest)?;
        to.process_new_packets()?;
    }
    Ok(began.elapsed())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let kind = if std::env::args().any(|word| word == "--rsa") { KeyKind::Rsa3072 } else { KeyKind::P256 };
    let key = match std::env::args().find(|word| keybraid_tls::is_uri(word)) {
        Some(uri) => kind.generate_in(&uri).map(|()| uri.into())?,
        None => kind.generate()?,
    };
    let ca = Authority::create("example")?;
    let request = SigningRequest::from_pem(&SigningRequest::write(&key, Role::Node, "west", &[])?)?;
    let server = peer_server(&Pem { cert: ca.sign(&request, &[])?, key }.credentials()?, &ca.trust()?)?;
    let client = peer_client(&ca.issue(Role::Node, "east", &[])?.credentials()?, &ca.trust()?, "west")?;

    let mut times = Vec::new();
    for _ in 0..HANDSHAKES {
        let mut client = Connection::from(ClientConnection::new(client.clone(), "west".try_into()?)?);
        let (mut server, mut time) =
            (Connection::from(ServerConnection::new(server.clone())?), Duration::ZERO);
        while server.is_handshaking() {
            time += pass(&mut client, &mut server)?;
            pass(&mut server, &mut client)?;
        }
        times.push(time.as_micros());
    }
    times.sort_unstable();
    let [median, slow] = [50, 99].map(|percent| times[HANDSHAKES * percent / 100]);
    println!("The server's part: median {median} µs, 99th percentile {slow} µs");
    Ok(())
}
