# S916: one odd member spoils a device's whole reply

**Found by** a model testing the clients and connectors.

**Promise.** A node [copes with](../../docs/devices.md#what-a-node-copes-with) empty batches, late keys and a faulty status, and raises `eavesdropping` if a device sets `keybraid_eavesdropping`.

**How it showed.** With three mock devices, each in 4 of 4 runs. Each departs from the standard's types in one member, and with that put right held in 2 of 2.

| The device | Result |
|---|---|
| Keys reach the far end 0.2 s late, and until then it answers `{"keys": null}`, as Go writes an empty list | No key, and `shortage` |
| It adds `"key_container_extension": ""` | No key, and `shortage` |
| Its status has `"source_KME_ID": 1`, and reports an eavesdropper | No `eavesdropping` alarm, and its key is served |

**Cause.** `KeyContainer` and `Status` (`crates/site/etsi/src/messages.rs`) fail whole for one member, even one that a node never uses from a device.
`Device::try_fetch` (`crates/site/device/src/device.rs`) gives up at a malformed reply where it would wait after an empty one, and `Device::profile` takes such a status for none.

**The same mistake elsewhere.** Read, not run: an empty batch as `{}` or as 204, and a name that is `null`.

**Fix.** A device's batch is read with a type that has only `keys`. A missing or `null` list, and 204, are empty. A member of its status with another type counts as missing.

**Cost.** Nothing that a rekey waits for.

**Test.** `bugs/cases/s916_odd_member_spoils_a_devices_reply.py`, which showed the bug before the fix.
