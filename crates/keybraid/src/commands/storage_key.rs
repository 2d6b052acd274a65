use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use keybraid_cluster::Begun;
use keybraid_config::{Folder, Loaded, StorageKey, StorageKeyFile};
use keybraid_core::wire::AFTER_0_4;
use keybraid_tls::{Wrapper, is_linked_elsewhere, replace_file};

use super::request::give_to_folders_owner;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Each is a connection to the node, which may be starting.
const LOOKS_TO_A_KNOCK: u32 = 30;

/// Change this machine's storage key, or move it into an HSM
///
/// The node goes on serving while it seals its data again. If either is stopped, the node finishes when it next runs.
#[derive(clap::Args)]
pub struct Args {
    /// The node's node.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,

    /// The node's data folder, if it runs with --data
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,

    /// Wrap the key and the masks with this AES key in a token, which is made if need be [default: as they are now]
    // A copy of the machine's files then opens nothing without the token. It is off since it takes an HSM, which must
    // answer when the node starts. Turn it on wherever there is one. See journal/decisions/changing-the-storage-key.md.
    #[arg(long, value_name = "URI")]
    wrap: Option<String>,

    /// Keep the key and the masks in plain files
    #[arg(long, conflicts_with = "wrap")]
    no_wrap: bool,

    /// Only wrap the present key, as for a bundle that has yet to run. Any copy of it still opens the data
    #[arg(long, requires = "wrap")]
    keep: bool,

    /// Only write storage.key.next, as in a copy of a read-only bundle
    #[arg(long, conflicts_with = "keep")]
    no_wait: bool,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let folder = Folder::open(&std::path::absolute(&args.config)?, args.data.as_deref())?;
    let config = Loaded::read_from(&folder)?;
    let file = config.storage_key();
    ensure!(
        args.wrap.is_none() || config.formats.allows(AFTER_0_4),
        "release 0.4.0 cannot read a wrapped key, so run `keybraid admin finalise` first"
    );
    // The node renames the next key over it, which would leave that beside the data.
    ensure!(
        !is_linked_elsewhere(&file.path),
        "{} is a link to another folder or device, so name that place as `storage_key` in node.toml first",
        file.path.display()
    );
    // The data may be under it already, so it is never written over.
    if let Some(next) = file.read_next()? {
        // In a read-only bundle nobody renames it. Only the operator knows whether the machine has this `storage.key` yet.
        let uri = |key: &StorageKey| key.wrapper.as_deref().map(|it| it.uri().to_owned());
        ensure!(
            !args.no_wait
                || !file.read().is_ok_and(|key| key.secret == next.secret && uri(&key) == uri(&next)),
            "the last change is finished. Once the machine has this {} too, delete {} and run this again",
            file.path.display(),
            file.next_path().display()
        );
        let is_as_asked = match next.wrapper {
            Some(wrapper) => !args.no_wrap && args.wrap.is_none_or(|uri| uri.trim() == wrapper.uri()),
            None => args.wrap.is_none(),
        };
        ensure!(is_as_asked && !args.keep, "an earlier change is unfinished. Run this with no options first");
        return if args.no_wait { Ok(ExitCode::SUCCESS) } else { wait(&config, &file) };
    }

    let StorageKey { secret, wrapper } = file.read()?;
    let uri = args.wrap.as_deref().or(wrapper.as_deref().map(Wrapper::uri).filter(|_| !args.no_wrap));
    let wrapper = uri.map(Wrapper::new).transpose()?;
    if let (true, Some(wrapper)) = (args.keep, &wrapper) {
        replace_file(&file.path, &wrapper.wrap(&secret)?)?;
        let masks = keybraid_config::wrap_masks(&folder).context(Begun)?;
        masks.iter().chain([&file.path]).try_for_each(|path| give_to_folders_owner(path)).context(Begun)?;
        println!("The storage key and the masks are wrapped.");
        return Ok(ExitCode::SUCCESS);
    }
    let new = StorageKey::random_text();
    let text = match wrapper {
        Some(wrapper) => wrapper.wrap(new.as_bytes())?.into(),
        None => new,
    };
    create(&file.next_path(), &text)
        .with_context(|| format!("cannot write {}", file.next_path().display()))?;
    if args.no_wait { Ok(ExitCode::SUCCESS) } else { wait(&config, &file) }
}

/// Whole, durable and readable by the node before it has its name. Of two commands at once, one fails.
fn create(path: &Path, text: &str) -> Result<()> {
    let draft = tempfile::Builder::new().prefix(".storage-key").tempfile_in(path.with_file_name(""))?;
    std::fs::write(draft.path(), text)?;
    give_to_folders_owner(draft.path())?;
    draft.as_file().sync_all()?;
    draft.persist_noclobber(path)?;
    Ok(())
}

fn wait(config: &Loaded, file: &StorageKeyFile) -> Result<ExitCode> {
    let (next, _) = (file.next_path(), std::fs::remove_file(file.problem_path()));
    let watch = || {
        for look in 1.. {
            if !next.try_exists()? {
                break;
            }
            if let Some(problem) =
                std::fs::read_to_string(file.problem_path()).ok().filter(|it| it.ends_with('\n'))
            {
                bail!("the node goes on trying, but says: {}", problem.trim());
            }
            let is_running = || TcpStream::connect(config.settings.peer_listen).is_ok();
            ensure!(
                look % LOOKS_TO_A_KNOCK != 0 || is_running() || !next.exists(),
                "the node does not run here. It will change to that key when it next does"
            );
            std::thread::sleep(LOOK_EVERY);
        }
        Ok(())
    };
    watch().with_context(|| format!("keep {}, which the data may need", next.display())).context(Begun)?;
    println!(
        "The storage key has changed. Delete each copy of the old one, so that none is put back in its place."
    );
    Ok(ExitCode::SUCCESS)
}
