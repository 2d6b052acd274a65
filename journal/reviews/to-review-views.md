# Changed checks to review: views

| Check | Change |
|---|---|
| The search's excuse for a wrapped key ([T230](../bugs/T230.md)) | A recorder's lost disk no longer excuses one. Its deed counts as lost only if the last deposit went with a keeper's disk, and no other disk has it (`Watch::look_for_deed`). |
