//! The `keybraid` program, run as a user runs it.

use std::ffi::OsStr;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};

use keybraid_cluster::ClusterFile;
use rustix::process::{Pid, Signal, kill_process};

use super::eventually;

pub const KEYBRAID: &str = env!("CARGO_BIN_EXE_keybraid");

#[derive(Debug)]
pub struct Outcome {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

/// Runs it to the end.
pub fn keybraid(args: &[impl AsRef<OsStr>]) -> Outcome {
    let output = Command::new(KEYBRAID).args(args).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    Outcome { code: output.status.code(), stdout: text(output.stdout), stderr: text(output.stderr) }
}

impl Outcome {
    #[track_caller]
    pub fn succeeds(self) -> Self {
        assert_eq!(self.code, Some(0), "{self:?}");
        self
    }

    #[track_caller]
    pub fn fails(self, code: i32, message: &str) {
        assert!(self.code == Some(code) && self.stderr.contains(message), "expected {message:?} in {self:?}");
    }
}

/// A process in the background, killed when dropped.
pub struct Daemon(Child);

impl Daemon {
    pub fn start(command: &[impl AsRef<OsStr>], log: &Path) -> Self {
        let log = File::options().create(true).append(true).open(log).unwrap();
        let mut process = Command::new(&command[0]);
        Self(process.args(&command[1..]).stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap())
    }

    pub fn id(&self) -> u32 {
        self.0.id()
    }

    pub fn has_ended(&mut self) -> bool {
        self.0.try_wait().unwrap().is_some()
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        super::stalls::note_fault();
    }

    /// Sends the signal and waits for the end.
    pub async fn end(mut self, signal: Signal) -> ExitStatus {
        self.signal(signal);
        eventually(async || self.0.try_wait().unwrap().ok_or("it is still running")).await
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
        super::stalls::note_fault();
    }
}

/// A running `keybraid up`.
pub struct Up {
    pub process: Daemon,
    pub dir: PathBuf,
    pub file: ClusterFile,
}

impl Up {
    /// Uses the directory `net` inside `scratch`, and returns as soon as `cluster.json` is there.
    pub async fn start(scratch: &Path, network: &str) -> Self {
        let (path, dir) = (scratch.join("network.toml"), scratch.join("net"));
        std::fs::write(&path, network).unwrap();
        let command = [KEYBRAID.as_ref(), "up".as_ref(), path.as_os_str(), "--dir".as_ref(), dir.as_os_str()];
        let mut process = Daemon::start(&command, &scratch.join("up.log"));
        let file = eventually(async || {
            assert!(!process.has_ended(), "`up` has ended");
            ClusterFile::read(&dir)
        })
        .await;
        Self { process, dir, file }
    }
}
