//! Text, CSV and HTML. Names are users' text, and each form keeps them from being taken for anything else.

use std::io::{self, Write};

use maud::{DOCTYPE, PreEscaped, html};
use tabwriter::TabWriter;

use crate::Report;
use crate::plain::{heading, in_words};

const STYLE: &str =
    ":root { color-scheme: light dark; font: 15px system-ui, sans-serif } body { margin: 2em }
table { border-collapse: collapse; font-variant-numeric: tabular-nums }
th, td { padding: .25em .8em; text-align: left; border-bottom: 1px solid #8884 }
[role=alert] { border-left: 4px solid #d33; padding-left: .6em }";

impl Report {
    /// A line for each thing that the figures may lack.
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        self.missing
            .iter()
            .map(|it| printable(&format!("The record of {} is missing or incomplete: {}", it.node, it.why)))
    }

    fn heading(&self) -> String {
        let Self { since, until, totals_since, totals_until, .. } = self;
        let peak = self.peak().map_or(String::new(), |hour| format!(" The busiest began at {}.", hour.from));
        format!(
            "From {since} to {until}. Counts cover whole hours, from {totals_since} to {totals_until}.{peak}"
        )
    }

    pub fn write_text(&self, out: impl Write) -> io::Result<()> {
        let mut out = TabWriter::new(out);
        [self.heading()].into_iter().chain(self.warnings()).try_for_each(|line| writeln!(out, "{line}"))?;
        for table in self.tables() {
            writeln!(out, "\n{}", table.name.to_uppercase())?;
            let header = if table.rows.is_empty() { "none".into() } else { table.columns.join("\t") };
            writeln!(out, "{header}")?;
            for row in table.rows {
                writeln!(out, "{}", Vec::from_iter(row.iter().map(|cell| printable(cell))).join("\t"))?;
            }
        }
        out.flush()
    }

    /// One of [`TABLES`](crate::TABLES). A cell that a spreadsheet would run begins with an apostrophe.
    pub fn write_csv(&self, name: &str, out: impl Write) -> io::Result<()> {
        let mut out = csv::Writer::from_writer(out);
        let inert = |cell: String| {
            if cell.starts_with(['=', '+', '-', '@', '\t', '\r']) { format!("'{cell}") } else { cell }
        };
        for table in self.tables().into_iter().filter(|table| table.name == name) {
            out.write_record(table.columns)?;
            table.rows.into_iter().try_for_each(|row| out.write_record(row.into_iter().map(inert)))?;
        }
        out.flush()
    }

    /// One page, which loads nothing.
    pub fn write_html(&self, mut out: impl Write) -> io::Result<()> {
        let mut tables = self.tables();
        tables.sort_by_key(|table| table.name != "episodes");
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head { meta charset="utf-8"; title { "Keybraid report" } style { (PreEscaped(STYLE)) } }
                body {
                    h1 { "Keybraid report" }
                    p { (self.heading()) }
                    @for warning in self.warnings() { p role="alert" { (warning) } }
                    @for table in tables {
                        h2 id=(table.name) { (heading(table.name)) }
                        @if table.rows.is_empty() { p { "None." } } @else {
                            table {
                                thead { tr { @for column in &table.columns { th scope="col" { (heading(column)) } } } }
                                tbody { @for row in &table.rows { tr {
                                    @for (column, cell) in table.columns.iter().zip(row) { td { (in_words(column, cell)) } }
                                } } }
                            }
                        }
                    }
                }
            }
        };
        writeln!(out, "{}", page.0)
    }
}

fn printable(text: &str) -> String {
    text.chars().map(|c| if c.is_control() { c.escape_default().to_string() } else { c.into() }).collect()
}
