//! The applications of `tests/timing.sh`. Every byte is checked.
//!
//! `serve ADDRESS`, `bulk ADDRESS CONNECTIONS SECONDS`, `echo ADDRESS SECONDS` or `pairs FIRST_ADDRESS PORTS SECONDS`

use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::{JoinSet, yield_now};
use tokio::time::sleep;

/// A prime, so that a lost or repeated piece shows.
const PERIOD: usize = 262_147;
const PIECE: usize = 128 << 10;
const MESSAGE: usize = 200;

static PATTERN: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut bytes = vec![0; PERIOD];
    StdRng::seed_from_u64(1).fill_bytes(&mut bytes);
    bytes.repeat(2)
});

fn pattern(from: usize, length: usize) -> &'static [u8] {
    &PATTERN[from % PERIOD..][..length]
}

async fn answer(mut socket: TcpStream) -> Result<()> {
    socket.set_nodelay(true)?;
    let (is_echo, mut count) = (socket.read_u8().await? == 1, 0);
    socket.write_u8(0).await?;
    loop {
        socket.readable().await?;
        let mut room = Vec::with_capacity(if is_echo { MESSAGE } else { PIECE });
        if socket.read_buf(&mut room).await? == 0 {
            return Ok(socket.write_u64(count as u64).await?);
        }
        ensure!(room == pattern(count, room.len()), "wrong bytes after {count}");
        count += room.len();
        if is_echo { socket.write_all(&room).await? } else { yield_now().await }
    }
}

async fn open(addresses: impl Iterator<Item = SocketAddr>, is_echo: bool) -> Result<Vec<TcpStream>> {
    let open = |address| async move {
        let mut socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        socket.write_u8(is_echo.into()).await?;
        socket.read_u8().await.map(|_| socket)
    };
    Ok(JoinSet::from_iter(addresses.map(open)).join_all().await.into_iter().collect::<Result<_, _>>()?)
}

async fn finish(mut socket: TcpStream, count: usize) -> Result<usize> {
    socket.shutdown().await?;
    ensure!(socket.read_u64().await? == count as u64, "bytes were lost");
    Ok(count)
}

async fn pour(mut socket: TcpStream, until: Instant) -> Result<usize> {
    let mut count = 0;
    while Instant::now() < until {
        count += socket.write(pattern(count, PIECE)).await?;
        yield_now().await;
    }
    finish(socket, count).await
}

async fn echo(mut socket: TcpStream, pause: Duration, until: Instant) -> Result<Vec<Duration>> {
    let (mut waits, mut reply) = (Vec::new(), [0; MESSAGE]);
    while Instant::now() < until {
        if !pause.is_zero() {
            sleep(pause.mul_f64(2.0 * rand::random::<f64>())).await;
        }
        let (began, message) = (Instant::now(), pattern(waits.len() * MESSAGE, MESSAGE));
        socket.write_all(message).await?;
        socket.read_exact(&mut reply).await?;
        waits.push(began.elapsed());
        ensure!(reply == message, "a wrong reply");
    }
    finish(socket, waits.len() * MESSAGE).await.map(|_| waits)
}

fn print_waits(mut waits: Vec<Duration>) {
    waits.sort();
    let [median, high, worst] =
        [0.5, 0.99, 1.0].map(|part| waits[((waits.len() - 1) as f64 * part) as usize].as_micros());
    println!("{} round trips: median {median} us, 99% {high} us, worst {worst} us", waits.len());
}

async fn run(mode: String, address: SocketAddr, numbers: Vec<u16>) -> Result<()> {
    let after = |seconds: u16| Instant::now() + Duration::from_secs(seconds.into());
    match (&*mode, &*numbers) {
        ("serve", []) => {
            let listener = keybraid_https::listen(address)?;
            loop {
                let socket = listener.accept().await?.0;
                tokio::spawn(async { answer(socket).await.inspect_err(|cause| eprintln!("{cause}")) });
            }
        }
        ("bulk", &[connections, seconds]) => {
            let first = Instant::now();
            let sockets = open((0..connections).map(|_| address), false).await?;
            let (began, until) = (Instant::now(), after(seconds));
            let counts = JoinSet::from_iter(sockets.into_iter().map(|it| pour(it, until))).join_all().await;
            let rate = counts.into_iter().sum::<Result<usize>>()? as f64 / began.elapsed().as_secs_f64();
            println!("{:.0} MB/s, opened in {} ms", rate / 1e6, (began - first).as_millis());
        }
        ("echo", &[seconds]) => {
            let socket = open([address].into_iter(), true).await?.remove(0);
            print_waits(echo(socket, Duration::ZERO, after(seconds)).await?);
        }
        ("pairs", &[ports, seconds]) => {
            let sockets = open((0..ports).map(|at| (address.ip(), address.port() + at).into()), true).await?;
            // The first sends 1,000 messages a second, the tenth 100, and none fewer than one.
            let pauses = (1..).map(|rank: u64| Duration::from_millis(rank.min(1000)));
            let until = after(seconds);
            let all =
                JoinSet::from_iter(sockets.into_iter().zip(pauses).map(|(it, pause)| echo(it, pause, until)));
            print_waits(all.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat());
        }
        _ => bail!("the top of its source says how to call it"),
    }
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    let words = Vec::from_iter(std::env::args());
    let [_, mode, address, numbers @ ..] = &words[..] else { bail!("it needs a mode and an address") };
    let numbers = numbers.iter().map(|it| it.parse()).collect::<Result<_, _>>()?;
    tokio::spawn(run(mode.clone(), address.parse()?, numbers)).await?
}
