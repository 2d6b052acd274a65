// What the page says when something is wrong.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { keybraid } from "./cluster.js";
import { cutOff, find, onNetwork, open, sees, until } from "./pages.js";

describe("troubles", { concurrency: 4 }, () => {
  onNetwork(
    "network.toml",
    "the headline stays red between refusals, and says who and why",
    async (page, cluster) => {
      const settings = join(cluster.dir, "nodes/west/node.toml");
      writeFileSync(settings, `${readFileSync(settings, "utf8")}\n[limits]\nquota_keys = 2\n`);
      await keybraid("admin", "--dir", cluster.dir, "sync");
      const keys = await cluster.insist("alice", "bob/enc_keys?number=2");
      const askedAt = Date.now();
      assert.deepEqual(await cluster.keys("alice", "bob/enc_keys"), []);
      const headline = "alice → bob is going without: at its quota";
      await sees(page, "#verdict.bad", headline);
      await sees(page, "#alarms", /bob has not collected 2 keys from alice/);
      // A node lists a pair for 30 s after its refusal.
      for (; Date.now() < askedAt + 25_000; await sleep(1000)) {
        assert.equal(await page.locator("#verdict.bad", { hasText: headline }).count(), 1);
      }

      // A pair that has been refused for 10 s is served one call.
      keys.push(...(await cluster.insist("alice", "bob/enc_keys")));
      assert.deepEqual(await cluster.keys("alice", "bob/enc_keys"), []);
      // Nor does a page that is opened later miss it.
      const { page: later } = await open(await cluster.dashboard());
      await sees(later, "#unserved li", /alice → bob.*west → east.*at its quota/);
      await later.close();
      for (const { key_ID } of keys) await cluster.insist("bob", `alice/dec_keys?key_ID=${key_ID}`);
      await cluster.insist("alice", "bob/enc_keys");
      await sees(page, "#verdict.good", "no alarms");
    },
  );

  onNetwork(
    "hub.toml",
    "a shortage is one cause, its pools count down to dry, and all of it fits",
    async (page, cluster) => {
      for (const bank of ["bank1", "bank2", "bank3", "bank4"]) cluster.keepRekeying("ledger", bank, 2048);
      for (const relay of ["r1", "r2"])
        await keybraid("fault", "--dir", cluster.dir, "link-cut", "exchange-primary", relay);
      await sees(page, "#verdict.bad", /ledger → bank1 and 3 more pairs are going without: short of key/);
      await sees(page, "#alarms .cause > button", "Shortage at exchange-primary: 2 of its 2 links failed");
      await until("it is the one cause", async () => (await page.locator("#alarms > ul > li").count()) === 1);
      await sees(page, "#alarms li li", /s4\s*shortage/);
      await sees(page, "#draining li", /exchange-primary – r1\s*dry/);
      await sees(page, "#counts", /applications get 0 kbit\/s of the [1-9]\S* that they ask for/);

      await find(page, "exchange r1");
      await sees(page, "#selection h3", "exchange-primary – r1");
      assert.deepEqual(await cutOff(page), []);
    },
  );

  onNetwork("network.toml", "a dead node shows the pairs that it hurts", async (page, cluster) => {
    cluster.keepRekeying("alice", "bob", 256);
    cluster.keepRekeying("bob", "alice", 256);
    await page.getByRole("button", { name: /west → east.*kbit/ }).click();
    await sees(page, "#selection li", "east → west");
    await find(page, "north");
    await sees(page, "#selection", /0 start here, 0 end here, [12] pass through/);

    cluster.kill("east");
    await sees(page, "#verdict.bad", "east is down: its applications get no keys");
    await page.getByRole("button", { name: "east is down" }).click();
    await sees(page, "#selection", "1 started here, 1 end here, 0 pass through");
    await sees(page, "#selection li", /east → west\s*source down/);
    await sees(page, "#selection li", /west → east\s*far end down/);
    await page.locator("#path-layer .keys").first().waitFor({ state: "detached" });
    assert.ok((await page.locator("#path-layer .hurt").count()) > 0);
    await sees(page, "#alarms li li", "peer-down");
  });

  onNetwork(
    "standbys.toml",
    "long advice shows whole, and its commands are set apart",
    async (page, cluster) => {
      const step = "Run `keybraid plan --dir` first.";
      await page.route("**/api/overview*", async (route) => {
        const slow = [{ site: "east", cause: "link", at: [], what: "Calls waited.", step }];
        const answer = await route.fetch().then(
          (it) => it.json(),
          () => null,
        );
        await route.fulfill({ json: { ...answer, slow } }).catch(() => {});
      });
      await sees(page, "#slow code", "keybraid plan --dir");
      await page.unrouteAll({ behavior: "wait" });

      cluster.kill("west", "west.standby");
      await page.getByRole("button", { name: "west is down" }).click();
      await until("all of the advice is in its panel", async () => {
        const [advice, panel] = await Promise.all(
          ["#alarms .advice", "#alarms"].map((it) => page.locator(it).first().boundingBox()),
        );
        return Boolean(advice && panel && advice.y + advice.height <= panel.y + panel.height);
      });
      await sees(page, "#alarms .advice code", "evacuate");
    },
  );

  onNetwork("network.toml", "a dead relay is amber, and a total outage is red", async (page, cluster) => {
    cluster.kill("north");
    await sees(page, "#alarms", "north is down");
    await sees(page, "#verdict.warn", "alarm");
    cluster.kill("west", "<u>mid", "south", "east");
    await sees(page, "#verdict.bad", "No node answers");
    await sees(page, "#counts", "0 of 5 nodes up");
  });

  onNetwork(
    "network.toml",
    "the page says that `up` has stopped, recovers, and explains frozen key",
    async (page, cluster) => {
      await sees(page, "#counts", "5 of 5 nodes up");
      // Until some key is in the reserves.
      await sleep(15_000);
      await cluster.down();
      await sees(page, "#verdict.bad", "No readings");
      assert.doesNotMatch(await page.locator("#counts").innerText(), /nodes up/);

      await cluster.up();
      await sees(page, "#counts", "5 of 5 nodes up");
      await page.locator("#alarms .cause > button", { hasText: "frozen-key" }).first().click();
      await sees(page, "#alarms", /keybraid admin .* thaw --discard.*kB of key is frozen/);
      const pasted = await page.locator("#alarms code", { hasText: /thaw$/ }).innerText();
      await keybraid(...pasted.split(" ").slice(1));
      await sees(page, "#verdict.good", "no alarms");
    },
  );

  onNetwork("hub.toml", "each machine's role shows, and so does lost cover", async (page, cluster) => {
    await find(page, "s4");
    await sees(page, "#selection", /covered\s*s4/);
    // A stall may have swapped their roles already.
    const metrics = await (await fetch(`${cluster.file.nodes.s4.monitor}/metrics`)).text();
    if (!metrics.includes('role="active"} 1'))
      await keybraid("admin", "--dir", cluster.dir, "hand-over", "s4");
    await sees(page, "#selection", /covered\s*s4\s*active\s*s4.standby\s*standby/);
    cluster.kill("s4");
    await sees(page, "#selection", /cover lost\s*s4\s*unreachable\s*s4.standby\s*active/);
    await sees(page, "#alarms", /s4\s*no-cover.*Bring back its other machine/);
    await sees(page, ".node.uncovered", "s4");
    await sees(page, "#verdict.warn", "1 alarm");
  });
});
