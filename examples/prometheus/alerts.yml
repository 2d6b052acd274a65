# Alert rules for machines that are scraped as the job "keybraid". One cause gives one page, which names its
# sites. docs/monitoring.md says how to answer each: point runbook_url at a copy that your pager can open.
groups:
  - name: keybraid
    rules:
      # A dead machine says nothing, so its names are those that it last gave, or else its address.
      - record: keybraid:machine
        expr: |
          (
            group by (instance, node, machine) (keybraid_info)
            or on (instance) topk by (instance) (1, last_over_time(keybraid:machine[1h]))
          ) and on (instance) up{job="keybraid"}
          or on (instance) label_replace(label_replace(
            group by (instance) (up{job="keybraid"}), "node", "$1", "instance", "(.*)"), "machine", "$1", "instance", "(.*)")
      - record: keybraid:has_applications
        expr: max by (instance) (keybraid_has_applications) or last_over_time(keybraid:has_applications[1h]) and on (instance) up
      - record: keybraid:machine_out
        expr: keybraid:machine unless on (instance) keybraid_ready == 1
      - record: keybraid:site_out
        expr: |
          group by (node) (keybraid:machine_out unless on (instance) keybraid:has_applications == 0)
          unless on (node) (keybraid:machine unless keybraid:machine_out)
      # The machines that no page for a whole site names.
      - record: keybraid:machine_out_alone
        expr: keybraid:machine_out unless on (node) keybraid:site_out
      - record: keybraid:machine_of_whole_node
        expr: keybraid:machine unless on (node) keybraid:machine_out
      # One of a link's devices may fail while another yields, in the last 45 s or between the last two scrapes.
      # A dead site has a page of its own.
      - record: keybraid:link_without_key
        expr: |
          group by (node, peer) ((
            keybraid_alarm{kind=~"no-key|peer-down"} and on (instance, peer) keybraid_link_usable
            unless on (instance, peer) increase(keybraid_link_intake_bytes_total[45s]) > 0
            and on (instance, peer) idelta(keybraid_link_intake_bytes_total[5m]) == 0
          ) * on (instance) group_left (node) keybraid:machine)
          unless on (peer) label_replace(keybraid:site_out, "peer", "$1", "node", "(.*)")
      - record: keybraid:tapped_link
        expr: group by (node, peer) (max_over_time(keybraid_alarm{kind="eavesdropping"}[10m]) * on (instance) group_left (node) keybraid:machine)
      # Only one end of a link may raise the alarm, so it counts for both.
      - record: keybraid:site_without_supply
        expr: |
          count by (node) (group by (node, peer) (
            (keybraid_link_usable and on (instance) keybraid:has_applications == 1) * on (instance) group_left (node) keybraid:machine))
          == count by (node) (keybraid:link_without_key or on (node, peer) label_replace(label_replace(label_replace(
            keybraid:link_without_key, "far", "$1", "node", "(.*)"), "node", "$1", "peer", "(.*)"), "peer", "$1", "far", "(.*)"))
      # The pairs that no other alert explains.
      - record: keybraid:going_without
        expr: |
          sum by (source, destination, reason) (keybraid_going_without_pairs)
          unless on (source) label_replace(keybraid:site_out or keybraid:site_without_supply, "source", "$1", "node", "(.*)")
          unless on (destination)
            label_replace(keybraid:site_out or keybraid:site_without_supply, "destination", "$1", "node", "(.*)")
      - record: keybraid:going_without_by_site
        expr: |
          sum by (node, reason) (
            label_replace(keybraid:going_without, "node", "$1", "source", "(.*)")
            or label_replace(keybraid:going_without, "node", "$1", "destination", "(.*)"))
      # Most of its syncs take over 20 ms, or it runs that late more often than every other second.
      - record: keybraid:slow_part
        expr: |
          label_replace(1 - rate(keybraid_sync_seconds_bucket{le="0.02"}[2m]) / ignoring (le) rate(keybraid_sync_seconds_count[2m]) > 0.5,
            "part", "disk", "", "") * on (instance) group_left (node, machine) keybraid:machine
          or label_replace(rate(keybraid_wake_lateness_seconds_count[2m]) - ignoring (le) rate(keybraid_wake_lateness_seconds_bucket{le="0.02"}[2m]) > 0.5,
            "part", "CPU", "", "") * on (instance) group_left (node, machine) keybraid:machine
      # Each machine that a site's replies rest on.
      - record: keybraid:rests_on
        expr: |
          group by (site, machine) (
            label_replace(keybraid:machine and on (instance) keybraid_has_applications == 1, "site", "$1", "node", "(.*)")
            or label_replace(label_replace(
              (rate(keybraid_backed_seconds_total[2m]) > 0.5) * on (instance) group_left (node) keybraid:machine,
              "site", "$1", "node", "(.*)"), "machine", "$1", "by", "(.*)"))
      - record: keybraid:slow_site
        expr: |
          group by (site, part, machine) (
            keybraid:rests_on * on (machine) group_left (part) keybraid:slow_part{part="disk"}
            or keybraid:rests_on * on (machine) group_left (part) keybraid:slow_part{part="CPU"}
            or label_replace(label_replace(label_replace(
              (1 - rate(keybraid_round_trip_seconds_bucket{le="0.02"}[2m]) / ignoring (le) rate(keybraid_round_trip_seconds_count[2m]) > 0.5)
              * on (instance) group_left (node) keybraid:machine,
              "site", "$1", "node", "(.*)"), "machine", "$1", "to", "(.*)"), "part", "line", "", "") and on (site, machine) keybraid:rests_on)

      - alert: KeybraidNodeDown
        expr: count(keybraid:site_out)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: >-
            No machine serves at{{ range query "keybraid:site_out" | sortByLabel "node" }} {{ .Labels.node }}{{ end }}
          runbook_url: file:///usr/share/doc/keybraid/docs/monitoring.md#a-site-is-down
      - alert: KeybraidMachinesDown
        expr: count(group by (node) (keybraid:machine_out_alone)) > 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: >-
            {{ $value }} nodes have each lost a machine, as if by one power feed or
            switch:{{ range query "keybraid:machine_out_alone" | sortByLabel "machine" }} {{ .Labels.machine }}{{ end }}
          runbook_url: file:///usr/share/doc/keybraid/docs/monitoring.md#many-machines-are-down
      - alert: KeybraidNoSupply
        expr: |
          count(keybraid:site_without_supply
            unless on (node) (keybraid:tapped_link or label_replace(keybraid:tapped_link, "node", "$1", "peer", "(.*)")))
        for: 30s
        labels: { severity: page }
        annotations:
          summary: >-
            No link yields key
            at{{ range query "keybraid:site_without_supply" | sortByLabel "node" }} {{ .Labels.node }}{{ end }}
          runbook_url: file:///usr/share/doc/keybraid/docs/monitoring.md#a-site-has-no-supply
      - alert: KeybraidRefusals
        expr: sum by (reason) (keybraid:going_without{reason!="rate_limit"})
        for: 1m
        labels: { severity: page }
        annotations:
          summary: >-
            Pairs are going without ({{ $labels.reason }}), most of all
            at{{ range printf "keybraid:going_without_by_site{reason=%q} == on () group_left max(keybraid:going_without_by_site{reason=%[1]q})" $labels.reason | query | sortByLabel "node" }} {{ .Labels.node }}{{ end }}
          runbook_url: file:///usr/share/doc/keybraid/docs/monitoring.md#pairs-are-going-without
      - alert: KeybraidShutOut
        expr: group by (node) ((keybraid_shut_out_applications > 0) * on (instance) group_left (node) keybraid:machine)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: An enrolled application keeps being turned away at {{ $labels.node }}
          runbook_url: file:///usr/share/doc/keybraid/docs/monitoring.md#an-application-is-shut-out
      # These can clear by themselves within seconds, and someone should still look. An empty disk, as after
      # `admin replace`, is no copy of anything.
      - alert: KeybraidTampering
        expr: |
          group by (kind, subject) (
            max_over_time(keybraid_alarm{kind=~"eavesdropping|divergence|bad-frame"}[10m])
            or max_over_time(keybraid_recent_alarm{kind=~"eavesdropping|divergence|bad-frame"}[8m])
            or max_over_time(keybraid_alarm{kind="rolled-back"}[10m]) unless on (instance) max_over_time(keybraid_new_disk[10m]) == 1)
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.kind }} at {{ $labels.subject }}"
          runbook_url: file:///usr/share/doc/keybraid/docs/monitoring.md#answering-an-alarm
      - alert: KeybraidSecondCopy
        expr: group by (subject) (max_over_time(keybraid_alarm{kind="second-copy"}[10m]))
        labels: { severity: page }
        annotations:
          summary: Two processes claim the identity of {{ $labels.subject }}
          runbook_url: file:///usr/share/doc/keybraid/docs/monitoring.md#answering-an-alarm

      - alert: KeybraidMachineDown
        expr: keybraid:machine_out_alone and on () count(group by (node) (keybraid:machine_out_alone)) == 1
        for: 30s
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.machine }} is out of service, and no application has lost its node"
          runbook_url: file:///usr/share/doc/keybraid/docs/monitoring.md#tickets
      - alert: KeybraidCoverLost
        expr: count(keybraid:machine_of_whole_node and on (instance) keybraid_covered == 0)
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: >-
            These would not survive the loss of a
            machine:{{ range query "group by (node) (keybraid:machine_of_whole_node and on (instance) keybraid_covered == 0)" | sortByLabel "node" }} {{ .Labels.node }}{{ end }}
          runbook_url: file:///usr/share/doc/keybraid/docs/monitoring.md#tickets
      - alert: KeybraidTakeover
        expr: count(keybraid:machine_of_whole_node and on (instance) increase(keybraid_takeovers_total[10m]) > 0)
        for: 30s
        labels: { severity: ticket }
        annotations:
          summary: >-
            These have become the active
            machine:{{ range query "keybraid:machine_of_whole_node and on (instance) increase(keybraid_takeovers_total[10m]) > 0" | sortByLabel "machine" }} {{ .Labels.machine }}{{ end }}
          runbook_url: file:///usr/share/doc/keybraid/docs/monitoring.md#tickets
      - alert: KeybraidAlarm
        expr: count by (kind) (keybraid_alarm{kind!~"eavesdropping|divergence|bad-frame|second-copy|no-cover|no-active|shortage"})
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: >-
            {{ $labels.kind }} at:{{ range printf "group by (subject) (keybraid_alarm{kind=%q})" $labels.kind | query | sortByLabel "subject" }} {{ .Labels.subject }};{{ end }}
          runbook_url: file:///usr/share/doc/keybraid/docs/monitoring.md#answering-an-alarm
      - alert: KeybraidSlowSite
        expr: group by (part, machine) (keybraid:slow_site)
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: >-
            The {{ $labels.part }} {{ if eq $labels.part "line" }}to{{ else }}at{{ end }} {{ $labels.machine }} slows calls
            at{{ range printf "keybraid:slow_site{part=%q,machine=%q}" $labels.part $labels.machine | query | sortByLabel "site" }} {{ .Labels.site }}{{ end }}
          runbook_url: file:///usr/share/doc/keybraid/docs/diagnosis.md#causes
      - alert: KeybraidSlowKeys
        expr: |
          (histogram_quantile(0.99, rate(keybraid_wait_seconds_bucket[5m])) > 0.1) * on (instance) group_left (machine) (
            keybraid:machine unless on (node) label_replace(keybraid:slow_site, "node", "$1", "site", "(.*)"))
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: 1% of {{ $labels.call }} calls at {{ $labels.machine }} take over 100 ms
          runbook_url: file:///usr/share/doc/keybraid/docs/monitoring.md#tickets
      # Key that is frozen or discarded leaves in one step, which the line takes for a drain. The last term outlasts
      # the wait only if the reserve keeps falling.
      - alert: KeybraidLinkRunsDry
        expr: |
          group by (node, peer) (
            (predict_linear(keybraid_link_reserve_bytes[150s], 300) < 0 and deriv(keybraid_link_reserve_bytes[150s]) < 0
              and keybraid_link_reserve_bytes < keybraid_link_reserve_bytes offset 45s)
            * on (instance) group_left (node) keybraid:machine)
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: The link from {{ $labels.node }} to {{ $labels.peer }} will be dry within 5 minutes
          runbook_url: file:///usr/share/doc/keybraid/docs/monitoring.md#tickets
