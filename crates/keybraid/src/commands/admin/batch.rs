//! Makes changes to applications, many as one edition. In a large directory that is a delta.

mod errands;
mod waiting;

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Parser;
use keybraid_cluster::{Begun, Deployment, Layout};
use keybraid_config::Edition;
use tokio::sync::mpsc;

use super::Manner;
use super::change::{self, Change};
use super::publish::{Publication, begin_delta, report, send_deltas};
use crate::commands::{certificates, moves, pull};
use errands::{Errands, Turn};
use waiting::Waiting;

/// Keeps a delta well within one message between nodes.
const MAX_LINES: usize = 1000;
const MAX_LINE_BYTES: u64 = 1 << 20;
/// Every node checks a signature and syncs its disk for each edition, so a stream makes no more than one in this time.
const SPACING: Duration = Duration::from_millis(200);

#[derive(Parser)]
#[command(no_binary_name = true, disable_help_flag = true, disable_help_subcommand = true)]
struct Line {
    #[command(subcommand)]
    change: Change,
    /// `move` refers to it.
    #[arg(long, global = true, hide = true)]
    offline: bool,
}

/// `None` for a blank line or a comment.
fn parse(line: &[u8]) -> Result<Option<Change>> {
    ensure!(line.len() as u64 <= MAX_LINE_BYTES, "it is longer than {MAX_LINE_BYTES} bytes");
    let line = str::from_utf8(line).ok().context("this is not UTF-8; save the file as UTF-8")?;
    let line = line.trim_start_matches('\u{feff}').trim_end();
    // A comment would swallow what an editor shows as further lines.
    if let Some(end) = line.chars().find(|letter| "\r\x0b\x0c\u{85}\u{2028}\u{2029}\0".contains(*letter)) {
        bail!("it has {end:?} inside; save the file as UTF-8, with lines that end in LF or CRLF");
    }
    let words = shlex::split(line).context("a quote is not closed, or the line ends in a backslash")?;
    if words.is_empty() {
        return Ok(None);
    }
    let first_part = |mistake: clap::Error| {
        let text = mistake.to_string();
        anyhow!("{}", text.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default())
    };
    let Line { mut change, offline } = Line::try_parse_from(words).map_err(first_part)?;
    ensure!(!offline, "--offline is for the whole batch");
    ensure!(
        change.names().is_some() && !matches!(change, Change::Move { stopped: true, .. }),
        "a batch takes enrol, move without --stopped, revoke, restrict, unrestrict, cap and uncap"
    );
    Ok(Some(change))
}

