//! A child process that cannot outlive us.

use std::fs::File;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::LazyLock;
use std::sync::mpsc::{Sender, channel};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, getppid, getpriority_process, kill_process, setpriority_process};

use crate::Bundle;

/// Tells a child which process it must die with.
const PARENT_VARIABLE: &str = "KEYBRAID_PARENT";
/// In steps of niceness. It leaves a thread about a ninth of its share.
const LOWER_PRIORITY: i32 = 10;
const LOG_TAIL_LINES: usize = 5;

/// If a [`Cluster`](crate::Cluster) started this process, has the kernel kill it when that one ends
/// in any way. This works even while the process is paused.
pub fn die_with_parent() -> Result<()> {
    let Ok(parent) = std::env::var(PARENT_VARIABLE) else { return Ok(()) };
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(Pid::as_raw(getppid()).to_string() == parent, "the process that started this one has ended");
    Ok(())
}

/// Stops this thread, and whatever it starts, from interrupting another as soon as it wakes. Where
/// many nodes share a few cores, each then does more in a turn. Its share of the CPU is unchanged.
pub fn take_turns() {
    #[cfg(target_os = "linux")]
    #[expect(unsafe_code, reason = "the safe wrappers also reset the thread's niceness")]
    // SAFETY: the call only reads the parameter, which outlives it.
    if unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &libc::sched_param { sched_priority: 0 }) }
        != 0
    {
        tracing::debug!("cannot use SCHED_BATCH");
    }
}

type Spawn = (Command, Vec<usize>, Sender<std::io::Result<Child>>);

/// The kernel takes a child's parent to be the thread that started it, so that thread must never end.
static SPAWNER: LazyLock<Sender<Spawn>> = LazyLock::new(|| {
    let (sender, requests) = channel::<Spawn>();
    std::thread::spawn(move || {
        take_turns();
        for (mut command, cores, reply) in requests {
            let _ = reply.send(spawn_on(&mut command, &cores));
        }
    });
    sender
});

/// A child inherits this thread's cores, and chooses its own threads by them as it starts.
fn spawn_on(command: &mut Command, cores: &[usize]) -> std::io::Result<Child> {
    #[cfg(target_os = "linux")]
    if !cores.is_empty() {
        use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
        let (usual, mut chosen) = (sched_getaffinity(None)?, CpuSet::new());
        cores.iter().filter(|core| **core < CpuSet::MAX_CPU).for_each(|core| chosen.set(*core));
        let refused = |cause| std::io::Error::other(format!("cannot pin it to cores {cores:?}: {cause}"));
        sched_setaffinity(None, &chosen).map_err(refused)?;
        let child = command.spawn();
        sched_setaffinity(None, &usual)?;
        return child;
    }
    command.spawn()
}

/// Dropping it kills the process.
pub(crate) struct Process {
    child: Child,
    pub bundle: Bundle,
    /// We killed it, or have reported its end.
    accounted_for: bool,
}

impl Process {
    /// With no `cores`, it may use the same as this process.
    pub fn start(program: &Path, bundle: Bundle, is_crowded: bool, cores: Vec<usize>) -> Result<Self> {
        let log = File::options().create(true).append(true).open(bundle.log());
        let log = log.with_context(|| format!("cannot write {}", bundle.log().display()))?;
        let mut command = Command::new(program);
        command
            .args(&bundle.start_command(program)[1..])
            .env(PARENT_VARIABLE, std::process::id().to_string());
        command.envs(is_crowded.then_some((keybraid_config::CROWDED_VARIABLE, "true")));
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let (reply, spawned) = channel();
        SPAWNER.send((command, cores, reply))?;
        let child = spawned.recv()?.with_context(|| format!("cannot start {}", program.display()))?;
        Ok(Self { child, bundle, accounted_for: false })
    }

    /// Call at once after the start, since only its later threads inherit this.
    pub fn lower_priority(&self) -> Result<()> {
        let niceness = getpriority_process(None)? + LOWER_PRIORITY;
        Ok(setpriority_process(Some(Pid::from_child(&self.child)), niceness)?)
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// `None` while it runs. Reaps it once it has ended.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// Describes, once, an end that we did not cause.
    pub fn unexpected_end(&mut self) -> Option<String> {
        let status = self.exit_status()?;
        let is_news = !std::mem::replace(&mut self.accounted_for, true);
        is_news.then(|| format!("process {} has ended ({status}). {}", self.pid(), self.last_words()))
    }

    /// Does nothing once the process has ended, since its number may be another's by then.
    pub fn signal(&mut self, signal: Signal) -> Result<()> {
        if self.exit_status().is_none() {
            kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(())
    }

    /// Returns once the process is gone.
    pub fn kill(&mut self) -> Result<()> {
        self.accounted_for = true;
        self.child.kill()?;
        self.child.wait()?;
        Ok(())
    }

    /// The end of its log, for an error message.
    pub fn last_words(&self) -> String {
        let log = std::fs::read_to_string(self.bundle.log()).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n  ");
        format!("{} ends:\n  {tail}", self.bundle.log().display())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.kill();
    }
}
