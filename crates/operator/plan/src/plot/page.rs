//! An HTML page that needs no other file and runs no script.

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::Chart;

const STYLE: &str = "\
body{font:15px/1.5 sans-serif;color:#222;background:#fff;max-width:900px;margin:2em auto;padding:0 1em;overflow-wrap:break-word}\
table{display:block;overflow-x:auto;border-collapse:collapse;margin:1em 0;font-variant-numeric:tabular-nums}\
th,td{text-align:left;vertical-align:top;padding:.25em 1.2em .25em 0;border-bottom:1px solid #ddd}\
svg{width:100%;margin:.5em 0}";

pub struct Page {
    title: String,
    parts: Vec<Markup>,
}

impl Page {
    pub fn new(title: impl Into<String>) -> Self {
        Self { title: title.into(), parts: Vec::new() }
    }

    pub fn heading(self, text: impl AsRef<str>) -> Self {
        self.with(html! { h2 { (text.as_ref()) } })
    }

    pub fn text(self, text: impl AsRef<str>) -> Self {
        self.with(html! { p { (text.as_ref()) } })
    }

    /// `head` may be empty.
    pub fn table<Row>(self, head: &[&str], rows: impl IntoIterator<Item = Row>) -> Self
    where
        Row: IntoIterator<Item: AsRef<str>>,
    {
        self.with(html! {
            table {
                @if !head.is_empty() { tr { @for name in head { th { (name) } } } }
                @for row in rows { tr { @for cell in row { td { (cell.as_ref()) } } } }
            }
        })
    }

    pub fn chart(self, chart: &Chart) -> Self {
        self.with(chart.markup())
    }

    pub fn html(&self) -> String {
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width";
                    title { (self.title) }
                    style { (PreEscaped(STYLE)) }
                }
                body { h1 { (self.title) } @for part in &self.parts { (part) } }
            }
        };
        page.into_string()
    }

    fn with(mut self, part: Markup) -> Self {
        self.parts.push(part);
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_stay_text() {
        let name = "<script>&";
        let chart = Chart::new(name, name, name).line(name, vec![(0.0, 1.0)]).band(0.0, 1.0, name);
        let html = Page::new(name).heading(name).text(name).table(&[name], [[name]]).chart(&chart).html();
        assert!(!html.contains("<script"));
        assert_eq!(html.matches("&lt;script&gt;&amp;").count(), 12);
    }
}
