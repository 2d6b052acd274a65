# W2891: a forecast can say that a site's key holds while its pair is refused for want of key

**Known issue.** `status` and the dashboard do name the pair as going without.

**Found by** a model trying the dashboard in a browser, with two links slowed to a fifth.

**Cause,** by reading. In a first reading, a link that is dry or keeps up is taken to give its nominal rate (`LinkView::new`), and later ones move only a tenth of the way. So a slowed link seems to meet the demand. `run_out` (`crates/operator/dashboard/src/forecast.rs`) then passes over the site, since it looks only at those whose supply falls behind.

**A fix to try.** Take a dry link, or one that refused pairs need, to give what it was seen to.

**Test.** `bugs/cases/w2891_forecast_holds_in_a_shortage.py`.
