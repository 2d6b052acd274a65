# L81: with a relay down, a master's node never heard that its slave uses SKIP

**Found by** a model testing the clients and connectors. It is another case of [L50](L50.md).

**How it showed.** Two sites have one path, and single-path key in stock. The relay fails, and Bob then makes his first SKIP call. From 6 s later, Alice got 10 keys of 10, and Bob a final 401 for each.
The two nodes were in touch all along. Unlike in [L21](L21.md), the keys were issued after his call.

**Cause.** A blind name spread only over links' sessions. A stock's session is direct, and goes on serving from its stock without them.

**Fix.** A destination tells each source of the blind applications that have called it, at once and in every session. Their records now say which those are.
Telling of all that it knows would need no new field, but would repeat every name in the network for each stock at each takeover.

**Cost.** One new message and one new field.

**Test.** `it_is_spared_while_no_relay_can_pass_the_news_on` in `scripted/delivery/blind.rs`.
