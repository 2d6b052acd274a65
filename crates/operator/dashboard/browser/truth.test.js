// The page says only what it knows.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { describe } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { keybraid } from "./cluster.js";
import { find, onNetwork, refreshed, sees } from "./pages.js";

describe("truth", { concurrency: 3 }, () => {
  onNetwork(
    "standbys.toml",
    "a site that waits is down, and taking over has a price",
    async (page, cluster) => {
      await cluster.insist("alice", "bob/enc_keys");
      await sees(page, "#verdict.good", "no alarms");
      // Until some key is in the reserves.
      await sleep(15_000);
      const { start } = cluster.file.nodes.west;
      cluster.kill("west");
      await sees(page, "#alarms", "no-cover");
      cluster.kill("west.standby");
      await sees(page, "#counts", "4 of 5 nodes up");
      await sees(page, "#alarms", "Start its two machines");
      assert.equal(await page.locator("#alarms code", { hasNotText: " evacuate " }).count(), 0);
      const west = spawn(start[0], start.slice(1), { stdio: "ignore" });
      try {
        await sees(page, "#verdict.bad", "west is not serving");
        await sees(page, "#alarms", "no-active");
        await sees(page, "#counts", "4 of 5 nodes up");
        assert.doesNotMatch(await page.locator("#alarms").innerText(), /peer-down|catching-up/);
        const status = await keybraid("status", "--dir", cluster.dir).catch(({ stdout }) => stdout);
        assert.match(status, /take-over --all.*discards its reserves/s);
        await keybraid("admin", "--dir", cluster.dir, "take-over", "--all");
        await sees(page, "#verdict", /reserves were discarded.*west/);
      } finally {
        west.kill("SIGKILL");
      }
    },
  );

  onNetwork(
    "network.toml",
    "a pair is found by name, and followed through changes",
    async (page, cluster) => {
      await cluster.insist("alice", "bob/enc_keys");
      await find(page, "alice → bob");
      await sees(page, "#pair h3", "west → east");
      await page.getByRole("searchbox").fill("alice → bob");
      await sees(page, "#found button", "alice → bob");

      await keybraid("admin", "--dir", cluster.dir, "cap", "alice", "256");
      const stop = cluster.keepRekeying("alice", "bob", 256);
      await sees(page, "#counts", /refusals a second/);
      await stop();

      await find(page, "alice");
      await sees(page, "#selection", "alice is enrolled here");
      await keybraid("admin", "--dir", cluster.dir, "move", "alice", "--node", "east");
      await sees(page, "#selection", "alice has moved to east");
      await keybraid("admin", "--dir", cluster.dir, "revoke", "alice");
      await sees(page, "#selection", "alice is no longer enrolled");
    },
  );

  onNetwork(
    "standbys.toml",
    "the one command for a site with both machines dead works",
    async (page, cluster) => {
      await cluster.insist("alice", "bob/enc_keys");
      await sees(page, "#verdict.good", "no alarms");
      cluster.kill("west", "west.standby");
      await sees(page, "#alarms", "Start its two machines");
      const pasted = await page.locator("#alarms code").innerText();
      await keybraid(...pasted.replace("NODE", "east").split(" ").slice(1));
      await cluster.insist("alice", "bob/enc_keys");
    },
  );

  onNetwork("network.toml", "a link that neither end reports on has no figures", async (page, cluster) => {
    cluster.kill("west", "north");
    await sees(page, "#counts", "3 of 5 nodes up");
    await find(page, "west north");
    await refreshed(page);
    await sees(page, "#selection", "its pool is unknown");
  });
});
