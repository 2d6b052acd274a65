# Changed checks: upgrades and exports

- Since [A370](../bugs/A370.md), a lone machine with an old folder waits. So `start_alone` and two other tests in `processes/upgrade.rs` first tell it to convert. No assertion changed.
- Since [S370](../bugs/S370.md), `audit` accepts a torn line that signed lines follow, and blocks that come again with the same hash.
