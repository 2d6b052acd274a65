//! The Rust client, as `tests/suite/test_clients.py` drives it. That file says what the lines are.

use std::time::Duration;

use keybraid_client::{Client, Error, KeyContainer, Want};

fn keys(KeyContainer { keys, extension }: KeyContainer) -> String {
    let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    let listed = String::from_iter(keys.iter().map(|key| format!(" {}:{}", key.id, hex(key.bytes.expose()))));
    format!("keys {} {}{listed}", extension.shielded, extension.possible_repeat)
}

fn failure(error: Error) -> String {
    match &error {
        Error::Credentials(_) => "bad-credentials".into(),
        Error::Refused(refusal) => format!("refused {:?}", refusal.reason.expect("a node gives its reason")),
        Error::Rejected(rejection) => format!("rejected {}", rejection.status.as_u16()),
        Error::Connection(_) => format!("no-answer {}", error.is_temporary()),
    }
}

#[tokio::main(flavor = "multi_thread", worker_threads = 1)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, url, ca, cert, key, deadline_ms] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: driver URL CA CERT KEY DEADLINE_MS".into());
    };
    let Ok(opened) = Client::open(url, ca, cert, key).map_err(|error| println!("{}", failure(error))) else {
        return Ok(());
    };
    let client = opened.with_deadline(Duration::from_millis(deadline_ms.parse()?));
    println!("ready");
    for line in std::io::stdin().lines() {
        let answer = match Vec::from_iter(line?.split(' '))[..] {
            ["new", slave, count, bits, shielded] => {
                let want = Want { count: count.parse()?, bits: bits.parse()?, shielded: shielded.parse()? };
                client.new_keys(slave, want).await.map(keys)
            }
            ["collect", master, ref ids @ ..] => {
                let ids: Vec<_> = ids.iter().map(|id| id.parse()).collect::<Result<_, _>>()?;
                client.collect_keys(master, &ids).await.map(keys)
            }
            ["status", slave] => {
                client.status(slave).await.map(|it| format!("status {} {}", it.slave_sae_id, it.key_size))
            }
            _ => break,
        };
        println!("{}", answer.unwrap_or_else(failure));
    }
    client.close().await;
    Ok(())
}
