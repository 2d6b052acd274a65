//! A copy of the file that an agent last ran with, so that a slip in that leaves no tunnel unguarded at boot.
//!
//! A refused layout is mended by cutting subnets, and what is cut must go to a new child. So its packets stay guarded
//! until a child has them or their tunnel goes. The copy lists those in comments, so deleting it gives them up.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::config::Config;
use crate::devices::firewall::mark_of;
use crate::devices::rules::{Flow, listed, subnets};
use crate::layout::Layout;

const LEFT_OUT: &str = "# Left out by a rewrite, and still dropped: ";

pub(crate) fn keep(config: &Config) -> Result<()> {
    let copy = copy_of(&config.file)?;
    let mut text = config.text.clone();
    for tunnel in &config.tunnels {
        for Flow { near, far, .. } in &tunnel.left_out {
            text += &format!("\n{LEFT_OUT}[{:?}, {}, {}]", tunnel.name, listed(near), listed(far));
        }
    }
    let write = || {
        std::fs::create_dir_all(copy.parent().expect("it is in a folder"))?;
        anyhow::Ok(keybraid_tls::replace_file(&copy, &text)?)
    };
    write().with_context(|| format!("cannot keep a copy of the file for `--guard` in {}", copy.display()))
}

pub(crate) fn read(file: &Path) -> Result<Config> {
    Config::read_as(&copy_of(file)?, file)
}

/// Gives each tunnel what a rewrite has [left out](crate::config::Tunnel::left_out) of it.
pub(crate) fn with_left_out(mut config: Config) -> Result<Config> {
    let Ok(earlier) = read(&config.file) else { return Ok(config) };
    let layout = Layout::new(&config)?;
    for (name, flow) in earlier.text.lines().filter_map(noted).chain(Layout::new(&earlier)?.to_rewrite()) {
        if let Some(tunnel) = config.tunnels.iter_mut().find(|it| it.name == name && it.is_guarded_ipsec()) {
            tunnel.left_out.extend(layout.unguarded(&flow));
        }
    }
    Ok(config)
}

fn noted(line: &str) -> Option<(String, Flow)> {
    let (name, near, far): (String, Vec<&str>, Vec<&str>) =
        serde_json::from_str(line.strip_prefix(LEFT_OUT)?).ok()?;
    let (near, far) = (subnets(near.into_iter()).ok()?, subnets(far.into_iter()).ok()?);
    Some((name, Flow { child: "left out".into(), near, far, reqid: 0 }))
}

/// Each says which child to add.
pub(crate) fn refusals(config: &Config) -> Result<Vec<String>> {
    let copy = copy_of(&config.file)?;
    let flows = config.tunnels.iter().flat_map(|it| it.left_out.iter().map(|flow| (&it.name, flow)));
    let refusal = |(name, Flow { near, far, .. }): (_, &Flow)| {
        format!(
            "tunnel {name:?} has lost packets in a rewrite, which the firewall goes on dropping. Add a child with \
             local_ts = {} and remote_ts = {}, and its mirror at the other end. To let them leave in clear, delete {}",
            listed(near),
            listed(far),
            copy.display()
        )
    };
    Ok(flows.map(refusal).collect())
}

fn copy_of(file: &Path) -> Result<PathBuf> {
    let folder = std::env::var_os("STATE_DIRECTORY").unwrap_or("/var/lib/keybraid-tunnel".into());
    Ok(Path::new(&folder).join(mark_of(&std::path::absolute(file)?)).with_extension("toml"))
}
