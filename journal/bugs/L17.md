# L17. `admin` signed edits that nodes refuse

- **Found by** a model testing the link devices.
- **How it showed.** After a device was added twice, or `map.json` was sorted, nodes refused every later edition and did not restart.
- **Cause.** `admin` checked only the topology and the applications.
- **Fix.** Before signing, each bundle that the change touches is loaded by the node's own `Loaded`, against the part of the map that it names. Stand-in certificates take the place of keys that only the machine has. The map must follow the last signed one, and a running node's fixed settings cannot change. A node notes its number in its data folder, and does not start under another.
- **Not taken.** Loading the whole map and directory for every bundle, which is quadratic. Checking bundles that the change does not touch: an old mistake would then hold up a revocation.
- **Cost.** One load of each bundle that a change touches.
- **Test.** In `crates/keybraid/tests/processes/checked_first.rs`: `settings_and_maps_that_a_node_would_refuse_are_not_signed`, `a_device_is_not_added_twice_even_by_a_directory_that_lacks_its_key`, `a_running_nodes_port_cannot_change_but_a_stopped_ones_can`, `a_node_does_not_start_under_another_number_than_its_data_has`.
