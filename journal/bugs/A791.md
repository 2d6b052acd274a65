# A791: a CA that is constrained only by IP address or directory name can certify any application

**Known issue.** A CA that is constrained only by directory name can certify any application whose ID is a bare word. Constrain it by DNS name, URI or email address.

**Found by** a model reading the journal against the code.

**Where.** `constraints.rs:61`, at `39c58c8e`.

**Fixed in part.** Unless it may certify operators, a CA that is permitted only IP addresses now certifies no ID, and one that is permitted only subjects certifies none with a dot, colon or `@`.

**What is left.** The manual of 0.3.0 says that a bare word passes under a `directoryName`, so refusing it would shut out applications that followed it. Such a CA's certificates work without being installed, and `enrol` makes one from the network's own CA in any case. So nothing on record tells `CN=alice` from her own desk's CA from the same name from another desk's. A fix needs the operator to say which CA each application has, which is a new setting.

**Why no rule can do without that.** Take two CAs, each permitted one desk's subjects, and an enrolled `alice` with no certificate installed. The files are the same whichever desk she belongs to, and 0.3.0 promises to admit her from either. So any rule that refuses one CA's `CN=alice` shuts out the true one in the other network. Keeping to the first CA that calls would let the impostor shut her out, and would refuse her own change of CA.

**Tests.** Both are `a_ca_that_is_permitted_only_…` in `processes/certificates/access.rs`.