/// Returns whether every change is in force everywhere.
pub async fn run(file: &Path, dir: &Path, manner: Manner) -> Result<bool> {
    let input: Box<dyn Read + Send> = match file.to_str() {
        Some("-") => Box::new(std::io::stdin()),
        _ => Box::new(std::fs::File::open(file).with_context(|| format!("cannot read {}", file.display()))?),
    };
    let (sender, mut changes) = mpsc::channel(MAX_LINES);
    let (layout, is_stream) = (Layout::new(dir)?, !file.is_file());
    let waiting = Waiting::new(layout.clone());
    let (read, may_go_ahead) = (waiting.clone(), is_stream && !manner.offline);
    let reader = std::thread::spawn(move || {
        let mut input = BufReader::new(input);
        let lines = (1..).map_while(|number| {
            let mut line = Vec::new();
            let read = input.by_ref().take(MAX_LINE_BYTES + 1).read_until(b'\n', &mut line);
            (!matches!(read, Ok(0))).then(|| (number, read.map_err(Into::into).and_then(|_| parse(&line))))
        });
        let numbered = |(number, change): (usize, Result<Option<Change>>)| {
            Some(
                change
                    .transpose()?
                    .with_context(|| format!("line {number}"))
                    .map(|change| (Some(number), change)),
            )
        };
        lines.filter_map(numbered).all(|mut line| {
            line.iter_mut().for_each(|(_, change)| read.push(change, may_go_ahead));
            // Nothing after a mistake may go ahead.
            let is_sound = line.is_ok();
            sender.blocking_send(line).is_ok() && is_sound
        })
    });
    let (mut errands, mut made, mut is_done) = (Errands::default(), None, true);
    let (mut has_moves, mut has_deltas) = (false, false);
    let make_all = async {
        loop {
            let mut batch = Vec::new();
            tokio::select! {
                biased;
                count = changes.recv_many(&mut batch, MAX_LINES) => if count == 0 { return anyhow::Ok(()) },
                () = errands.have_news() => {}
            }
            while let room @ 1.. = MAX_LINES - batch.len()
                && !is_stream
                && changes.recv_many(&mut batch, room).await > 0
            {}
            let (began, batch) = (Instant::now(), batch.into_iter().collect::<Result<Vec<_>>>()?);
            let last = batch.last().and_then(|(line, _)| *line);
            if !is_stream && !manner.offline && made.is_none() && batch.len() < MAX_LINES {
                waiting.end_file();
            }
            has_moves |= batch.iter().any(|(_, change)| matches!(change, Change::Move { .. }));
            is_done &= errands
                .beside(&layout, async |turn| {
                    let names = turn.names();
                    let outcome = make_in(Some(turn), names, (batch, &waiting), dir, manner).await;
                    has_deltas |= turn.has_saved;
                    outcome
                })
                .await?;
            waiting.on_made();
            made = last.or(made);
            if is_stream {
                errands.until(tokio::time::sleep_until((began + SPACING).into())).await;
            }
        }
    };
    let outcome = make_all.await;
    let moved = match errands.give_up() {
        unfinished if unfinished.is_empty() => Ok(true),
        unfinished => make_in(None, unfinished, (Vec::new(), &waiting), dir, manner).await,
    };
    let outcome = outcome.and(moved).map_err(|cause| match made {
        Some(last) => cause.context(format!("the changes up to line {last} are made")).context(Begun),
        None => cause,
    });
    is_done &= waiting.end(outcome).await?;
    if has_deltas {
        is_done &= send_deltas(&layout).await?;
        is_done = is_done && (!has_moves || moves::see_tokens_follow(&layout, |_| true).await?);
    }
    Ok(reader.join().is_ok() && is_done)
}

/// All or none of them. Returns whether they are whole, and in force everywhere.
pub async fn make(mut changes: Vec<(Option<usize>, Change)>, dir: &Path, manner: Manner) -> Result<bool> {
    let waiting = Waiting::new(Layout::new(dir)?);
    let may_go_ahead = !manner.offline && changes.len() == 1;
    changes.iter_mut().for_each(|(_, change)| waiting.push(change, may_go_ahead));
    let outcome = make_in(None, Vec::new(), (changes, &waiting), dir, manner).await;
    waiting.end(outcome).await
}

