//! What a stranger's server says in a refusal, made fit for one line of a log.

use serde_json::Value;

const MAX_READ_BYTES: usize = 16 << 10;
const MAX_WORDS_CHARS: usize = 200;
/// The shortest key in use, 128 bits, takes this many characters of base64.
const KEY_CHARS: usize = 22;

/// The text of a JSON, HTML or plain body. Anything that could be key is left out.
pub(super) fn words(body: &[u8]) -> String {
    let body = &body[..body.len().min(MAX_READ_BYTES)];
    let text = match serde_json::from_slice(body) {
        Ok(json) => explanation(&json, false),
        Err(_) => without_markup(&String::from_utf8_lossy(body)),
    };
    // Leaves out whatever could end the line, turn it round or steer a terminal.
    let words = text.split(|c: char| !(c.is_ascii_graphic() || c.is_alphanumeric()));
    let words: Vec<_> = words.filter(|word| !word.is_empty()).map(unless_key).collect();
    words.join(" ").chars().take(MAX_WORDS_CHARS).collect()
}

/// The values of the members in which servers explain themselves.
fn explanation(json: &Value, is_wanted: bool) -> String {
    const WANTED: [&str; 8] = ["message", "error", "errors", "title", "reason", "msg", "detail", "details"];
    let member = |(name, value): (&String, &Value)| match name.to_ascii_lowercase().as_str() {
        "key" | "keys" => String::new(),
        name => explanation(value, is_wanted || WANTED.contains(&name)) + " ",
    };
    match json {
        Value::Object(members) => {
            let (message, rest): (Vec<_>, Vec<_>) = members.iter().partition(|(name, _)| *name == "message");
            message.into_iter().chain(rest).map(member).collect()
        }
        Value::Array(items) => items.iter().map(|item| explanation(item, is_wanted) + " ").collect(),
        Value::String(text) if is_wanted => text.clone(),
        Value::Number(number) if is_wanted => number.to_string(),
        _ => String::new(),
    }
}

fn without_markup(html: &str) -> String {
    let mut parts = html.split('<');
    let mut text = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let (tag, after) = part.split_once('>').unwrap_or(("", part));
        let name = tag.split_whitespace().next().unwrap_or_default();
        if !["style", "script"].iter().any(|code| name.eq_ignore_ascii_case(code)) {
            text.extend([" ", after]);
        }
    }
    text
}

fn unless_key(word: &str) -> &str {
    let runs = word.split(|c: char| !(c.is_ascii_alphanumeric() || "+/-_\\".contains(c)));
    let mut long = runs.filter(|run| run.len() >= KEY_CHARS);
    let is_id = |run: &str| run.contains('-') && uuid::Uuid::try_parse(run).is_ok();
    if long.all(is_id) { word } else { "…" }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_becomes_one_short_line_with_no_key() {
        let key = "q83vASNFZ4mrze8BI0VniQ==";
        let id = "0A1B2C3D-0000-8000-8000-00000000000F";
        for (body, expected) in [
            (r#"{"details": [{"bits": 12}], "message": "Too\nlittle", "x": "y"}"#, "Too little 12"),
            (r#"{"error": {"code": 7, "keys": ["AAE="]}}"#, "7"),
            ("<html><style a>p {}</style><h1>403</h1>\r\n<p>No licence</p></html>", "403 No licence"),
            ("\u{1b}[2Jgone\u{202e}\u{2028}à jamais", "[2Jgone à jamais"),
            (&format!("bad key={key} for {id}."), &format!("bad … for {id}.")),
            (&format!(r#"{{"keys": [{{"key": "{key}""#), r#"{"keys": [{"key": …"#),
        ] {
            assert_eq!(words(body.as_bytes()), expected);
        }
        assert_eq!(words("no ".repeat(1 << 20).as_bytes()).len(), MAX_WORDS_CHARS);
    }
}
