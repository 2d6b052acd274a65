//! strongSwan's control protocol.

use std::io;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::time::sleep;
use zeroize::Zeroizing;

const COMMAND: u8 = 0;
const RESPONSE: u8 = 1;
const REGISTER: u8 = 3;
const REGISTERED: u8 = 5;
const EVENT: u8 = 7;

const SECTION: u8 = 1;
const SECTION_END: u8 = 2;
const VALUE: u8 = 3;
const LIST: u8 = 4;
const ITEM: u8 = 5;
const LIST_END: u8 = 6;

/// strongSwan's own limit.
const MAX_PACKET_BYTES: u32 = 512 << 10;
const MAX_DEPTH: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Value {
    Bytes(Zeroizing<Vec<u8>>),
    List(Vec<Vec<u8>>),
    Section(Section),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Section(pub Vec<(String, Value)>);

impl Section {
    pub fn with(self, name: &str, bytes: impl AsRef<[u8]>) -> Self {
        self.and(name, Value::Bytes(bytes.as_ref().to_vec().into()))
    }

    pub fn with_section(self, name: &str, section: Self) -> Self {
        self.and(name, Value::Section(section))
    }

    pub fn and(mut self, name: &str, value: Value) -> Self {
        self.0.push((name.into(), value));
        self
    }

    pub fn get(&self, name: &str) -> Option<&Value> {
        self.0.iter().find(|(other, _)| other == name).map(|(_, value)| value)
    }

    pub fn text(&self, name: &str) -> Option<&str> {
        if let Value::Bytes(bytes) = self.get(name)? { str::from_utf8(bytes).ok() } else { None }
    }

    pub fn list(&self, name: &str) -> impl Iterator<Item = &str> {
        let items = if let Some(Value::List(items)) = self.get(name) { &items[..] } else { &[] };
        items.iter().filter_map(|item| str::from_utf8(item).ok())
    }

    pub fn sections(&self) -> impl Iterator<Item = (&str, &Self)> {
        self.0.iter().filter_map(|(name, value)| match value {
            Value::Section(section) => Some((&**name, section)),
            _ => None,
        })
    }

    pub fn section(&self, name: &str) -> Option<&Self> {
        self.sections().find(|(other, _)| *other == name).map(|(_, section)| section)
    }

    pub fn encode(&self, out: &mut Vec<u8>) -> Result<()> {
        for (name, value) in &self.0 {
            match value {
                Value::Bytes(bytes) => {
                    put_name(out, VALUE, name)?;
                    put_bytes(out, bytes)?;
                }
                Value::List(items) => {
                    put_name(out, LIST, name)?;
                    for item in items {
                        out.push(ITEM);
                        put_bytes(out, item)?;
                    }
                    out.push(LIST_END);
                }
                Value::Section(section) => {
                    put_name(out, SECTION, name)?;
                    section.encode(out)?;
                    out.push(SECTION_END);
                }
            }
        }
        Ok(())
    }

    pub fn decode(mut bytes: &[u8]) -> Result<Self> {
        Self::take(&mut bytes, 0).context("strongSwan sent a malformed message")
    }

    fn take(bytes: &mut &[u8], depth: usize) -> Option<Self> {
        let mut section = Self::default();
        loop {
            let kind = match bytes.split_off_first().copied() {
                None => return (depth == 0).then_some(section),
                Some(SECTION_END) => return (depth > 0).then_some(section),
                Some(kind) => kind,
            };
            let name = str::from_utf8(take_counted(bytes, 1)?).ok()?;
            let value = match kind {
                VALUE => Value::Bytes(take_counted(bytes, 2)?.to_vec().into()),
                SECTION if depth < MAX_DEPTH => Value::Section(Self::take(bytes, depth + 1)?),
                LIST => {
                    let mut items = Vec::new();
                    loop {
                        match *bytes.split_off_first()? {
                            ITEM => items.push(take_counted(bytes, 2)?.to_vec()),
                            LIST_END => break Value::List(items),
                            _ => return None,
                        }
                    }
                }
                _ => return None,
            };
            section = section.and(name, value);
        }
    }
}

fn put_name(out: &mut Vec<u8>, kind: u8, name: &str) -> Result<()> {
    out.extend([kind, name.len().try_into().context("a name is over 255 bytes")?]);
    out.extend(name.as_bytes());
    Ok(())
}

fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) -> Result<()> {
    out.extend(u16::try_from(bytes.len()).context("a value is over 65,535 bytes")?.to_be_bytes());
    out.extend(bytes);
    Ok(())
}

/// Bytes that follow their count, which is `width` bytes long.
fn take_counted<'a>(bytes: &mut &'a [u8], width: usize) -> Option<&'a [u8]> {
    let count = bytes.split_off(..width)?.iter().fold(0, |count, &byte| count << 8 | usize::from(byte));
    bytes.split_off(..count)
}

/// Runs one command on a connection of its own. Returns the events named that came meanwhile, and the response.
pub(super) async fn call(
    socket: &Path,
    command: &str,
    message: &Section,
    event: Option<&str>,
) -> Result<(Vec<Section>, Section)> {
    let mut stream = connect(socket).await.with_context(|| socket.display().to_string())?;
    if let Some(event) = event {
        send(&mut stream, REGISTER, event, &Section::default()).await?;
        ensure!(receive(&mut stream).await? == [REGISTERED], "it has no event {event}");
    }
    send(&mut stream, COMMAND, command, message).await?;
    let mut events = Vec::new();
    loop {
        match receive(&mut stream).await?.split_first() {
            Some((&EVENT, mut rest)) => {
                take_counted(&mut rest, 1).context("an event has no name")?;
                events.push(Section::decode(rest)?);
            }
            Some((&RESPONSE, rest)) => {
                let response = Section::decode(rest)?;
                ensure!(
                    response.text("success") != Some("no"),
                    "{}",
                    response.text("errmsg").unwrap_or("refused")
                );
                return Ok((events, response));
            }
            _ => bail!("it has no such command"),
        }
    }
}

/// strongSwan's queue for callers is short, and a full one fails a connection that may not block.
async fn connect(socket: &Path) -> io::Result<UnixStream> {
    loop {
        match UnixStream::connect(socket).await {
            Err(cause) if cause.kind() == io::ErrorKind::WouldBlock => sleep(Duration::from_millis(1)).await,
            connected => return connected,
        }
    }
}

async fn send(stream: &mut UnixStream, kind: u8, name: &str, message: &Section) -> Result<()> {
    // Room enough that a key is not left behind by growing.
    let mut packet = Zeroizing::new(Vec::with_capacity(1024));
    put_name(&mut packet, kind, name)?;
    message.encode(&mut packet)?;
    stream.write_u32(packet.len().try_into()?).await?;
    Ok(stream.write_all(&packet).await?)
}

async fn receive(stream: &mut UnixStream) -> Result<Vec<u8>> {
    let length = stream.read_u32().await?;
    ensure!(length <= MAX_PACKET_BYTES, "it sent {length} bytes at once");
    let mut packet = vec![0; length as usize];
    stream.read_exact(&mut packet).await?;
    Ok(packet)
}
