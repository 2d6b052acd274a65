# S965: an old table blocks an agent that has a new folder and a new name

**Found by** a model testing the fixes to the clients and tunnels.

**Promise.** After a change of its file or certificate, an agent needs [only a restart](../../docs/tunnels.md#settings).

**How it showed.** The folder was replaced at the same path, and Alice became Anna. The tunnel passed nothing from 12 to 20 s after the restart, with two tables, in 3 of 3 runs. It held with the file edited in place, and with the build before the fix.

**Cause.** [K942](K942.md)'s fix brings back a part of [S646](S646.md). One mark covers the inode of the folder and the other the name, so `is_left_over` (`crates/tunnel/src/devices/firewall.rs`) knows neither. By reading, a new folder with another `state` does the same.

**Fix.** The table's name has four marks: two paths, the agent's name, and what it guards. An earlier run's table shares a path, and one of the other two. Inodes are no longer used.

**Cost.** Whoever changes both the name and the subnets at once must delete the old table.

**Test.** `bugs/cases/s965_old_table_outlives_a_new_folder.py`, which showed the bug before the fix.
