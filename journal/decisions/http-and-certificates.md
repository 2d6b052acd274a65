# One HTTP server, a small client, and roles in certificates

## Problem

Every rekey is two HTTPS requests, and the load generator holds 6,000 connections on the same two cores
as the nodes. The node must know whether a `dec_keys` reply left, stay bounded under slow and flooding
callers, and keep key out of buffers that nobody wipes.

Figures are CPU time in a release build on loopback, on an AMD EPYC that was busy with other work. Only
those in one row were taken under like load.

## Server

It was first hyper, with a thin wrapper around the TLS stream. hyper's own header timeout also runs while a connection
is idle, which would cut off a pair that rekeys every 120 s, and it does not cover bodies or replies. The
wrapper set a timer only when a caller stalled mid-request. It also saw the flush that follows a reply,
which is the receipt that the core needs. [A loop on `httparse`](../measurements/flat-out.md) has since replaced both.

At a limit the oldest connection goes, not the newest. Refusing new ones would let stalled handshakes keep
everyone out, and would lock out an application whose dead connections the kernel has not yet noticed.

With hyper, a request for one key cost the server 8.8 to 10.6 µs, and an idle connection 26 kB.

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

## Cheaper handshakes

At 6,000 handshakes a second the nodes used 4.3 cores: 1.0 in the kernel, 0.7 on P-256, 0.4 in the allocator, 0.3 on the key
exchange, 0.2 on SHA-384 and under 0.1 on parsing certificates. The generator used 2.5 more.

`drill steady --handshake-per-call --head-start 10 --duration 8` ran three times for each option, in turn, on 8 cores of a
shared machine:

| | Nodes' cores | Generator's cores | Missed of 24,000 | Kept |
|---|---|---|---|---|
| As it was | 4.45, 4.63, 4.49 | 2.65, 2.70, 2.68 | 249, 570, 732 | |
| The server remembers the CA's signatures | 4.27, 4.25, 4.32 | 2.70, 2.63, 2.75 | 6, 28, 106 | Yes |
| Also tickets, with clients that make full handshakes | 4.53, 4.40, 4.45 | 2.78, 2.68, 2.76 | 49, 574, 56 | No |
| Also tickets, with clients that resume | 4.29, 4.19, 4.10 | 2.28, 2.24, 2.24 | 0, 51, 0 | No |

**What is remembered** is one fact of arithmetic: that a signature over a certificate is valid under a key. rustls still
builds the chain to the CAs trusted now, checks every date and checks the caller's own signature. So nothing needs to be
forgotten when a certificate expires or a CA goes. Clients remember nothing, as one that starts afresh could not.

**Resumption** saves a node almost nothing more, since tickets cost about what the remaining signatures do. It makes each
client that does not resume dearer. And rustls restores a resumed caller's certificate without checking it, so expiry would
need a check of our own.

The cipher suite was left alone. SHA-256 would save at most 5%, at the price of AES-128 or of ChaCha20.
