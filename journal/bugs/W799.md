# W799: the trail says `expired` where it cannot know (W38)

**Open, with no test in CI yet.** The trail says `expired` where it cannot know (W38). `report` counts refused keys. A cut link whose device's count stands still raises no alarm (W19). A hand-over that is refused in a minority says that it was begun. A cap's debt is forgotten with a disk.

**Found by** a model reading the journal against the code.
