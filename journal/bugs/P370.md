# P370: a long report named healthy machines as silent

**Found by** a model's trial of a month of Tidewater on one host, before release.

A machine added up the whole period within one call, which has 5 s. The busiest missed that, so the report lacked them. It now asks for two days at a time.

**Test.** `a_long_period_is_asked_for_in_short_parts_that_add_up_to_the_whole`, in `keybraid-history`.
