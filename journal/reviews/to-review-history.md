# Changed checks: the dashboard

| Check | Change | Why |
|---|---|---|
| `truth.test.js`, "a site that waits is down" | It allowed no command for a site with both machines dead. It now allows `evacuate` and no other, and a new test runs that command as pasted. | The advice has since gained `evacuate`. The point of the check was that no command on offer fails. |
