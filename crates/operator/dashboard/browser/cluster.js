// A real network from `keybraid up`, with one pair that keeps rekeying.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { get } from "node:https";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

/** @param {string} path */
const beside = (path) => fileURLToPath(new URL(path, import.meta.url));

const KEYBRAID = process.env.KEYBRAID ?? beside("../../../../target/debug/keybraid");

export class Cluster {
  /** Rekeys in which both ends got the same key. */
  matched = 0;
  mismatched = 0;
  #dir = mkdtempSync(join(tmpdir(), "keybraid-"));
  #up = spawn(KEYBRAID, ["up", beside("network.toml"), "--dir", this.#dir], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  #closed = once(this.#up, "close");
  #stopping = false;
  #load = Promise.resolve();

  /** Starts the rekeys once the network is up, and returns the dashboard's address. */
  async ready() {
    for await (const line of createInterface({ input: this.#up.stdout })) {
      if (!line.startsWith("Dashboard: ")) continue;
      this.#load = this.#rekeyUntilStopped();
      return line.slice("Dashboard: ".length);
    }
    throw new Error("`keybraid up` ended without printing the dashboard's address");
  }

  async stop() {
    this.#stopping = true;
    await this.#load.finally(() => this.#up.kill("SIGTERM"));
    await this.#closed;
    rmSync(this.#dir, { recursive: true });
  }

  /** About 20 kbit/s, which the two paths that are left can carry. */
  async #rekeyUntilStopped() {
    for (; !this.#stopping; await sleep(100)) {
      const sent = await this.#key("alice", "bob/enc_keys?size=2048");
      const got = sent && (await this.#key("bob", `alice/dec_keys?key_ID=${sent.key_ID}`));
      if (got) this[got.key === sent.key ? "matched" : "mismatched"]++;
    }
  }

  /** @param {string} app @param {string} call @returns {Promise<{key_ID: string, key: string} | undefined>} */
  async #key(app, call) {
    const { ca, nodes, apps } = JSON.parse(readFileSync(join(this.#dir, "cluster.json"), "utf8"));
    const tls = {
      ca: readFileSync(ca),
      cert: readFileSync(apps[app].cert),
      key: readFileSync(apps[app].key),
    };
    const [response] = await once(get(`${nodes[apps[app].node].url}/api/v1/keys/${call}`, tls), "response");
    return /** @type {{keys?: {key_ID: string, key: string}[]}} */ (await json(response)).keys?.[0];
  }
}
