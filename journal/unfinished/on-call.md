# What on-call still lacks

There is no patch. [The decision page](../decisions/history.md) has what is built and measured.

- **Not measured:** a month's report in a release build, the history's cost to the reply path and to an idle relay, and forecasts with bursty links, critical pairs or full reserves.
- A retired node's history goes with it, and a stock's discarded reserve is not recorded.
- `docs/images/dashboard.png` lacks the forecasts and the timeline.
