# W92: wrong reports after a cut or a lost site

**Found by** a model trying the release as a user would.

| It said | Now |
|---|---|
| `plan --dir`: pairs "can get no key", while reserves served them, with one pair of sites named twice | They get no fresh key, and each cut link's reserve is given |
| `status`: links that were cut, and even empty, were usable | They are counted apart, and are not usable once dry |
| `status`: run `sync` for a move from a lost site | It names `--stopped` and `retire-node` |
| A refusal: "catching up after a restart", with no restart | It names no restart |
| `retire-node`: nothing of the trail | Every removal says when it has exported none |

**Tests.** `reports_after_a_cut_and_a_lost_site_are_true` among the process tests, and the dashboard's `overview.rs`.
