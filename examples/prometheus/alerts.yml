# Alert rules for nodes that are scraped as the job "keybraid". docs/monitoring.md says how to answer each.
groups:
  - name: keybraid-service
    rules:
      - alert: KeybraidNodeDown
        expr: up{job="keybraid"} == 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} does not answer" }
      - alert: KeybraidNodeNotReady
        expr: keybraid_ready == 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} cannot issue keys" }
      - alert: KeybraidCoverLost
        expr: keybraid_covered == 0
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "The node of {{ $labels.instance }} would not survive the loss of a machine" }
      - alert: KeybraidTakeover
        expr: increase(keybraid_takeovers_total[10m]) > 0
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has become the active machine" }
      - alert: KeybraidSecondCopy
        expr: max_over_time(keybraid_alarm{kind="second-copy"}[10m]) == 1
        labels: { severity: page }
        annotations: { summary: "Two processes claim the identity of {{ $labels.peer }}" }
      - alert: KeybraidRefusals
        expr: rate(keybraid_refusals_total[1m]) > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} refuses requests: {{ $labels.reason }}" }
      - alert: KeybraidSlowKeys
        expr: histogram_quantile(0.99, rate(keybraid_wait_seconds_bucket[5m])) > 0.1
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "1% of {{ $labels.call }} calls at {{ $labels.instance }} take over 100 ms" }
      - alert: KeybraidCertificateExpires
        expr: keybraid_certificate_expiry_seconds - time() < 14 * 86400
        labels: { severity: ticket }
        annotations: { summary: "The certificate of {{ $labels.instance }} expires within two weeks" }

  - name: keybraid-key
    rules:
      # These can clear by themselves within seconds, and someone should still look.
      - alert: KeybraidTampering
        expr: max_over_time(keybraid_alarm{kind=~"eavesdropping|divergence|bad-frame|rolled-back"}[10m]) == 1
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} raised {{ $labels.kind }} about {{ $labels.peer }}" }
      - alert: KeybraidAlarm
        expr: keybraid_alarm{kind!~"eavesdropping|divergence|bad-frame|rolled-back"} == 1
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} raised {{ $labels.kind }} about {{ $labels.peer }}" }
      - alert: KeybraidLinkRunsDry
        expr: predict_linear(keybraid_link_reserve_bytes[2m], 300) < 0 and deriv(keybraid_link_reserve_bytes[2m]) < 0
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "The link from {{ $labels.instance }} to {{ $labels.peer }} will be dry within 5 minutes" }