/// It also sees to the moves of `names`. In a batch each change has its line, and deltas are sent to every machine only at the end.
async fn make_in(
    turn: Option<&mut Turn>,
    mut names: Vec<String>,
    (mut changes, waiting): (Vec<(Option<usize>, Change)>, &Waiting),
    dir: &Path,
    manner: Manner,
) -> Result<bool> {
    names.extend(changes.iter_mut().filter_map(|(_, change)| change.names()).flatten());
    let is_urgent = changes.iter().all(|(_, change)| matches!(change, Change::Revoke { .. }));
    let mut deployment =
        if manner.offline { Deployment::open(dir) } else { Deployment::open_for(dir, &names, is_urgent) }?;
    let new_homes = Vec::from_iter(changes.iter().filter_map(|(_, change)| match change {
        Change::Move { node, .. } => Some(&**node),
        _ => None,
    }));
    let may_move = !new_homes.is_empty();
    let survey = match deployment.glance(&new_homes).await? {
        Some(survey) => survey,
        None => pull::survey(&deployment, manner.offline).await?,
    };
    // A race may be long in settling, and so may an approval.
    let is_revocation = is_urgent && !changes.is_empty() && !manner.offline;
    let goes_ahead = is_revocation && deployment.is_in_race(&survey);
    if !(goes_ahead || is_revocation && deployment.needs_approval()?) {
        pull::check_has_missed_nothing(deployment.layout(), &survey)?;
    }
    deployment = deployment.suited_to(&survey)?;
    deployment.take_revocations(&survey)?;
    let gone_ahead = waiting.begin(changes.len(), !deployment.saves_deltas() && !goes_ahead);
    deployment.take_sent_ahead()?;
    let needs_approval = !deployment.saves_deltas() && deployment.needs_approval()?;
    let mut revoked = BTreeSet::new();
    let is_alone = goes_ahead || is_revocation && needs_approval;
    let mut notes = if deployment.saves_deltas() || is_alone {
        Vec::new()
    } else {
        deployment.take_renewals(&survey).await?
    };
    let mut publication = Publication::begin(&deployment, manner);
    publication.is_about_moves = may_move;
    let last_line = changes.last().and_then(|(line, _)| *line);
    for (line, mut change) in changes {
        change.applications().into_iter().for_each(|name| deployment.respell(name));
        match &change {
            Change::Enrol { name, behind: None, .. } if needs_approval => notes.push(format!(
                "Once this is approved, have {name:?} run `keybraid request`, and `sign` or `install-cert` its key."
            )),
            Change::Enrol { name, behind: None, .. } if deployment.issues() && line.is_none() => {
                let files = deployment.layout().application(name);
                notes.push(format!(
                    "Certificate: {}\nPrivate key: {}",
                    files.cert.display(),
                    files.key.display()
                ));
            }
            Change::Move { name, stopped: true, .. } => {
                _ = publication.stopped.applications.insert(name.clone())
            }
            Change::Revoke { name } => _ = revoked.insert(name.clone()),
            _ => {}
        }
        let edited = change::edit(&mut deployment, change, &mut None, manner.force);
        edited.map_err(|cause| {
            line.into_iter().fold(cause, |cause, line| cause.context(format!("line {line}")))
        })?;
    }
    let gone_ahead = gone_ahead.into_iter().map(|mut name| (deployment.respell(&mut name), name).1).collect();
    deployment.revoke_unknown_holders(&(&revoked - &gone_ahead), &survey)?;
    if is_alone {
        let outcomes = deployment.revoke_alone(&revoked, &survey).await?;
        let is_sent = report(&outcomes, "Those pass it on. If there are none, revoke it again.");
        let is_current = !goes_ahead && survey.untaken().is_empty();
        if !is_current {
            eprintln!(
                "not finished: this directory has missed changes, and may not know every machine. Run `pull`"
            );
        }
        return Ok(is_sent && is_current);
    }
    if may_move {
        deployment.check_moves(&survey)?;
        publication.stopped.check(&deployment, &survey).await?;
    }
    change::check_keeps_operator_in(
        &deployment,
        deployment.edition().is_some_and(|it| survey.lacks(it)),
        manner,
    )?;
    if deployment.saves_deltas() && !deployment.guarantees_of_the_revoked().is_empty() {
        notes
            .push("A revoked application's guaranteed rate stays booked until `keybraid admin sync`.".into());
    }
    let announce = |deployment: &Deployment| {
        notes.iter().for_each(|note| println!("{note}"));
        certificates::mention_requests(deployment);
        Ok(())
    };
    if let Some(turn) = turn.filter(|_| deployment.saves_deltas()) {
        let holders = begin_delta(&mut deployment, &survey, |deployment| turn.save(deployment)).await?;
        if let Some((line, number)) = last_line.zip(deployment.edition().map(Edition::number)) {
            println!("Up to line {line}: saved as edition {number}, and spreading from {holders} machines.");
        }
        return announce(&deployment).map(|()| true);
    }
    publication.publish(&mut deployment, &survey, announce).await
}
