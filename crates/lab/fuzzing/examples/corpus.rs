//! Writes each target's examples into `FOLDER/TARGET/`, and prints the targets' names.

use std::path::PathBuf;

fn main() -> std::io::Result<()> {
    let corpus = PathBuf::from(std::env::args_os().nth(1).expect("usage: corpus FOLDER"));
    for target in keybraid_fuzzing::TARGETS {
        let folder = corpus.join(target.name);
        std::fs::create_dir_all(&folder)?;
        for (number, example) in (target.examples)().iter().enumerate() {
            std::fs::write(folder.join(format!("example-{number}")), example)?;
        }
        println!("{}", target.name);
    }
    Ok(())
}
