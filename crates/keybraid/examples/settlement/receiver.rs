//! Receives one settlement stream. It collects each key that the stream names, and stops at the
//! first message that is missing, repeated, altered or from another stream.

mod stream;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Parser;
use keybraid_client::Uuid;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use stream::{Application, Cipher, Message, WAIT, insist};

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

    let collect = async |id| insist(|| client.collect_key(&args.application.peer, id)).await;

    let mut opening = receive(&mut socket, 0).await?;
    socket.write_all(WAIT.as_bytes()).await?;
    let key = collect(opening.key_id).await?;
    let challenge = if key.possible_repeat { Uuid::new_v4() } else { Uuid::nil() };
    let mut cipher = Cipher::new([key.id, Uuid::nil()], key)?;
    open(&cipher, &mut opening)?;
    socket.write_all(format!("{challenge}\n").as_bytes()).await?;
    cipher.stream[1] = challenge;

    let (mut keys, mut payments) = (1, 0);
    loop {
        let mut message = receive(&mut socket, payments + 1).await?;
        let is_new = message.key_id != cipher.key_id;
        if is_new {
            (cipher, keys) = (Cipher::new(cipher.stream, collect(message.key_id).await?)?, keys + 1);
        }
        let payment = open(&cipher, &mut message)?;
        if payment.is_empty() {
            break;
        }
        if is_new || payments == 0 {
            println!("key {} opens {:?}", cipher.key_id, String::from_utf8_lossy(payment));
        }
        payments += 1;
    }
    client.close().await;
    println!("received {payments} payments under {keys} keys");
    Ok(())
}

async fn receive(socket: &mut BufReader<TcpStream>, sequence: u64) -> Result<Message> {
    let mut line = String::new();
    socket.take(MAX_LINE_BYTES).read_line(&mut line).await?;
    let message: Message = serde_json::from_str(&line).context("the stream broke off")?;
    ensure!(message.sequence == sequence, "message {sequence} is missing");
    Ok(message)
}

fn open<'a>(cipher: &Cipher, message: &'a mut Message) -> Result<&'a mut [u8]> {
    let (nonce, aad) = cipher.nonce_and_aad(message.sequence);
    let opened = cipher.aead.open_in_place(nonce, aad, &mut message.ciphertext);
    opened.map_err(|_| anyhow!("message {} was altered", message.sequence))
}
