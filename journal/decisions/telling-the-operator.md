# One answer for the operator

## The problem

A new user with standbys and a live Prometheus was misled in three ways. The page, `status` and the alert rules each worked out
"who is going without" for themselves, so a site whose machines answered but did not serve was green on the page. Every rule was per
machine, so a lost power feed gave 20 pages. And the advice had commands with no `--dir` and with `NODE` for a name.

## What was chosen

The node decides which pairs and applications are going without, and puts that list in its status and its metrics. `wants.rs` adds the sites
with no serving machine, and words it once for the page and for `status`. The alert rules read the same two facts.

| Question | Tried or considered | Kept |
|---|---|---|
| A pair that one machine refused and the other served | Sending each success to the partner, at a message for each call. Merging both machines' lists in the dashboard, which the alerts cannot do. | A machine with a partner forgets a pair 15 s after its last refusal. A pair that asks less often than that comes and goes. |
| The dip at a takeover | Counters that survive the change of role. They do not help, since the dead machine never reports its last second. | That one reading repeats the one before, and is marked stale. |
| One page for one cause | Alertmanager's inhibition rules, which `promtool` cannot test and which need a second file. | Recording rules that take the explained pairs out, and one alert that lists its sites. |
| A planned `replace` | Silencing by hand. | An empty disk is a ticket, since it is no copy of anything. An old disk still pages. |
| A refused reload | `keybraidd --check` before the signal. It passes a changed address, which only the running node refuses. `Type=notify-reload` needs systemd 253 and reports no failure. | The node writes the outcome to a file that `ExecReload` waits for. |
| HAProxy and a dead name | A `resolvers` section, which asks only DNS and so would lose names that are in `/etc/hosts`. | `init-addr libc,none` |

The first rule for lost supply compared each node's links with its own `no-key` alarms, and never fired on recorded metrics: only
one end of a link raises that alarm. Series written by hand would have hidden this.

stunnel 5.68 failed every handshake in which the client's only TLS 1.3 suite was `TLS_AES_256_GCM_SHA384`, whatever its `ciphersuites`.
Held to TLS 1.2 it serves such a client, if that has TLS 1.2 too. A client with only that suite and version is still not served.
