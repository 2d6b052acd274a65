use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use keybraid_cluster::Begun;
use keybraid_sim::generate::Recipe;

/// Write a seeded network and a scenario for it, at a chosen supply
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    recipe: Recipe,
    /// The folder for network.toml and scenario.toml
    #[arg(long)]
    dir: PathBuf,
    /// Replace those files if they exist
    #[arg(long)]
    force: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    const NETWORK: &str = "network.toml";
    let paths = [NETWORK, "scenario.toml"].map(|name| args.dir.join(name));
    for path in &paths {
        ensure!(args.force || !path.exists(), "{} exists; add --force to replace it", path.display());
    }
    let scenario = args.recipe.generate()?;
    fs::create_dir_all(&args.dir).with_context(|| format!("cannot create {}", args.dir.display()))?;
    let write = |path: &PathBuf, text| {
        fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
    };
    write(&paths[0], scenario.network.to_toml())?;
    write(&paths[1], scenario.to_toml(NETWORK)).context(Begun)?;
    let (nodes, links) = (scenario.network.nodes.len(), scenario.network.links.len());
    println!("Wrote {}: {nodes} nodes, {links} links, {} pairs", paths[1].display(), scenario.pairs().len());
    Ok(ExitCode::SUCCESS)
}
