# W8: the follower's device reported an eavesdropper unheard

**Found by** a model testing the link devices.

**How it showed.** The device at a link's second end set `keybraid_eavesdropping`, and no alarm was raised.

**Cause.** Only a draw passed the status to the core, and followers never drew.

**Fix.** The follower asks its devices for their status every 2 s, and raises the alarm itself. A status that cannot be read withdraws no alarm.

**Cost.** A status call every 2 s.

**Test.** `habits::an_eavesdropper_that_only_the_followers_device_reports_raises_the_alarm`.
