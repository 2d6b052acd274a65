//! Times the line to another machine, and compares their clocks, with no word to either core.

use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Result;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const PINGS: usize = 9;
const LIMIT: Duration = Duration::from_secs(10);

/// Of the median ping.
#[derive(Clone, Copy)]
pub struct Pinged {
    pub round_trip_ms: f64,
    /// How far the other clock is ahead of this one.
    pub ahead_ms: f64,
}

pub async fn ping(mut stream: impl AsyncRead + AsyncWrite + Unpin) -> Result<Pinged> {
    let mut pings = Vec::new();
    for _ in 0..PINGS {
        let (began, sent) = (Instant::now(), unix_micros());
        stream.write_u8(0).await?;
        stream.flush().await?;
        let theirs = stream.read_u64_le().await?;
        let round_trip_ms = began.elapsed().as_secs_f64() * 1000.0;
        pings.push(Pinged {
            round_trip_ms,
            ahead_ms: (theirs as f64 - sent as f64) / 1000.0 - round_trip_ms / 2.0,
        });
    }
    pings.sort_by(|a, b| a.round_trip_ms.total_cmp(&b.round_trip_ms));
    Ok(pings[PINGS / 2])
}

pub(super) async fn answer(mut stream: impl AsyncRead + AsyncWrite + Unpin) {
    let exchange = async {
        for _ in 0..PINGS {
            stream.read_u8().await?;
            stream.write_u64_le(unix_micros()).await?;
            stream.flush().await?;
        }
        std::io::Result::Ok(())
    };
    let _ = tokio::time::timeout(LIMIT, exchange).await;
}

fn unix_micros() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}
