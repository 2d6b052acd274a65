// What the page says of a site that is slow, and of the link to upgrade.

import assert from "node:assert/strict";
import { describe } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { cutOff, find, onNetwork, sees } from "./pages.js";

describe("slow sites and upgrades", { concurrency: 2 }, () => {
  onNetwork(
    "standbys.toml",
    "a machine that keeps pausing is named, as is its takeover",
    async (page, cluster) => {
      await cluster.insist("alice", "bob/enc_keys");
      cluster.keepRekeying("alice", "bob", 256);
      await sees(page, "#verdict.good", "Keys are flowing");
      const { pid } = cluster.file.nodes.west;
      let isPausing = true;
      const pausing = (async () => {
        for (; isPausing; await sleep(700)) {
          process.kill(pid, "SIGSTOP");
          await sleep(150);
          process.kill(pid, "SIGCONT");
        }
      })();
      try {
        await sees(page, "#slow", /Short of CPU at west.*ran \d+ ms late/);
        await sees(page, "#past", "west.standby took over: west was paused, or short of CPU");
        await find(page, "west");
        await sees(page, "#selection", /99% within\s*[\d.]+ ms/);
        assert.deepEqual(await cutOff(page), []);
        if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/slow.png` });
      } finally {
        isPausing = false;
        await pausing;
      }
      await page.locator("#slow").waitFor({ state: "hidden" });
    },
  );

  onNetwork("narrow.toml", "a shortage names the upgrade that a plan does", async (page, cluster) => {
    cluster.keepRekeying("alice", "bob", 8192);
    await sees(page, "#draining", "Upgrade north – east first");
    await sees(page, "#draining li:first-child", "north – east");
    if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/upgrade.png` });
  });
});
