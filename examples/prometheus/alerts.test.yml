# promtool test rules examples/prometheus/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - { series: 'keybraid_link_reserve_bytes{instance="a",peer="b"}', values: 100000-4000x20 }
      - { series: 'keybraid_link_reserve_bytes{instance="a",peer="c"}', values: 500+0x20 }
      - { series: 'keybraid_alarm{instance="a",kind="divergence",peer="b"}', values: 1 stale }
    alert_rule_test:
      - eval_time: 3m
        alertname: KeybraidLinkRunsDry
        exp_alerts:
          - exp_labels: { instance: a, peer: b, severity: ticket }
            exp_annotations: { summary: The link from a to b will be dry within 5 minutes }
      - eval_time: 8m
        alertname: KeybraidTampering
        exp_alerts:
          - exp_labels: { instance: a, kind: divergence, peer: b, severity: page }
            exp_annotations: { summary: a raised divergence about b }
  - interval: 15s
    input_series:
      - { series: 'keybraid_covered{instance="a"}', values: 1x4 0x20 }
      - { series: 'keybraid_covered{instance="b"}', values: 1x10 0 1x20 }
      - { series: 'keybraid_takeovers_total{instance="a"}', values: 0x4 1x20 }
      - { series: 'keybraid_takeovers_total{instance="b"}', values: 3x25 }
    alert_rule_test:
      - eval_time: 3m
        alertname: KeybraidCoverLost
        exp_alerts:
          - exp_labels: { instance: a, severity: ticket }
            exp_annotations: { summary: The node of a would not survive the loss of a machine }
      - eval_time: 3m
        alertname: KeybraidTakeover
        exp_alerts:
          - exp_labels: { instance: a, severity: ticket }
            exp_annotations: { summary: a has become the active machine }
