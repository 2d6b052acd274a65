// What a user can do on the page, with the mouse or the keyboard.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { describe } from "node:test";
import { keybraid } from "./cluster.js";
import { find, onNetwork, open, refreshed, sees, until } from "./pages.js";

describe("controls", { concurrency: 4 }, () => {
  onNetwork(
    "network.toml",
    "cutting a link raises an alarm and moves the pair's keys",
    async (page, cluster) => {
      // About 20 kbit/s, which the two paths that are left can carry.
      cluster.keepRekeying("alice", "bob", 2048);
      const alarm = page.locator("#alarms li", { hasText: /west – north\s*no-key/ });
      await page.getByRole("button", { name: /west → east.*kbit/ }).click();
      await sees(page, "#pair li", "west › north › east");
      await page.getByText("Keys are flowing, no alarms").waitFor();

      await page.locator(".link", { hasText: "west – north" }).click();
      await page.getByRole("button", { name: "Cut" }).click();
      await alarm.waitFor();
      await sees(page, ".link.broken", "west – north");
      const rerouted = page
        .locator("#pair", { hasNotText: "north" })
        .filter({ hasText: "west › south › east" });
      await rerouted.filter({ hasText: "west › <u>mid › east" }).waitFor();

      const keysFlow = (before = cluster.matched) => until("keys flow", () => cluster.matched > before);
      await keysFlow();
      await page.getByRole("button", { name: "Repair" }).click();
      await alarm.waitFor({ state: "detached" });
      await sees(page, "#pair li", "west › north › east");
      await keysFlow();
      assert.equal(cluster.mismatched, 0);
    },
  );

  onNetwork(
    "hub.toml",
    "a cut link's cross selects it, though another link lies there",
    async (page, cluster) => {
      await keybraid("fault", "--dir", cluster.dir, "link-cut", "r1", "s3");
      await page.locator("#alarm-layer circle").click({ force: true });
      await sees(page, "#selection h3", /^r1 – s3/);
      await page.getByRole("button", { name: "Repair" }).click();
      await sees(page, "#notice", "r1 – s3: Its faults have ended.");
      await page.getByRole("button", { name: "Repair" }).click();
      await sees(page, "#notice", "It had no fault to repair.");
    },
  );

  onNetwork("network.toml", "Slow does not compound", async (page, cluster) => {
    await page.locator(".link", { hasText: "west – north" }).click();
    /** @type {boolean[]} */
    const changes = [];
    page.on("response", async (reply) => reply.url().endsWith("/fault") && changes.push(await reply.json()));
    await page.getByRole("button", { name: "Slow" }).dblclick();
    // They may come in either order.
    await until("both clicks are answered", () => changes.length === 2);
    assert.deepEqual(changes.toSorted(), [false, true]);
    await page.getByRole("button", { name: "Slow" }).click();
    await sees(page, "#notice", "It is slowed already.");
    await until("the third is answered", () => changes.length === 3);
    assert.equal(
      readFileSync(join(cluster.dir, "links/localhost/links.log"), "utf8").match(/link-slow/g)?.length,
      1,
    );
  });

  onNetwork(
    "network.toml",
    "search finds nodes, links and applications, or says that it cannot",
    async (page) => {
      await find(page, "MID");
      await sees(page, "#selection h3", /^<u>mid/);
      assert.equal(await page.locator("u").count(), 0);
      await find(page, " lic");
      await sees(page, "#selection", /west.*alice is enrolled here/);
      await find(page, "east sou");
      await sees(page, "#selection h3", "south – east");
      await find(page, "nowhere");
      await sees(page, "#found", "Nothing matches “nowhere”.");
    },
  );

  onNetwork(
    "hub.toml",
    "search finds a pair of sites and a standby, in a narrow window too",
    async (page, cluster) => {
      await cluster.insist("bank1", "bank2/enc_keys");
      await sees(page, "#selection li", "s1 → s2");
      await page.keyboard.press("Escape");
      await find(page, "s2 s1");
      await sees(page, "#pair h3", "s1 → s2");
      await find(page, "s4.stand");
      await sees(page, "#selection h3", /^s4/);
      for (let width = 400; width <= 1280; width += 40) {
        await page.setViewportSize({ width, height: 720 });
        const typed = width % 80 ? "bank" : "ledger";
        await page.getByRole("searchbox").fill(typed);
        await sees(page, "#found li", typed);
        const name = await page.locator("#found li span").first().boundingBox();
        assert.ok(name && name.x >= 0 && name.width > 20, `no name at ${width} px`);
      }
    },
  );

  onNetwork("network.toml", "the keyboard alone reaches a healthy link and cuts it", async (page) => {
    /** @param {string} text */
    async function tabTo(text) {
      for (let presses = 0; presses < 100; presses++) {
        await page.keyboard.press("Tab");
        if (await page.locator("button:focus", { hasText: text }).count())
          return page.keyboard.press("Enter");
      }
      assert.fail(`Tab never reaches ${text}`);
    }
    await page.keyboard.press("Tab");
    await page.keyboard.type("south\n");
    await sees(page, "#selection h3", /^south/);
    await tabTo("south – east");
    await sees(page, "#selection h3", "south – east");
    await tabTo("Cut");
    await sees(page, "#alarms li", /south – east\s*no-key/);
  });

  onNetwork("hub.toml", "rows keep their places while the focus is among them", async (page, cluster) => {
    await cluster.insist("bank1", "bank2/enc_keys?size=2048");
    await cluster.insist("bank2", "bank3/enc_keys?size=128");
    const rows = page.locator("#selection li button");
    await rows.nth(1).waitFor();
    const order = async () => (await rows.allInnerTexts()).map((text) => text.slice(0, "s1 → s2".length));
    await rows.first().focus();
    const before = await order();
    const [master, slave] = before[1] === "s2 → s3" ? ["bank2", "bank3"] : ["bank1", "bank2"];
    cluster.keepRekeying(master, slave, 1024);
    await sees(page, "#selection li", /s\d([5-9]\.\d|\d\d) kbit/);
    assert.deepEqual(await order(), before);
    assert.ok((await page.locator(":focus").innerText()).startsWith(before[0]));

    await rows.first().blur();
    await sees(page, "#selection li:first-child", before[1]);
  });

  onNetwork("network.toml", "the map keeps its zoom when its size changes", async (page) => {
    const place = () => page.locator(".node", { hasText: "west" }).getAttribute("transform");
    await page.getByRole("button", { name: "Zoom in" }).click();
    await refreshed(page);
    const zoomed = await place();
    await page.setViewportSize({ width: 1280, height: 680 });
    await refreshed(page);
    assert.equal(await place(), zoomed);
  });

  onNetwork("network.toml", "a followed pair can be unfollowed", async (page, cluster) => {
    cluster.keepRekeying("alice", "bob", 256);
    await page.locator("#path-layer .keys").first().waitFor({ state: "attached" });
    await page.getByRole("button", { name: "Unfollow" }).click();
    await refreshed(page);
    await sees(page, "#pair", "Choose a pair");
    await page.locator("#path-layer polyline").first().waitFor({ state: "detached" });
  });

  onNetwork("network.toml", "without the token the page shows nothing and says why", async (withToken) => {
    assert.equal(new URL(withToken.url()).hash, "");
    const { page } = await open(withToken.url());
    await page.getByText("Open the whole address").waitFor();
    assert.equal(await page.locator(".node").count(), 0);
  });
});
