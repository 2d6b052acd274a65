//! Arguments: the CA, and then the port, certificate and key of `alice` and of `bob`.

use etsi014_client::{ETSI014Client, Error};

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

    let issued = alice.get_keys(512, "bob", &[], 3).await?;
    let ids: Vec<&str> = issued.iter().map(|(id, _)| id.as_str()).collect();
    assert!(alice.get_keys_by_ids("bob", &ids).await.is_err(), "the master read its own keys back");
    let collected = bob.get_keys_by_ids("alice", &ids).await?;
    assert!(issued.len() == 3 && issued.iter().all(|(_, key)| key.len() == 64));
    assert!(issued == collected, "the two ends got different keys");

    let repeat = bob.get_keys_by_ids("alice", &ids).await.expect_err("the keys were delivered twice");
    assert!(repeat.msg.contains("Code: 400"), "{repeat}");
    assert!(alice.get_keys(256, "bob", &["carol"], 1).await.is_err(), "a multicast was served to one slave");
    println!("both ends got the same keys");
    Ok(())
}
