# W2891: a forecast can say that a site's key holds while its pair is refused for want of key

**Found by** a model trying the dashboard in a browser, with two links slowed to a fifth.

**Cause,** by reading. In a first reading, a link that is dry or keeps up is taken to give its nominal rate (`LinkView::new`), and later ones move only a tenth of the way. So a slowed link seems to meet the demand. `run_out` (`crates/operator/dashboard/src/forecast.rs`) then passes over the site, since it looks only at those whose supply falls behind.

**Fix.** A forecast takes a link that is dry, or that refused pairs need, to give no more than it was just seen to (`LinkView::expected_kbps`). A link with rare bursts keeps its nominal rate.

**Cost.** Key comes in blocks, so during a shortage the times vary more from one reading to the next.

**Test.** `a_site_that_is_refused_behind_slowed_links_has_run_out`, in `crates/operator/dashboard/tests/overview.rs`. It fails without the fix.
