// The report that `simulate` writes with --html.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath, pathToFileURL } from "node:url";
import { keybraid } from "./cluster.js";
import { cutOff, open } from "./pages.js";

test("a shortage's report does not say PASS, and says who was refused and why", async (context) => {
  const folder = mkdtempSync(join(tmpdir(), "keybraid-"));
  context.after(() => rmSync(folder, { recursive: true }));
  const file = join(folder, "shortage.html");
  const network = fileURLToPath(new URL("hub.toml", import.meta.url));
  const scenario = `network = ${JSON.stringify(network)}
    head_start_s = 5
    duration_s = 60
    traffic = [${["s1", "s2", "s3"].map((to) => `{ from = "exchange-primary", to = "${to}", pairs = 60 }`)}]
    fault = [{ at_s = 5, kind = "link-cut", link = ["exchange-primary", "r1"] }]`;
  writeFileSync(join(folder, "shortage.toml"), scenario);
  await keybraid("simulate", join(folder, "shortage.toml"), "--html", file);
  const { page, problems } = await open(pathToFileURL(file).href);
  const text = await page.locator("body").innerText();
  assert.match(await page.locator("h2").first().innerText(), /^DEGRADED: did not serve [\d,]+ rekeys/);
  for (const meaning of [/shed: refused at once/, /excused: one of/, /missed: not served/])
    assert.match(text, meaning);
  const rows = (/** @type {string} */ heading) =>
    page.locator(`h2:text-is("${heading}") + table tr:has(td)`).allInnerTexts();
  assert.ok(
    (await rows("Who was refused")).some((row) => /^exchange-primary\ts\d\tnormal\tshortage\t\d+/.test(row)),
  );
  assert.equal((await rows("Alarms")).filter((row) => row.startsWith("shortage")).length, 1);
  assert.deepEqual([await cutOff(page), problems], [[], []]);
  await page.setViewportSize({ width: 360, height: 720 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
});
