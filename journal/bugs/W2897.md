# W2897: the dashboard cut off long advice and showed backticks, and a report was too wide for a phone

**Found by** a model trying the dashboard in a browser.

**Cause.** The panel of alarms had under half of its column, so the command at the end of long advice was out of sight. A slow site's advice was shown as plain text. A report's tables widened the whole page.

**Fix.** The panel grows for advice, commands are set as code in both panels, and each table scrolls by itself.

**Tests.** `troubles.test.js` and `report.test.js`, in `crates/operator/dashboard/browser`.
