// Drives the dashboard of a real network in Chromium, which is found on PATH or in $CHROMIUM.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, before, test } from "node:test";
import { chromium } from "playwright-core";
import { Cluster } from "./cluster.js";

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
});
const cluster = new Cluster();
let address = "";

before(async () => {
  address = await cluster.ready();
});
after(() => Promise.all([browser.close(), cluster.stop()]));

/** Also collects script errors, and requests that go anywhere else. @param {string} url */
async function open(url) {
  const page = await browser.newPage({ viewport: { width: 1400, height: 900 } });
  /** @type {string[]} */
  const problems = [];
  page.setDefaultTimeout(90_000);
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => message.type() === "error" && problems.push(message.text()));
  page.on(
    "request",
    (request) => request.url().startsWith(new URL(url).origin) || problems.push(request.url()),
  );
  await page.goto(url);
  return { page, problems };
}

test("cutting a link raises an alarm and moves the pair's keys to other paths", async () => {
  const { page, problems } = await open(address);
  const paths = page.locator("#pair li");
  const alarm = page.locator("#alarms li", { hasText: /west – north\s*no-key/ });
  await page.getByRole("button", { name: "west → east" }).click();
  await paths.filter({ hasText: "west › north › east" }).waitFor();
  await page.getByText("Keys are flowing, no alarms").waitFor();

  await page.locator(".link", { hasText: "west – north" }).click();
  await page.getByRole("button", { name: "Cut" }).click();
  await alarm.waitFor();
  await page.locator(".link.broken", { hasText: "west – north" }).waitFor();
  const rerouted = page.locator("#pair", { hasNotText: "north" }).filter({ hasText: "west › south › east" });
  await rerouted.filter({ hasText: "west › <u>mid › east" }).waitFor();

  const matchedWhileCut = cluster.matched;
  await page.getByRole("button", { name: "Repair" }).click();
  await alarm.waitFor({ state: "detached" });
  await paths.filter({ hasText: "west › north › east" }).waitFor();

  assert.ok(matchedWhileCut > 0 && cluster.matched > matchedWhileCut, "keys stopped flowing");
  assert.equal(cluster.mismatched, 0);
  assert.deepEqual(problems, []);
});

test("a node can be found by name, and its name stays text", async () => {
  const { page, problems } = await open(address);
  await page.locator(".node").first().waitFor();
  await page.getByLabel("Find a node").fill("<u>mid");
  await page.locator("#selection h3", { hasText: "<u>mid" }).waitFor();
  assert.equal(await page.locator("u").count(), 0);
  assert.equal(new URL(page.url()).hash, "");
  assert.deepEqual(problems, []);
});

test("without the token the page shows nothing and says why", async () => {
  const { page } = await open(new URL(address).origin);
  await page.getByText("Open the whole address").waitFor();
  assert.equal(await page.locator(".node").count(), 0);
});
