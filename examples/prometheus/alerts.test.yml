# promtool test rules examples/prometheus/alerts.test.yml
# These are the tickets, and pages that take minutes to stage. The others are tested on metrics recorded from real faults, by `cargo test alerts -- --ignored`.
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
  - name: One of a link's two devices fails
    interval: 15s
    input_series:
      - { series: 'up{job="keybraid",instance="a:1"}', values: 1x16 }
      - { series: 'keybraid_info{instance="a:1",node="a",machine="a"}', values: 1x16 }
      - { series: 'keybraid_ready{instance="a:1"}', values: 1x16 }
      - { series: 'keybraid_has_applications{instance="a:1"}', values: 1x16 }
      - { series: 'keybraid_link_usable{instance="a:1",peer="b"}', values: 1x16 }
      - { series: 'keybraid_alarm{instance="a:1",kind="no-key",peer="b",subject="a - b"}', values: 1x16 }
      - { series: 'keybraid_link_intake_bytes_total{instance="a:1",peer="b"}', values: 0+9000x16 }
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS{severity="page", alertstate="firing"}[1h]))
        eval_time: 4m
        exp_samples: []
  - name: One of a link's two devices fails, and scrapes are a minute apart
    interval: 1m
    input_series:
      - { series: 'up{job="keybraid",instance="a:1"}', values: 1x16 }
      - { series: 'keybraid_info{instance="a:1",node="a",machine="a"}', values: 1x16 }
      - { series: 'keybraid_ready{instance="a:1"}', values: 1x16 }
      - { series: 'keybraid_has_applications{instance="a:1"}', values: 1x16 }
      - { series: 'keybraid_link_usable{instance="a:1",peer="b"}', values: 1x16 }
      - { series: 'keybraid_alarm{instance="a:1",kind="no-key",peer="b",subject="a - b"}', values: 1x16 }
      - { series: 'keybraid_link_intake_bytes_total{instance="a:1",peer="b"}', values: 0+9000x16 }
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS{severity="page", alertstate="firing"}[1h]))
        eval_time: 10m
        exp_samples: []
  - name: A reserve is frozen, and fills again
    interval: 15s
    input_series:
      - { series: 'up{job="keybraid",instance="a:1"}', values: 1x40 }
      - { series: 'keybraid_info{instance="a:1",node="a",machine="a"}', values: 1x40 }
      - { series: 'keybraid_link_reserve_bytes{instance="a:1",peer="b"}', values: 3000000x15 0+30000x24 }
    promql_expr_test:
      - expr: max_over_time(ALERTS{alertname="KeybraidLinkRunsDry", alertstate="firing"}[1h])
        eval_time: 10m
        exp_samples: []
  - name: The only neighbour dies
    interval: 15s
    input_series:
      - { series: 'up{job="keybraid",instance="a:1"}', values: 1x16 }
      - { series: 'keybraid_info{instance="a:1",node="a",machine="a"}', values: 1x16 }
      - { series: 'keybraid_ready{instance="a:1"}', values: 1x16 }
      - { series: 'keybraid_has_applications{instance="a:1"}', values: 1x16 }
      - { series: 'keybraid_link_usable{instance="a:1",peer="b"}', values: 1x16 }
      - { series: 'keybraid_alarm{instance="a:1",kind="peer-down",peer="b",subject="a - b"}', values: 1x16 }
      - { series: 'keybraid_link_intake_bytes_total{instance="a:1",peer="b"}', values: 9000x16 }
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS{severity="page", alertstate="firing"}[1h]))
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="KeybraidNoSupply"}', value: 1 }
  - name: The only link is tapped
    interval: 15s
    input_series:
      - { series: 'up{job="keybraid",instance="a:1"}', values: 1x16 }
      - { series: 'keybraid_info{instance="a:1",node="a",machine="a"}', values: 1x16 }
      - { series: 'keybraid_ready{instance="a:1"}', values: 1x16 }
      - { series: 'keybraid_has_applications{instance="a:1"}', values: 1x16 }
      - { series: 'keybraid_link_usable{instance="a:1",peer="b"}', values: 1x16 }
      - { series: 'keybraid_alarm{instance="a:1",kind="no-key",peer="b",subject="a - b"}', values: 1x16 }
      - { series: 'keybraid_alarm{instance="a:1",kind="eavesdropping",peer="b",subject="a - b"}', values: 1x16 }
      - { series: 'keybraid_link_intake_bytes_total{instance="a:1",peer="b"}', values: 9000x16 }
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS{severity="page", alertstate="firing"}[1h]))
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="KeybraidTampering"}', value: 1 }
  - name: A replaced machine is restarted
    interval: 15s
    input_series:
      - { series: 'up{job="keybraid",instance="a:1"}', values: 1x16 }
      - { series: 'keybraid_info{instance="a:1",node="a",machine="a"}', values: 1x16 }
      - { series: 'keybraid_ready{instance="a:1"}', values: 1x16 }
      - { series: 'keybraid_has_applications{instance="a:1"}', values: 1x16 }
      - { series: 'keybraid_link_usable{instance="a:1",peer="b"}', values: 1x16 }
      - { series: 'keybraid_alarm{instance="a:1",kind="rolled-back",peer="b",subject="a - b"}', values: 1x3 stale }
      - { series: 'keybraid_new_disk{instance="a:1"}', values: 1x3 0x12 }
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS{severity="page", alertstate="firing"}[1h]))
        eval_time: 4m
        exp_samples: []
  - name: A site that is down hides nothing elsewhere (W767)
    interval: 15s
    input_series:
      - { series: 'up{job="keybraid",instance="a:1"}', values: 1x24 }
      - { series: 'keybraid_info{instance="a:1",node="a",machine="a"}', values: 1x24 }
      - { series: 'keybraid_ready{instance="a:1"}', values: 0x24 }
      - { series: 'up{job="keybraid",instance="b:1"}', values: 1x24 }
      - { series: 'keybraid_info{instance="b:1",node="b",machine="b"}', values: 1x24 }
      - { series: 'keybraid_ready{instance="b:1"}', values: 1x24 }
      - { series: 'up{job="keybraid",instance="b:2"}', values: 1x24 }
      - { series: 'keybraid_info{instance="b:2",node="b",machine="b.standby"}', values: 1x24 }
      - { series: 'keybraid_ready{instance="b:2"}', values: 0x24 }
      - { series: 'up{job="keybraid",instance="c:1"}', values: 1x24 }
      - { series: 'keybraid_info{instance="c:1",node="c",machine="c"}', values: 1x24 }
      - { series: 'keybraid_ready{instance="c:1"}', values: 1x24 }
      - { series: 'up{job="keybraid",instance="c:2"}', values: 1x24 }
      - { series: 'keybraid_info{instance="c:2",node="c",machine="c.standby"}', values: 1x24 }
      - { series: 'keybraid_ready{instance="c:2"}', values: 1x14 0x9 }
      - { series: 'keybraid_covered{instance="c:1"}', values: 0x24 }
      - { series: 'keybraid_takeovers_total{instance="c:1"}', values: 0x4 1x19 }
    promql_expr_test:
      - expr: count by (alertname, machine) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="KeybraidNodeDown"}', value: 1 }
          - { labels: '{alertname="KeybraidMachineDown", machine="b.standby"}', value: 1 }
          - { labels: '{alertname="KeybraidCoverLost"}', value: 1 }
          - { labels: '{alertname="KeybraidTakeover"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="KeybraidNodeDown"}', value: 1 }
          - { labels: '{alertname="KeybraidMachinesDown"}', value: 1 }
  # A standby's disk, a recorder's CPU and a recorder's line each slow a site. An idle relay's disk and another far witness do not.
  - interval: 15s
    input_series:
      - { series: 'up{job="keybraid",instance="a"}', values: 1x60 }
      - { series: 'keybraid_info{instance="a",node="a",machine="a"}', values: 1x60 }
      - { series: 'keybraid_has_applications{instance="a"}', values: 1x60 }
      - { series: 'up{job="keybraid",instance="s"}', values: 1x60 }
      - { series: 'keybraid_info{instance="s",node="a",machine="a.standby"}', values: 1x60 }
      - { series: 'keybraid_has_applications{instance="s"}', values: 1x60 }
      - { series: 'up{job="keybraid",instance="b"}', values: 1x60 }
      - { series: 'keybraid_info{instance="b",node="b",machine="b"}', values: 1x60 }
      - { series: 'keybraid_has_applications{instance="b"}', values: 1x60 }
      - { series: 'up{job="keybraid",instance="r"}', values: 1x60 }
      - { series: 'keybraid_info{instance="r",node="r",machine="r"}', values: 1x60 }
      - { series: 'keybraid_has_applications{instance="r"}', values: 0x60 }
      - { series: 'up{job="keybraid",instance="q"}', values: 1x60 }
      - { series: 'keybraid_info{instance="q",node="q",machine="q"}', values: 1x60 }
      - { series: 'keybraid_has_applications{instance="q"}', values: 0x60 }
      - { series: 'keybraid_backed_seconds_total{instance="a",by="a.standby"}', values: 0+15x60 }
      - { series: 'keybraid_backed_seconds_total{instance="b",by="r"}', values: 0+15x60 }
      - { series: 'keybraid_sync_seconds_bucket{instance="a",le="0.02"}', values: 0+99x60 }
      - { series: 'keybraid_sync_seconds_count{instance="a"}', values: 0+100x60 }
      - { series: 'keybraid_sync_seconds_bucket{instance="s",le="0.02"}', values: 0+0x60 }
      - { series: 'keybraid_sync_seconds_count{instance="s"}', values: 0+100x60 }
      - { series: 'keybraid_sync_seconds_bucket{instance="q",le="0.02"}', values: 0+0x60 }
      - { series: 'keybraid_sync_seconds_count{instance="q"}', values: 0+100x60 }
      - { series: 'keybraid_wake_lateness_seconds_bucket{instance="r",le="0.02"}', values: 0+500x60 }
      - { series: 'keybraid_wake_lateness_seconds_count{instance="r"}', values: 0+515x60 }
      - { series: 'keybraid_wake_lateness_seconds_bucket{instance="b",le="0.02"}', values: 0+500x60 }
      - { series: 'keybraid_wake_lateness_seconds_count{instance="b"}', values: 0+501x60 }
      - { series: 'keybraid_round_trip_seconds_bucket{instance="b",to="r",le="0.02"}', values: 0+0x60 }
      - { series: 'keybraid_round_trip_seconds_count{instance="b",to="r"}', values: 0+60x60 }
      - { series: 'keybraid_round_trip_seconds_bucket{instance="b",to="q",le="0.02"}', values: 0+0x60 }
      - { series: 'keybraid_round_trip_seconds_count{instance="b",to="q"}', values: 0+60x60 }
      - { series: 'keybraid_wait_seconds_bucket{instance="a",call="enc_keys",le="0.2"}', values: 0+0x60 }
      - { series: 'keybraid_wait_seconds_bucket{instance="a",call="enc_keys",le="+Inf"}', values: 0+9x60 }
    alert_rule_test:
      - eval_time: 10m
        alertname: KeybraidSlowSite
        exp_alerts:
          - exp_labels: { part: disk, machine: a.standby, severity: ticket }
            exp_annotations:
              summary: The disk at a.standby slows calls at a
              runbook_url: &causes file:///usr/share/doc/keybraid/docs/diagnosis.md#causes
          - exp_labels: { part: CPU, machine: r, severity: ticket }
            exp_annotations: { summary: The CPU at r slows calls at b, runbook_url: *causes }
          - exp_labels: { part: line, machine: r, severity: ticket }
            exp_annotations: { summary: The line to r slows calls at b, runbook_url: *causes }
      - { eval_time: 10m, alertname: KeybraidSlowKeys, exp_alerts: [] }
