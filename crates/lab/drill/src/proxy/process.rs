//! The proxy's process: takes a drill's orders from standard input.

use std::collections::{BTreeMap, HashMap};
use std::net::{Ipv4Addr, TcpListener};

use anyhow::{Result, bail};
use keybraid_core::MachineId;
use tokio::io::{stdin, stdout};

use super::bridge::Bridges;
use super::{Order, receive, send};

/// Returns once the drill has ended.
pub async fn run_proxy() -> Result<()> {
    let (mut orders, mut answers) = (stdin(), stdout());
    let (mut ports, mut addresses) = (BTreeMap::new(), HashMap::new());
    for machine in receive::<Vec<MachineId>>(&mut orders).await? {
        let port = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        addresses.insert(machine, port.local_addr()?);
        ports.insert(machine, port);
    }
    send(&mut answers, &addresses).await?;
    let Ok(Order::Serve { dir, seed }) = receive(&mut orders).await else { return Ok(()) };
    let bridges = Bridges::start(ports, &dir, seed)?;
    loop {
        send(&mut answers, &bridges.take_packets()).await?;
        match receive(&mut orders).await {
            Ok(Order::Interfere(interference)) => bridges.interfere(interference),
            Ok(Order::Lay { id, line, struck }) => bridges.lines().lay(id, line, struck),
            Ok(Order::Lift { id }) => bridges.lines().lift(id),
            Ok(Order::Report) => {}
            Ok(Order::Serve { .. }) => bail!("the proxy serves one network"),
            Err(_) => return Ok(()),
        }
    }
}
