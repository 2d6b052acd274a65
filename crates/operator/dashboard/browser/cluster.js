// A real network from `keybraid up`, and its applications' calls.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { get } from "node:https";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

/** @param {string} path */
const beside = (path) => fileURLToPath(new URL(path, import.meta.url));

const KEYBRAID = process.env.KEYBRAID ?? beside("../../../../target/debug/keybraid");

/** Returns what it prints. @param {string[]} words */
export const keybraid = async (...words) => (await promisify(execFile)(KEYBRAID, words)).stdout;

/** @typedef {{key_ID: string, key: string}} Key */

export class Cluster {
  /** Rekeys in which both ends got the same key. */
  matched = 0;
  mismatched = 0;
  /** When a call was refused for a shortage. @type {number[]} */
  shortages = [];
  dir = mkdtempSync(join(tmpdir(), "keybraid-"));
  #network;
  /** @type {(() => Promise<unknown>)[]} */
  #stops = [];

  /** @param {string} network A file beside this one. */
  constructor(network) {
    this.#network = beside(network);
  }

  /** Starts the network, or resumes it, and returns the dashboard's address. */
  up() {
    return this.#serve("up", this.#network);
  }

  /** Starts a dashboard apart from the network, and returns its address. */
  dashboard() {
    return this.#serve("dashboard");
  }

  /** @param {string[]} words */
  async #serve(...words) {
    const child = spawn(KEYBRAID, [...words, "--dir", this.dir, "--log", "error"], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    const closed = once(child, "close");
    this.#stops.push(() => Promise.all([child.kill("SIGTERM"), closed]));
    for await (const line of createInterface({ input: child.stdout })) {
      if (line.startsWith("Dashboard: ")) return line.slice("Dashboard: ".length);
    }
    throw new Error(`\`keybraid ${words[0]}\` ended without printing the dashboard's address`);
  }

  /** Stops all that was started. */
  async down() {
    for (const stop of this.#stops.splice(0).reverse()) await stop();
  }

  async remove() {
    await this.down();
    rmSync(this.dir, { recursive: true });
  }

  get file() {
    return JSON.parse(readFileSync(join(this.dir, "cluster.json"), "utf8"));
  }

  /** @param {string[]} machines */
  kill(...machines) {
    const { nodes } = this.file;
    for (const machine of machines) {
      const [node, isSecond] = machine.split(".");
      process.kill((isSecond ? nodes[node].standby : nodes[node]).pid, "SIGKILL");
    }
  }

  /**
   * Ten times a second, until `down` or a call to the result. It keeps to the clock however long calls take,
   * since a forecast holds only while the demand does.
   * @param {string} master @param {string} slave @param {number} bits
   */
  keepRekeying(master, slave, bits) {
    let isStopping = false;
    const rekey = async () => {
      const [sent] = await this.keys(master, `${slave}/enc_keys?size=${bits}`);
      const [got] = sent ? await this.keys(slave, `${master}/dec_keys?key_ID=${sent.key_ID}`) : [];
      if (got) this[got.key === sent.key ? "matched" : "mismatched"]++;
    };
    const rekeying = (async () => {
      const rekeys = [];
      for (let due = performance.now(); !isStopping; await sleep(Math.max(due - performance.now(), 0))) {
        rekeys.push(rekey());
        due += 100;
      }
      await Promise.all(rekeys);
    })();
    const stop = () => {
      isStopping = true;
      return rekeying;
    };
    this.#stops.push(stop);
    return stop;
  }

  /** None, if it is refused or its node is down. @param {string} app @param {string} call */
  async keys(app, call) {
    const { keys = [], details } = await this.call(app, call);
    if (details?.[0]?.keybraid_reason === "shortage") this.shortages.push(Date.now());
    return keys;
  }

  /** @param {string} app @param {string} call */
  async call(app, call) {
    const { ca, nodes, apps } = this.file;
    const [cert, key] = [readFileSync(apps[app].cert), readFileSync(apps[app].key)];
    const url = `${nodes[apps[app].node].url}/api/v1/keys/${call}`;
    const reply = once(get(url, { ca: readFileSync(ca), cert, key }), "response");
    const body = await reply.then(([response]) => json(response)).catch(() => ({}));
    return /** @type {{keys?: Key[], details?: {keybraid_reason?: string}[]}} */ (body);
  }

  /** Asks until it is served. @param {string} app @param {string} call */
  async insist(app, call) {
    for (let tries = 0; tries < 900; tries++, await sleep(100)) {
      const keys = await this.keys(app, call);
      if (keys.length) return keys;
    }
    throw new Error(`${app} was never served`);
  }
}
