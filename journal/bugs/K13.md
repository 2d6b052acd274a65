# K13: a renewed client certificate reset a device's number

**Found by** a model testing the clients and connectors.

**How it showed.** `apply` set a device's hand-set `number` back to 0 after its client certificate was renewed. Its repeats were then used as pad again.

**Cause.** That of [K3](K3.md). `apply` takes any difference in a device for a new device, and numbers those from 0.

**Fix.** That of K3: the number no longer matters to safety. A renewed certificate also keeps the link's generation, so it costs no key.

**Cost.** None beyond K3's.

**Test.** `habits::a_device_that_gets_another_number_*`, and `topology::a_link_gets_a_new_generation_*`.
