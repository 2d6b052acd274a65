# promtool test rules examples/prometheus/alerts.test.yml
# These are the tickets. The pages are tested on metrics recorded from real faults, by `cargo test alerts -- --ignored`.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - { series: 'up{job="keybraid",instance="a:1"}', values: 1x20 }
      - { series: 'keybraid_info{instance="a:1",node="a",machine="a"}', values: 1x20 }
      - { series: 'keybraid_ready{instance="a:1"}', values: 1x20 }
      - { series: 'keybraid_link_reserve_bytes{instance="a:1",peer="b"}', values: 100000-4000x20 }
      - { series: 'keybraid_link_reserve_bytes{instance="a:1",peer="c"}', values: 500+0x20 }
      - { series: 'keybraid_covered{instance="a:1"}', values: 1x4 0x16 }
      - { series: 'keybraid_takeovers_total{instance="a:1"}', values: 0x4 1x16 }
      - { series: 'keybraid_alarm{instance="a:1",kind="no-key",subject="a - b"}', values: 1x20 }
    alert_rule_test:
      - eval_time: 3m
        alertname: KeybraidLinkRunsDry
        exp_alerts:
          - exp_labels: { node: a, peer: b, severity: ticket }
            exp_annotations:
              summary: The link from a to b will be dry within 5 minutes
              runbook_url: &tickets file:///usr/share/doc/keybraid/docs/monitoring.md#tickets
      - eval_time: 3m
        alertname: KeybraidCoverLost
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "These would not survive the loss of a machine: a", runbook_url: *tickets }
      - eval_time: 3m
        alertname: KeybraidTakeover
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations: { summary: "These have become the active machine: a", runbook_url: *tickets }
      - eval_time: 3m
        alertname: KeybraidAlarm
        exp_alerts:
          - exp_labels: { kind: no-key, severity: ticket }
            exp_annotations:
              summary: "no-key at: a - b;"
              runbook_url: file:///usr/share/doc/keybraid/docs/monitoring.md#answering-an-alarm
