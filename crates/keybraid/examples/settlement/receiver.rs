//! Receives one settlement stream. It collects each key that the stream names, and stops at the
//! first message that is missing, repeated or altered.

mod stream;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Parser;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::net::TcpListener;

use stream::{Application, Cipher, Message};

const MAX_LINE_BYTES: u64 = 4096;

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    application: Application,
    #[arg(long, default_value = "127.0.0.1:7100")]
    listen: String,
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    let client = args.application.client()?;
    let listener = TcpListener::bind(&args.listen).await?;
    println!("listening on {}", listener.local_addr()?);
    let mut socket = BufReader::new(listener.accept().await?.0);

    let (mut current, mut keys, mut sequence) = (None::<Cipher>, 0, 0);
    loop {
        let mut line = String::new();
        (&mut socket).take(MAX_LINE_BYTES).read_line(&mut line).await?;
        let mut message: Message = serde_json::from_str(&line).context("the stream broke off")?;
        ensure!(message.sequence == sequence, "message {sequence} is missing");

        let kept = current.take().filter(|cipher| cipher.key_id == message.key_id);
        let is_new = kept.is_none();
        let cipher = current.insert(match kept {
            Some(cipher) => cipher,
            None => Cipher::new(client.collect_key(&args.application.peer, message.key_id).await?)?,
        });
        let (nonce, aad) = cipher.nonce_and_aad(sequence);
        let opened = cipher.aead.open_in_place(nonce, aad, &mut message.ciphertext);
        let payment = opened.map_err(|_| anyhow!("message {sequence} was altered"))?;
        if payment.is_empty() {
            println!("received {sequence} payments under {keys} keys");
            return Ok(());
        }
        if is_new {
            keys += 1;
            println!("key {} opens {:?}", cipher.key_id, String::from_utf8_lossy(payment));
        }
        sequence += 1;
    }
}
