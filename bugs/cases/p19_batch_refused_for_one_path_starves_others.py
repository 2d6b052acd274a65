"""A batch that was refused and given up takes no more key (P5), so a pair with ample supply is served (B9).

While the relay north is down, a critical master with `refuse_single_path` asks five times for 128 keys of 8,192 bits.
It is refused, and never asks again. North returns. Alice uses a quarter of the supply, and may be refused for 8 s more,
as in P5's script. The control's master takes single-path keys.
"""

import time

from bugs.rig import Background, Faults, bug, diamond, now, rekey, stage, up


@bug("P19", "by-timing", "still refused", seconds=45)
def a_picky_batch_is_given_up(control: bool) -> Faults:
    ledger = {"name": "ledger", "priority": "critical", "refuse_single_path": not control}
    with up(diamond(20, ["alice", ledger], ["bob", "vault"])) as net:
        time.sleep(8)
        alice, bob, master = net.client("alice"), net.client("bob"), net.client("ledger")
        with Background(20, lambda: rekey(alice, bob, size=512)) as load:
            time.sleep(3)
            net.kill("north")
            time.sleep(0.5)
            for _ in range(5):
                stage(master.call("vault", "enc_keys", {"number": 128, "size": 8192}).status == 503, "a refusal")
                time.sleep(1)
            net.start("north")
            ended = now()
            time.sleep(20)
        last = max((call.began - ended for call in load.calls if call.outcome == "shortage"), default=0)
        print("last refusal:", last, "stock:", net["west"].total('stock_bytes{destination="east",priority="critical"'))
        if last > 8:
            yield f"Alice is still refused {last:.1f} s after the batch was given up"
