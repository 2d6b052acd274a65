# S13: a false report or an altered secret did lasting harm

**Found by** a model testing the link devices.

**How it showed.** A report of a link with the highest version kept the link out of use, through rolling restarts. A stock's secret that a relay had altered had its pair refused for 504 s.

**Cause.** No version could outrank the highest. A small shipment had one byte of check value, and the two ends compared secrets only by name.

**Fix.** A reporter follows a false version only so far. Past that it answers with the highest, which lapses everywhere after 10 s, and it starts again from its clock after 20 s. A report that changes whether a link is usable always travels far, so it reaches the reporter.
A shipment with a secret has 8 bytes of check value. A stock's secret under which three tags in a row are wrong is left out of `Hello`, so the source ships another.

**What lost.** Bounding versions by the hearer's clock: a node with a wrong clock would drop true reports. Comparing them round a circle: three reports could chase each other for ever.

**Cost.** 7 bytes for each secret. A lie can still keep a link out of use for 20 s.

**Test.** `lasting_harm::links_come_back_*` and `a_stock_recovers_from_a_secret_*`.
