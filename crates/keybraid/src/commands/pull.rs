//! Keeps a directory that has missed changes from making any, and brings it up to date.

use std::path::Path;

use anyhow::{Result, ensure};
use keybraid_cluster::{Deployment, Layout, Operator, Pulled, Survey, Verdict, changes_beyond, pull};
use keybraid_config::Change;
use keybraid_dashboard::printable;
use keybraid_model::first_lines;

pub async fn check_is_current(deployment: &Deployment, offline: bool) -> Result<Survey> {
    let survey = survey(deployment, offline).await?;
    check_has_missed_nothing(deployment.layout(), &survey).map(|()| survey)
}

pub async fn survey(deployment: &Deployment, offline: bool) -> Result<Survey> {
    // With an outside CA, nothing is signed and nothing runs until the operator has a certificate.
    if !deployment.layout().operator().cert.exists() {
        return Ok(Survey::default());
    }
    Operator::open(deployment.layout().root())?.survey(offline).await
}

/// For an order whose guard asks every machine, and so must know them all. It waits for no other command.
pub async fn current_operator(dir: &Path) -> Result<Operator> {
    let operator = Operator::open(dir)?;
    check_has_missed_nothing(&operator.layout, &operator.survey(false).await?).map(|()| operator)
}

pub fn check_has_missed_nothing(layout: &Layout, survey: &Survey) -> Result<()> {
    ensure!(
        survey.untaken().is_empty(),
        "nothing was changed, since this directory has missed changes that the nodes have:\n{}\
         Run `keybraid admin --dir {} pull`, and then make your change again.",
        list(&changes_beyond(&survey.untaken(), layout.editions()?.in_force.as_ref())),
        layout.root().display()
    );
    Ok(())
}

/// False, with a warning, if nodes were asked whether the directory is current and none answered.
pub fn has_been_told(survey: &Survey) -> bool {
    if survey.is_unanswered() {
        eprintln!("warning: no node answers, so this directory may have missed changes. --offline asks none");
    }
    !survey.is_unanswered()
}

/// The directory comes back unsaved, if there was a race to settle.
pub async fn run(dir: &Path, force: bool, verdict: Option<Verdict>) -> Result<(Deployment, Survey)> {
    let (deployment, pulled, survey) = pull(Deployment::open(dir)?, force, verdict).await?;
    for (heading, changes) in [
        ("Took these changes from the nodes", &pulled.taken),
        ("These lost a race. Their revocations hold; make the rest again", &pulled.lost),
        ("These were signed by an operator who is revoked, and count for nothing", &pulled.overruled),
    ] {
        if !changes.is_empty() {
            print!("{heading}:\n{}", list(changes));
        }
    }
    if let changes @ [_, ..] = &changes_beyond(&survey.unapproved, deployment.edition())[..] {
        print!(
            "Some machines have these in force without approval. If they raced with the rule, `pull --revoked-operator keep` \
             merges them. If not, `drop` revokes their signer:\n{}",
            list(changes)
        );
    }
    if let kept @ [_, ..] = deployment.kept_from_race() {
        let kept = Vec::from_iter(kept.iter().map(|line| printable(line)));
        print!("Of those, these are kept, since keys may depend on them:\n{}", first_lines(&kept, "  "));
    }
    mention_files_set_aside(&pulled);
    Ok((deployment, survey))
}

pub fn mention_files_set_aside(pulled: &Pulled) {
    for key in &pulled.superseded_keys {
        println!("Another directory has a newer key in place of the one now at {}.", key.display());
    }
    for copy in &pulled.unsigned_edits {
        println!(
            "An edit by hand was not signed yet, so make it again. The edited file is now at {}.",
            copy.display()
        );
    }
}

pub fn parse_verdict(text: &str) -> Result<Verdict> {
    Ok(serde_json::from_value(text.into())?)
}

fn list(changes: &[Change]) -> String {
    let mut text = String::new();
    for Change { number, by, what, .. } in changes {
        text += &format!("  edition {number}, by {}\n", printable(by));
        text += &first_lines(&Vec::from_iter(what.iter().map(|line| printable(line))), "    ");
    }
    text
}
