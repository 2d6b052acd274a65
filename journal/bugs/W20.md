# W20: settings that cannot work were taken

**Found by** a model trying files and settings. `node --check` and SIGHUP took a lifetime of 0, two listeners on one port, a link with no device and more.

**Cause.** Nothing checked a range, matched devices with links, or read the storage key before the start.

**Fix.** Ranges, listeners and `[dial]` are checked wherever a node reads its settings, which includes `admin`'s rehearsal. Devices are matched with links by `--check`, by the rehearsal, and in any change to a running node's
devices. A start and a map that comes from a neighbour skip that match: the operator's settings may come later, and the map's revocations must not wait. `--check` reads the storage key with the code that a start uses.

**What failed.** A limit of ten years on times refused a released network whose reserves were set never to age. The core saturates, so times have no upper limit.

**Cost.** A node with a setting out of range no longer starts.

**Test.** `processes/daemon/settings.rs`. The test of refusals had set `requests_in_flight` to 0, and now fills a limit of 1.
