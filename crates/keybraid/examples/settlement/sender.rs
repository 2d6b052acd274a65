//! Sends made-up payments under AES-256-GCM, with a new key each second. Without one, it waits.

mod stream;

use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use keybraid_client::{Client, Error, Key, Uuid};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use stream::{Application, Cipher, Message, WAIT, insist};

const KEY_LIFE: Duration = Duration::from_secs(1);
const PAYMENT_INTERVAL: Duration = Duration::from_millis(20);
/// A receiver that says nothing for this long is taken to be unable to, as on a one-way line.
const ANSWER_WITHIN: Duration = Duration::from_secs(5);

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    application: Application,
    /// The receiver's address
    #[arg(long)]
    to: String,
    /// Stop after using this many keys
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    keys: u64,
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    let mut socket = TcpStream::connect(&args.to).await.context("cannot reach the receiver")?;
    socket.set_nodelay(true)?;
    let (client, peer) = (args.application.client()?, args.application.peer);
    let key = insist(|| client.new_key(&peer)).await?;
    let (mut cipher, mut answer) = (Cipher::new([key.id, Uuid::nil()], key)?, String::new());
    send(&mut socket, &cipher, 0, Vec::new()).await?;
    let mut answers = BufReader::new(&mut socket);
    let _ = timeout(ANSWER_WITHIN, answers.read_line(&mut answer)).await;
    if answer == WAIT {
        answer.clear();
        answers.read_line(&mut answer).await?;
        cipher.stream[1] = answer.trim_end().parse().context("the receiver has gone")?;
    }

    let (supply, mut next_key) = mpsc::channel(1);
    tokio::spawn(fetch_ahead(client, peer, args.keys - 1, supply));

    let (mut payments, mut gaps) = (0, 0);
    for used in 1..=args.keys {
        if used > 1 {
            if next_key.is_empty() {
                gaps += 1;
                println!("no key: holding payments");
            }
            cipher = Cipher::new(cipher.stream, next_key.recv().await.context("the key supply ended")??)?;
        }
        println!("sending under key {}", cipher.key_id);
        let expiry = Instant::now() + KEY_LIFE;
        while Instant::now() < expiry {
            let payment = format!("pay {} EUR to account {}", 100 + payments % 900, payments % 48);
            payments += 1;
            send(&mut socket, &cipher, payments, payment.into()).await?;
            sleep(PAYMENT_INTERVAL).await;
        }
    }
    send(&mut socket, &cipher, payments + 1, Vec::new()).await?;
    println!("sent {payments} payments under {} keys with {gaps} gaps", args.keys);
    Ok(())
}

/// Gets each key while the one before is in use, so that a slow rekey does not hold up a payment.
async fn fetch_ahead(client: Client, peer: String, count: u64, supply: mpsc::Sender<Result<Key, Error>>) {
    for _ in 0..count {
        let Ok(slot) = supply.reserve().await else { return };
        slot.send(insist(|| client.new_key(&peer)).await);
    }
}

async fn send(socket: &mut TcpStream, cipher: &Cipher, sequence: u64, mut text: Vec<u8>) -> Result<()> {
    let (nonce, aad) = cipher.nonce_and_aad(sequence);
    cipher.aead.seal_in_place_append_tag(nonce, aad, &mut text)?;
    let line = serde_json::to_string(&Message { key_id: cipher.key_id, sequence, ciphertext: text })? + "\n";
    socket.write_all(line.as_bytes()).await.context("the receiver has gone")
}
