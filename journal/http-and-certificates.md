# One HTTP server, a small client, and roles in certificates

## Problem

Every rekey is two HTTPS requests, and the load generator holds 6,000 connections on the same two cores
as the nodes. The node must know whether a `dec_keys` reply left, stay bounded under slow and flooding
callers, and keep key out of buffers that nobody wipes.

Figures are CPU time in a release build on loopback, on an AMD EPYC that was busy with other work. Only
those in one row were taken under like load.

## Server

hyper, with a thin wrapper around the TLS stream. hyper's own header timeout also runs while a connection
is idle, which would cut off a pair that rekeys every 120 s, and it does not cover bodies or replies. The
wrapper sets a timer only when a caller stalls mid-request. It also sees the flush that follows a reply,
which is the receipt that the core needs.

At a limit the oldest connection goes, not the newest. Refusing new ones would let stalled handshakes keep
everyone out, and would lock out an application whose dead connections the kernel has not yet noticed.

A request for one key costs the server 8.8 to 10.6 µs, and an idle connection 26 kB.

## Client

| | hyper's client | Ours, on `httparse` |
|---|---|---|
| Memory for each connection | 25.6 kB | 9.3 kB |
| CPU for each request, three runs | 10.1, 9.9, 10.4 µs | 7.8, 7.8, 9.3 µs |
| Reply buffer | hyper's, never wiped | wiped |

The saving in CPU is small. Ours was kept for the 98 MB that it saves over 6,000 connections, and because
all link key passes through it. rustls's own receive buffers are still not wiped.

## Certificates

A role is an organisational unit in the subject, which any CA's tools can write; a private extension is
harder to get from a customer's CA. A certificate with no role is an application's, the least privileged.
Nodes check each other's name and role rather than a host name, so a node can move or sit behind a proxy.

The first version used rcgen's default key, assuming P-256. A profile showed that it is P-384:

| | P-384 | P-256 |
|---|---|---|
| Issuing 6,000 | 1,266 ms | 267 ms |
| Loading 6,000 | 1,128 ms | 187 ms |
| Server's cost of a connection and its first request | 937 µs | 636 µs |

Sessions are not resumed. That would make a handshake per call cheaper for some clients, but the one known
client that works that way starts afresh each time, and a resumed session skips the check of the CA.
