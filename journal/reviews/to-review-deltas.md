# Changed checks to review

| Check | Change | Why |
|---|---|---|
| The search's `lost-with-both-disks` | Also given past the budget when `Watch::went_with_recorder` | [T230](../bugs/T230.md) |
