//! Arguments: the CA, and then the port, certificate and key of `alice` and of `bob`.

use std::time::{Duration, Instant};

use etsi014_client::{ETSI014Client, Error};

/// Asks again after a 503.
async fn answer<T>(call: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    for _ in 0..200 {
        match call().await {
            Err(error) if error.msg.contains("Code: 503") => std::thread::sleep(Duration::from_millis(50)),
            answer => return answer,
        }
    }
    panic!("refused again and again")
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let client = |own: &[String]| {
        let (port, cert, key) = (own[0].parse().expect("a port"), (&own[1]).into(), (&own[2]).into());
        ETSI014Client::new("localhost", port, &cert, &key, &(&args[0]).into())
    };
    let (alice, bob) = (client(&args[1..4])?, client(&args[4..7])?);

    let status = alice.get_status("bob").await?;
    assert_eq!((&*status.source_sae_id, &*status.target_sae_id, status.key_size), ("alice", "bob", 256));

    let issued = answer(async || alice.get_keys(512, "bob", &[], 3).await).await?;
    let ids: Vec<&str> = issued.iter().map(|(id, _)| id.as_str()).collect();
    assert!(alice.get_keys_by_ids("bob", &ids).await.is_err(), "the master read its own keys back");
    let collect = async || bob.get_keys_by_ids("alice", &ids).await;
    let collected = answer(collect).await?;
    assert!(issued.len() == 3 && issued.iter().all(|(_, key)| key.len() == 64));
    assert!(issued == collected, "the two ends got different keys");

    // On a busy machine the client can close too late to count as having read the reply.
    let deadline = Instant::now() + Duration::from_secs(60);
    while answer(collect).await.is_ok() {
        assert!(Instant::now() < deadline, "keys were delivered again and again");
    }
    assert!(alice.get_keys(256, "bob", &["carol"], 1).await.is_err(), "a multicast was served to one slave");
    println!("both ends got the same keys");
    Ok(())
}
