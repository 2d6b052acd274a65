# What on-call still lacks

There is no patch. [The decision page](../decisions/history.md) has what is built and measured.

- **The caller's certificate in a key's entries.** A few bytes of its fingerprint go in `IssueRequest`, `CollectRequest` and `AuditEntry`, with a new variant of `Stored`. The engine cannot add it, since the core copies commits to the standby.
- **Not measured:** a month's report in a release build, the history's cost to the reply path and to an idle relay, and forecasts with bursty links, critical pairs or full reserves.
- A retired node's history goes with it, and a stock's discarded reserve is not recorded.
- `docs/images/dashboard.png` lacks the forecasts and the timeline.
