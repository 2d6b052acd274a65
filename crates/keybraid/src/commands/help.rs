//! Lists a command's subcommands under headings, which clap cannot do by itself.

use clap::builder::styling::Styles;
use clap::{Command, Subcommand};

/// Each heading comes with the names beneath it. A subcommand that none has goes under the last.
pub fn template<S: Subcommand>(headings: &[(&str, &str)]) -> String {
    let (parent, styles) = (S::augment_subcommands(Command::new("")), Styles::default());
    let (header, literal) = (styles.get_header(), styles.get_literal());
    let width = parent.get_subcommands().map(|command| command.get_name().len()).max().unwrap_or(0);
    let mut left: Vec<&Command> = parent.get_subcommands().collect();
    let mut text = "{about-with-newline}\n{usage-heading} {usage}\n".to_owned();
    for (place, (heading, names)) in headings.iter().enumerate() {
        let rank = |command: &&Command| names.split(' ').position(|name| name == command.get_name());
        let is_here = |command: &mut &Command| rank(command).is_some() || place + 1 == headings.len();
        let mut commands: Vec<_> = left.extract_if(.., is_here).collect();
        commands.sort_by_key(rank);
        text += &format!("\n{header}{heading}:{header:#}\n");
        for command in commands {
            let about = command.get_about().map(ToString::to_string).unwrap_or_default();
            text += &format!("  {literal}{:width$}{literal:#}  {about}\n", command.get_name());
        }
    }
    text + &format!("\n{header}Options:{header:#}\n{{options}}")
}
