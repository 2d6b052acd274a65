//! Logging in. A token locks after a few wrong PINs, and supervisors restart what fails. So a PIN that a token has
//! refused is noted on disk, and is not tried again.

use std::env::var_os;
use std::fs::{DirBuilder, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use cryptoki::error::{Error as Failure, RvError};
use cryptoki::session::{Session, SessionState, UserType};
use cryptoki::slot::TokenInfo;
use cryptoki::types::RawAuthPin;
use zeroize::Zeroizing;

use super::token::Fault;
use crate::Error;
use crate::certificate::sha256_hex;

const MAX_PIN_BYTES: u64 = 4096;
/// Of a refused PIN's digest. It may be close to the right one, so the note must not single it out.
const NOTED_DIGITS: usize = 4;
/// Ends the note of a refusal that the token says it has counted.
const COUNTED: &str = " counted";

/// By token. Its lock also makes logins take turns.
static REFUSED: Mutex<Vec<(String, String)>> = Mutex::new(Vec::new());

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) enum PinSource {
    File(PathBuf),
    /// One of systemd's, by name. It is never printed, in case it is a PIN in the wrong place.
    Credential(String),
}

impl std::fmt::Debug for PinSource {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::File(path) => write!(f, "{}", path.display()),
            Self::Credential(_) => f.write_str("the systemd credential that `pin-source` names"),
        }
    }
}

impl PinSource {
    pub fn parse(text: &str) -> Result<Self, Error> {
        match Path::new(text.strip_prefix("file:").unwrap_or(text)) {
            path if path.is_absolute() => Ok(Self::File(path.components().collect())),
            _ if !text.is_empty() && !text.contains(['/', ':']) => Ok(Self::Credential(text.into())),
            _ => {
                Err(Error::invalid("`pin-source` must be a file's full path, or a systemd credential's name"))
            }
        }
    }

    fn read(&self) -> Result<Zeroizing<Vec<u8>>, String> {
        let path = match self {
            Self::File(path) => path.clone(),
            Self::Credential(name) => var_os("CREDENTIALS_DIRECTORY")
                .map(|folder| Path::new(&folder).join(name))
                .ok_or("`pin-source` is no full path, so it names a systemd credential, but $CREDENTIALS_DIRECTORY is not set")?,
        };
        let mut text = Zeroizing::new(Vec::with_capacity(MAX_PIN_BYTES as usize));
        let read = File::open(path).and_then(|file| file.take(MAX_PIN_BYTES).read_to_end(&mut text));
        read.map_err(|cause| format!("cannot read the PIN from {self:?}: {cause}"))?;
        let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&text);
        let mut lines = text.split(|byte| b"\r\n".contains(byte)).filter(|line| !line.is_empty());
        match (lines.next(), lines.next()) {
            (Some(pin), None) if !pin.contains(&0) => Ok(pin.to_vec().into()),
            _ => Err(format!("{self:?} must hold the PIN alone, on one line, in UTF-8")),
        }
    }
}

/// `info` asks the token afresh.
pub(super) fn log_in(
    session: &Session,
    source: Option<&PinSource>,
    info: impl Fn() -> Result<TokenInfo, Failure>,
) -> Result<(), Fault> {
    let token = info()?;
    let is_in =
        matches!(session.get_session_info()?.session_state(), SessionState::RwUser | SessionState::RoUser);
    if is_in || !token.login_required() && source.is_none() {
        return Ok(());
    }
    let source =
        source.ok_or_else(|| Fault::Final("it needs a PIN, so the URI needs `pin-source=`".into()))?;
    let pin = source.read().map_err(Fault::Final)?;
    let name = [token.manufacturer_id(), token.model(), token.serial_number(), token.label()].join("\n");
    let name = sha256_hex(name.as_bytes())[..16].to_owned();
    let mark = sha256_hex(&Zeroizing::new([name.as_bytes(), &pin].concat()))[..NOTED_DIGITS].to_owned();

    let (mut refused_here, mut notes) = (REFUSED.lock().expect("never poisoned"), Notes::open(&name).ok());
    // Another process may have had its turn meanwhile.
    let token = info()?;
    let is_counting = token.user_pin_count_low();
    // Once the token has reset its count, another try adds to nothing.
    let bars = |note: &str| note == mark || is_counting && note.strip_suffix(COUNTED) == Some(&mark);
    let not_tried =
        |why: String| Err(Fault::Final(format!("the PIN in {source:?} was not tried, since {why}")));
    match &notes {
        _ if token.user_pin_locked() => return not_tried("the token is locked".into()),
        _ if token.user_pin_final_try() => {
            return not_tried(
                "one more wrong PIN would lock the token. Log in once with the HSM's own tool".into(),
            );
        }
        Some(notes) if notes.text.lines().any(bars) => {
            let path = notes.path.display();
            return not_tried(format!(
                "the token has refused it as the wrong PIN. Correct it, or delete {path}"
            ));
        }
        Some(_) => {}
        None if is_counting || refused_here.iter().any(|(token, note)| *token == name && bars(note)) => {
            return not_tried(
                "the last was a wrong PIN, and no folder can be written to note which. Log in once with the HSM's own tool, \
                 or set $STATE_DIRECTORY"
                    .into(),
            );
        }
        None => {}
    }

    match session.login_with_raw(UserType::User, &RawAuthPin::new(Box::new(pin.to_vec()))) {
        Ok(()) | Err(Failure::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => Ok(()),
        Err(Failure::Pkcs11(RvError::PinIncorrect | RvError::PinInvalid | RvError::PinLenRange, _)) => {
            let note = mark + if info().is_ok_and(|it| it.user_pin_count_low()) { COUNTED } else { "" };
            let noted = notes.as_mut().map_or(Ok(()), |notes| notes.add(&note));
            refused_here.push((name, note));
            let unnoted =
                noted.err().map_or(String::new(), |cause| format!(", and that cannot be noted: {cause}"));
            Err(Fault::Final(format!("{source:?} holds the wrong PIN{unnoted}")))
        }
        Err(other) => Err(other.into()),
    }
}

/// The PINs that one token has refused this user, a line each. The file is locked while this lasts.
struct Notes {
    path: PathBuf,
    file: File,
    text: String,
}

impl Notes {
    fn open(token: &str) -> io::Result<Self> {
        let of_user = || {
            let home = || Some(std::env::home_dir()?.join(".local/state"));
            Some(var_os("XDG_STATE_HOME").map(PathBuf::from).or_else(home)?.join("keybraid"))
        };
        let of_unit = var_os("STATE_DIRECTORY").and_then(|all| std::env::split_paths(&all).next());
        let folder = of_unit.or_else(of_user).ok_or(io::ErrorKind::NotFound)?;
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        let path = folder.join(format!("refused-pins-{token}"));
        let file = File::options().read(true).append(true).create(true).mode(0o600).open(&path)?;
        file.lock()?;
        Ok(Self { path, text: io::read_to_string(&file)?, file })
    }

    fn add(&mut self, note: &str) -> io::Result<()> {
        self.file.write_all(format!("{note}\n").as_bytes())?;
        self.file.sync_all()
    }
}
