// What the page remembers and foretells.

import assert from "node:assert/strict";
import { describe } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { keybraid } from "./cluster.js";
import { cutOff, find, onNetwork, sees, until } from "./pages.js";

const SITE = "exchange-primary-data-centre";

describe("past and future", { concurrency: 3 }, () => {
  onNetwork(
    "thin.toml",
    "the timeline has the clients' own refusals after every node has restarted",
    async (page, cluster) => {
      const refusals = { m1: /** @type {number[]} */ ([]), m2: /** @type {number[]} */ ([]) };
      for (const master of Object.keys(refusals)) await cluster.insist(master, "bob/enc_keys");
      // Any refusal so far is of another episode.
      await sleep(6000);
      for (const relay of ["north", "south"])
        await keybraid("fault", "--dir", cluster.dir, "link-cut", SITE, relay);
      for (; refusals.m2.length < 40; await sleep(100)) {
        for (const [master, times] of Object.entries(refusals)) {
          const { details } = await cluster.call(master, "bob/enc_keys?size=2048");
          if (details?.[0].keybraid_reason === "shortage") times.push(Date.now());
        }
      }
      await cluster.down();
      await sleep(3000);
      await cluster.up();
      await page.reload();

      await sees(page, "#past li", "north down");
      for (const [master, times] of Object.entries(refusals)) {
        const row = page.locator("#past li", {
          hasText: `${master} → bob ${times.length} calls refused: shortage`,
        });
        assert.match(await row.innerText(), /north – exchange/);
        const said = (await row.locator("time").getAttribute("title"))?.split(" to ").map(Date.parse) ?? [];
        for (const [at, seen] of [times[0], times[times.length - 1]].entries())
          assert.ok(Math.abs(said[at] - seen) < 2000);
      }
      await page.setViewportSize({ width: 360, height: 720 });
      assert.deepEqual(await cutOff(page), []);
      await page.getByLabel("Filter the timeline").fill("nobody");
      await sees(page, "#past", "Nothing matches the filter.");
      await page.getByLabel("Filter the timeline").fill("M2 -> bob");
      await page.locator("#past li", { hasText: "m1" }).first().waitFor({ state: "detached" });
      await sees(page, "#past li", "m2 → bob");
      cluster.kill("south");
      await sees(page, "#past", "The record of south is incomplete");
    },
  );

  onNetwork("thin.toml", "the charts survive a reload", async (page, cluster) => {
    const points = async () =>
      (await page.locator(".trace").first().getAttribute("d"))?.match(/[ML]/g)?.length ?? 0;
    cluster.keepRekeying("m1", "bob", 256);
    await until("the chart has grown", async () => (await points()) >= 15);
    await page.reload();
    assert.ok((await points()) >= 15);
  });

  onNetwork(
    "thin.toml",
    "a site's forecast is within 20% from 30 s after a cut, and the headline warns",
    async (page, cluster) => {
      await sleep(48_000);
      cluster.keepRekeying("m1", "bob", 1536);
      await find(page, SITE);
      await sees(page, "#selection", /Its supply keeps up. With .* cut, its key would last about/);
      await sleep(5000);
      for (const relay of ["north", "south"])
        await keybraid("fault", "--dir", cluster.dir, "link-cut", SITE, relay);
      const cutAt = Date.now();
      await sleep(30_000);
      await sees(
        page,
        "#verdict.warn",
        `${SITE} needs more key than its links supply, and has under a minute left`,
      );
      const said = Number.parseInt(
        await page.locator("#forecasts li", { hasText: SITE }).locator("span").nth(1).innerText(),
        10,
      );
      const saidAt = Date.now();
      await sees(page, "#verdict.bad", "short of key");
      const truth = ((cluster.shortages.find((at) => at > cutAt) ?? Number.NaN) - saidAt) / 1000;
      console.log(`A site's forecast was ${said} s, and it took ${truth}`);
      assert.ok(Math.abs(said - truth) <= truth / 5, `it said ${said} s, and it took ${truth}`);
    },
  );
});
