# The last check: fresh seeds, and tokens at a recovery node

A model that wrote none of the mechanisms did this. It wrote the fixes of [L560](../bugs/L560.md) and [L561](../bugs/L561.md), which nobody else has reviewed.

## Tokens at a recovery node

It read the fix of [W430](../bugs/W430.md), commit `4a507640`, and found no fault in it. It then ran five nodes as real processes, while four clients asked for batches under tokens, within the site and out of it.
Every call was recorded. After the fault, each acknowledged call was retried and collected, and the keys compared. A poor line had a round trip of 30 ms and 2% loss, or 60 ms and 5%.

| After the site is lost | Lines | Outcome |
|---|---|---|
| Nothing else fails | Clean and poor | A new token is served after 3.7 to 4.8 s, and every retry gets the same keys |
| The recorder is wiped while the recovery node sleeps | Clean and poor | Tokens get 503, and other calls are served. A new token is served within 1 s of the site's return, and every retry then gets the same keys. |
| The same with an old disk | Clean | The same |
| The same, and `evacuate --stopped` | Clean | New tokens are served at once. Earlier keys get 503 while the site stays away. |
| The recorder only restarts, or the site returns first | Poor | Every retry gets the same keys |
| The recorder is silent until after an evacuation | Clean | **96 of 192 keys were lost,** which is L560 |
| The same, with its fix | Clean and poor | None is lost. Neither the site nor a keeper can be retired too soon. |
