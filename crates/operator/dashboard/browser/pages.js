// Opens pages in Chromium, which is found on PATH or in $CHROMIUM.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";
import { Cluster } from "./cluster.js";

/** @typedef {import("playwright-core").Page} Page */

const PATIENCE_MS = Number(process.env.PATIENCE_MS ?? 90_000);

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
});
after(() => browser.close());

/** Also collects script errors, and requests that go anywhere else. @param {string} url */
export async function open(url) {
  // With no GPU, the pages' animations would take the cores that the nodes need.
  const page = await browser.newPage({ viewport: { width: 1280, height: 720 }, reducedMotion: "reduce" });
  /** @type {string[]} */
  const problems = [];
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => problems.push(error.message));
  page.on(
    "console",
    (message) => message.text().includes("Security Policy") && problems.push(message.text()),
  );
  page.on(
    "request",
    (request) => new URL(request.url()).origin === new URL(url).origin || problems.push(request.url()),
  );
  await page.goto(url);
  return { page, problems };
}

/**
 * A test with a network of its own, and that network's dashboard.
 * @param {string} network @param {string} name @param {(page: Page, cluster: Cluster) => Promise<void>} body
 */
export function onNetwork(network, name, body) {
  test(name, async (context) => {
    const cluster = new Cluster(network);
    context.after(() => cluster.remove());
    const { page, problems } = await open(await cluster.up());
    context.after(() => page.close());
    await page.locator(".node").first().waitFor();
    await body(page, cluster).catch(async (cause) => {
      const said = await page
        .locator("#verdict, #counts, #troubles, #selection, #pair, #past")
        .allInnerTexts();
      const line = cause.stack?.match(/\w+\.test\.js:\d+/);
      throw new Error(`${line}: ${cause.message}\nThe page says ${JSON.stringify(said)}`, { cause });
    });
    assert.deepEqual(problems, []);
  });
}

/** Waits for an element with this text. @param {Page} page @param {string} selector @param {string | RegExp} hasText */
export const sees = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

/** @param {string} what @param {() => boolean | Promise<boolean>} holds */
export async function until(what, holds) {
  for (const deadline = Date.now() + PATIENCE_MS; !(await holds()); await sleep(100))
    assert.ok(Date.now() < deadline, `gave up waiting until ${what}`);
}

/** Waits until the page has had a whole refresh. @param {Page} page */
export async function refreshed(page) {
  await page.waitForResponse("**/api/overview");
  await page.waitForRequest("**/api/overview");
}

/** @param {Page} page @param {string} text */
export async function find(page, text) {
  await page.getByRole("searchbox").fill(text);
  await page.keyboard.press("Enter");
}

/** The texts that are cut off, or lie beyond the window's sides. @param {Page} page */
export const cutOff = (page) =>
  page.evaluate(() =>
    [...document.querySelectorAll("body *:not(svg, svg *, #map, input)")]
      .filter((element) => {
        const isClipped = element.clientWidth > 0 && element.scrollWidth > element.clientWidth + 6;
        return isClipped || element.getBoundingClientRect().right > window.innerWidth;
      })
      .map((element) => element.textContent),
  );
