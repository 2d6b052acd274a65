# W94: the dashboard misled

**Found by** a model using it in a browser.

| What was wrong | Now |
|---|---|
| Time until dry was 61 minutes, then 99 s, where the truth was about 270 s | A link's own drain gives no time, since links share one load and ship it in lumps. A site with no supply gets its reserves over its demand. |
| In a lasting shortage no pool drained, and the wrong site was named | Links that spend their supply for a refused pair are `short`. A site is named only if it has no link to spare. |
| Green just before refusals, and amber with no usable link | Amber once a site asks for more than it is supplied, and red with no usable link |
| One refusal kept it red | As in [W93](W93.md) |
| A search showed the plain route, or another pair's refusal | It follows the pair's own grade and names |
| "And 5 more" named nobody | A node names 256 pairs in a row, where it named 4. A click shows them, as does `status`. |
| Discarded reserves went unmentioned | Each link reports them for ten minutes |
| A waiting site had three alarms, and a dead pair of machines a command that failed | One alarm, and no such command |
| Labels were cut off, paths hid colours, and a long name widened the page | Labels move inwards, paths lie under links, and the name wraps |

**Tests.** `supply.test.js` and `truth.test.js` in `crates/operator/dashboard/browser`.
