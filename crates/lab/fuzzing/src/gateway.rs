//! What a gateway reads: its file, a peer's calls, and other machines' errands.

use std::path::Path;

use keybraid_gateway::errand::{Errand, Report};
use keybraid_gateway::messages::{Ack, Keys, Void};
use keybraid_gateway::{Failure, Settings};

use crate::{Target, texts};

const ID: &str = r#""19cb7e04-ca00-4000-8000-17cbe0469637""#;
const VALUE: &str = r#""AAECAwQFBgcICQoLDA0ODw==""#;
const SAES: &str = r#""initiator_sae_id":"zoe","target_sae_ids":["alice"]"#;
const PAIR: &str = r#""pair":{"master":"zoe","slave":"alice"}"#;
const ENTRY: &str =
    r#"{"id":$ID,"pad":$ID,"hidden":$VALUE,"expires_unix_s":9,"has_twin":false,"revoked":[0,1]}"#;

fn filled(examples: &[&str]) -> Vec<Vec<u8>> {
    let parts = [("$ENTRY", ENTRY), ("$ID", ID), ("$VALUE", VALUE), ("$SAES", SAES), ("$PAIR", PAIR)];
    let fill = |text: &&str| {
        parts.iter().fold(text.to_string(), |text, (name, part)| text.replace(name, part)).into()
    };
    examples.iter().map(fill).collect()
}

pub const SETTINGS: Target = Target {
    name: "gateway_settings",
    run: |input| str::from_utf8(input).is_ok_and(|text| Settings::parse(text, Path::new("")).is_ok()),
    examples: || {
        texts(&[
            "\u{feff}[[peer]]\r\nname = 'south'\r\nlisten = '[::1]:9020'\r\nown_url = 'https://a:9020/'\r\n\
                 urls = ['https://b']\r\nca = 'ca.pem'\r\nmachines = ['border']\r\nmax_keys_per_s = 5\r\n",
        ])
    },
    test_inputs: 3000,
};

pub const KEYS: Target = Target {
    name: "gateway_keys",
    run: |input| {
        let Ok(call) = Keys::parse(input) else { return false };
        assert!(
            !call.keys.is_empty() && call.keys.iter().all(|key| (16..=1024).contains(&key.0.value.len()))
        );
        // They go into a slave's reply as they are.
        for text in call.extensions().into_iter().flatten().filter(|text| !text.is_empty()) {
            serde_json::from_str::<&serde_json::value::RawValue>(&text).unwrap();
        }
        true
    },
    examples: || {
        filled(&[
            r#"{"keys":[{"key_id":$ID,"value":$VALUE}],$SAES}"#,
            r#"{"keys":[{"key_id":$ID,"value":$VALUE,"extension":{"E1_a":[1]}}],$SAES,"ack_callback_url":"https://b/"}"#,
        ])
    },
    test_inputs: 10_000,
};

pub const VOID: Target = Target {
    name: "gateway_void",
    run: |input| {
        Void::parse(input).inspect(|call| assert!(call.all_confirmation || !call.key_ids.is_empty())).is_ok()
    },
    examples: || filled(&[r#"{"key_ids":[$ID],$SAES}"#, r#"{"key_ids":[],"all_confirmation":true,$SAES}"#]),
    test_inputs: 10_000,
};

pub const ACKS: Target = Target {
    name: "gateway_acks",
    run: |input| Ack::parse_all(input).is_ok(),
    examples: || {
        filled(&[
            r#"[{"key_id_container":[{"key_id":$ID}],"ack_status":"failed to void","message":"no",$SAES}]"#,
        ])
    },
    test_inputs: 10_000,
};

pub const ERRAND: Target = Target {
    name: "gateway_errand",
    run: |input| Errand::parse(input).is_ok(),
    examples: || {
        filled(&[
            r#"{$PAIR,"task":{"Export":{"ids":[$ID],"may_repeat":true}}}"#,
            r#"{$PAIR,"task":{"Book":{"Put":{"entries":[$ENTRY],"keep_s":7200}}}}"#,
            r#"{$PAIR,"task":{"Book":{"Claim":{"ids":[$ID],"is_checked":true}}}}"#,
            r#"{$PAIR,"task":{"Book":{"Unvoided":{"up_to":$ID}}}}"#,
            r#"{$PAIR,"task":{"GiveUp":[$ID]}}"#,
            r#"{$PAIR,"task":{"Evict":{"peer":"south","revoked":[0,1],"ids":[$ID]}}}"#,
            r#"{$PAIR,"task":"Mark"}"#,
        ])
    },
    test_inputs: 10_000,
};

pub const REPORT: Target = Target {
    name: "gateway_report",
    run: |input| serde_json::from_slice::<Result<Report, Failure>>(input).is_ok(),
    examples: || {
        filled(&[
            r#"{"Ok":{"rows":[{"id":$ID,"fate":"Held","entry":$ENTRY,"place":1,"keep_s":2}],"relayed":[$ID],"mark":{"highest":$ID,"covers":{"secs":1,"nanos":2}}}}"#,
            r#"{"Ok":{"rows":[],"relayed":[],"mark":{"highest":$ID,"covers":{"secs":1,"nanos":2}},"pads":{"unfinished":[{"id":$ID,"time_left":null,"bytes":$VALUE}],"is_slave_blind":false}}}"#,
            r#"{"Err":{"Refused":"shortage"}}"#,
        ])
    },
    test_inputs: 10_000,
};
