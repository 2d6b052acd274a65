# A second review: thawing, fencing, moves, editions and certificates

A model that wrote none of this code read it against the manual. It then took each excuse out of the fault search's checker in turn, to
see whether it was needed. Each fault below has a test that fails without its fix.

## Faults

| Fault | Found by |
|---|---|
| An edition that waited for its files was put in force although its signer had been revoked meanwhile | Reading |
| A standby's open connection for the audit trail outlived its revocation | Reading |
| A node that had missed a race refused the files that it had asked for, if the other side's edition sorted later | Reading |
| `pull` overwrote a private key that shared a file with its certificate, or that `records.json` named | Reading |
| A slave that had moved to its master's node and asked twice made that node fetch the finished key. It was served again, or kept until it expired. | Narrowing an excuse: 14 of 10,000 seeds, of which this was 12 |
| A witness's highest possible stamp overflowed in `status`, in builds that check | Reading |
| A trail entry dated past 2^63 ms was added by every refill | libFuzzer |
| The script that runs libFuzzer had not worked since its folder moved | Running it |

Reading found no way to use key twice in thawing or fencing, and no key in a log. The certificate code gave nothing but the
unsigned chain below.

## The checker's excuses

Each was removed or narrowed, and run on at least 2,000 seeds.

| Excuse | Without it | So |
|---|---|---|
| A retry may get new keys while a node's machines are parted | Passes | Now only during a second copy |
| A call may be slow for 3 s after a second copy has gone | Passes | Now only at a node with a standby, where the world times each machine |
| Any reply to a master that has ever moved may be overtaken | Passes | Now only if it moved during the call |
| A moved slave's key need not be erased | Fails | Now only if it was collected during the faults, or the slave moved twice |
| A moved slave may get a marked repeat | Fails | Kept: the manual says so |
| Parted machines may undo a collection | Fails on 1 seed | Kept: the evidence is lost with the session |
| An old disk counts at every later start of a node with a standby | Fails on 2 | Kept: in both, the old disk was put in while the partner was down or cut off |
| The 3 s to ask again also run at a second copy | Fails on 2 | Kept: the threat model says so |
| During a second copy, an unmarked repeat or a wrong 400 | Passes on 6,000 | Kept: the threat model says so, and a copy that is cut off can do both |
| A call may reach a node with a standby up to four times, for the quota | Passes on 6,000 with two | Kept: two machines and a new session can do it. It only hides a false `quota`. |

The wrong guess was that an excuse which the manual also states hides nothing. The manual blamed a fault for a fetched key that
stays on a disk, and most such seeds needed none.

## Left

- A key fetched to a home that its slave leaves before collecting it stays there until it expires: 2 of 10,000 seeds.
- An edition's signature does not cover the CA certificates that come with it. A node that passes one on can add a certificate,
  and if that is later revoked, the edition looks as if its signer had been. It cannot make a false edition pass.
- The targets for the catch-up and the refill repeat those exchanges' steps around the real framing and handlers. They do not run their tasks.
