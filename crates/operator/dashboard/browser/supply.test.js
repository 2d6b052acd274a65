// What the page says of a site that is running out of key, and of single pairs.

import assert from "node:assert/strict";
import { describe } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { keybraid } from "./cluster.js";
import { cutOff, find, onNetwork, refreshed, sees, until } from "./pages.js";

const SITE = "exchange-primary-data-centre";

describe("supply", { concurrency: 3 }, () => {
  onNetwork(
    "thin.toml",
    "only a site with no supply gets a forecast, and it holds",
    async (page, cluster) => {
      cluster.keepRekeying("m1", "bob", 1024);
      await sleep(45_000);
      await keybraid("fault", "--dir", cluster.dir, "link-cut", SITE, "north");
      await sees(page, "#alarms", "no-key");
      await sees(page, "#draining li", /north\s*draining/);
      await keybraid("fault", "--dir", cluster.dir, "link-cut", SITE, "south");
      const row = await page
        .locator("#draining li", { hasText: /about \d+ s/ })
        .first()
        .innerText();
      const [forecast, from] = [Number(row.match(/(\d+) s$/)?.[1]), Date.now()];
      // A slow client's key lasts longer, so this waits for as long as the forecast could still be right.
      const timeout = 1500 * (forecast + 5);
      await page.locator("#verdict.bad", { hasText: "short of key" }).waitFor({ timeout });
      const truth = (Date.now() - from) / 1000;
      console.log(`A link's forecast was ${forecast} s, and it took ${truth}`);
      assert.ok(Math.abs(forecast - truth) < 5 + truth / 3, `it said ${forecast} s, and it took ${truth}`);
    },
  );

  onNetwork(
    "thin.toml",
    "a shortage is foretold, traced to its links, and names all",
    async (page, cluster) => {
      await sleep(30_000);
      // Any refusal hides the warning for 15 s, and all six would empty the reserves sooner than that.
      for (const n of [1, 2, 3]) cluster.keepRekeying(`m${n}`, "bob", 1024);
      await sees(page, "#verdict.warn", `${SITE} needs more key than its links supply`);
      for (const n of [4, 5, 6]) cluster.keepRekeying(`m${n}`, "bob", 1024);
      await sees(page, "#verdict.bad", "m1 → bob and 5 more pairs");
      await sleep(15_000);
      await sees(page, "#alarms", `Shortage at ${SITE}`);
      for (let second = 0; second < 10; second++, await sleep(1000))
        assert.doesNotMatch(await page.locator("#troubles").innerText(), /No pool is|Shortage at a-far/);
      await sees(page, "#draining li", /centre – north\s*(short|dry)/);
      await sees(page, "#forecasts li", /centre\s*run out/);
      await page.locator("#unserved button", { hasText: "and 5 more" }).click();
      await sees(page, "#unserved", "m6 → bob");
      assert.match(await keybraid("status", "--dir", cluster.dir).catch(({ stdout }) => stdout), /m6 → bob/);
    },
  );

  onNetwork("thin.toml", "a search shows a pair's own route and want, which ends", async (page, cluster) => {
    for (const master of ["vault", "m1"]) await cluster.insist(master, "bob/enc_keys");
    cluster.keepRekeying("m1", "bob", 256);
    await sees(page, "#verdict.good", "Keys are flowing");
    await find(page, "vault → bob");
    await sees(page, "#pair h3", "shielded");

    await keybraid("admin", "--dir", cluster.dir, "cap", "m2", "256");
    const reason = async () => (await cluster.call("m2", "bob/enc_keys")).details?.[0].keybraid_reason;
    await until("m2 is over its cap", async () => (await reason()) === "rate_limit");
    await find(page, "m2 → bob");
    await sees(page, "#pair h3", "over its rate cap");
    await find(page, "m1 → bob");
    await sees(page, "#pair h3", "in stock");
    assert.match(await page.locator("#verdict").innerText(), /m2 → bob.*over its rate cap/);
    await sees(page, "#verdict.good", "no alarms");
  });

  onNetwork("thin.toml", "no usable link is red, though nobody asks", async (page, cluster) => {
    await sees(page, "#verdict.good", "no alarms");
    cluster.kill("north", "south");
    await sees(page, "#verdict.bad", "are without a usable link");
  });

  onNetwork("thin.toml", "long names fit, and a followed pair lies under the links", async (page) => {
    for (const width of [1280, 360]) {
      await page.setViewportSize({ width, height: 720 });
      await find(page, SITE);
      await refreshed(page);
      assert.deepEqual(await cutOff(page), []);
      const map = await page.locator("#map").boundingBox();
      const label = await page.locator(".node text", { hasText: SITE }).boundingBox();
      assert.ok(map && label && label.x >= map.x, `the label is cut off at ${width} px`);
    }
    assert.equal(await page.locator("#path-layer ~ #link-layer").count(), 1);
  });
});
