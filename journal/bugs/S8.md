# S8: a hung far device stalled the link's other devices

**Found by** a model testing the link devices.

**How it showed.** The far end of one pair of devices hung, and the link's sound pair gave nothing for 10 s in every 50.

**Cause.** A link had one block under way, and one order at its devices.

**Fix.** Each device has its own block under way. A draw goes to every device that has room, and a fetch names its block, so an answer for an earlier run is simply ignored. The machine's queue of device orders and the rest period of a failed device are gone. Devices take turns at seeds.

**Cost.** None.

**Test.** `habits::a_device_whose_far_end_hangs_holds_up_no_other`.
