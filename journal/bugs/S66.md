# S66: two devices at one address with different series locked the directory

- **Found by** a model testing the operator's commands. It came from [K19](K19.md)'s fix.
- **How it showed.** `add-link` took two devices that differed only in their client certificates and series. Every later command, `revoke` too, was refused as a hand edit.
- **Cause.** The check that a device keeps its series knew devices by address alone, so each seemed to be the other renamed.
- **Fix.** A device whose address, certificate file and series are all as they were passes. So unchanged settings always do.
- **Test.** `two_devices_at_one_address_may_each_have_a_series_but_not_swap_them` in `processes/topology.rs`.
