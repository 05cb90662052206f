// Real `kestrel` processes and real Chromium, for a test. Everything that a rig starts ends with its test.
//
// KESTREL names the binary, CHROMIUM the browser, and SCREENSHOTS a folder in which `shot` leaves pictures.
// PRINTED_LINKS turns `opensPrintedLinks` on for every test. One whose page must outlast a restart then fails.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { randomInt, randomUUID } from "node:crypto";
import { once } from "node:events";
import { cpSync, existsSync, mkdtempSync, readFileSync, readdirSync, renameSync, rmSync, statSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { availableParallelism, tmpdir } from "node:os";
import { delimiter, join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

export const KESTREL = resolve(process.env.KESTREL ?? new URL("../target/debug/kestrel", import.meta.url).pathname);
export const PHONE = { viewport: { width: 360, height: 720 }, deviceScaleFactor: 2, isMobile: true, hasTouch: true };
/** How many tests of a long file run at once. They mostly wait. */
export const AT_ONCE = Math.max(2, Math.floor(availableParallelism() / 8));
const PATIENCE_MS = 60_000;
// "Hand it over" waits a full minute for finality if the ledger has just gone.
const ACCEPT_WITHIN_MS = 75_000;
/** @type {(selector: string) => number} */
const patienceFor = (selector) => (selector.includes(".accept") ? ACCEPT_WITHIN_MS : PATIENCE_MS);
/** A wallet that has lost its disk listens to its neighbours for 12 s. */
const LONGER_THAN_LISTENING_MS = 14_000;
/** How much of the nodes' logs a failing test prints. */
const LOG_LINES = 200;

export class Rig {
  dir = mkdtempSync(join(tmpdir(), "kestrel-browser-"));
  /** Whatever a page threw, or the browser refused it under its security policy. It fails the test. */
  errors = [];
  /** The processes of the ledger's notaries. */
  notaries = [];
  /** Whether the open pages of a node that restarts are given its new token, so that a test can go on with them. */
  handsOverTokens = true;
  /** Whether pages are opened by the links that nodes print, or else at the API's address, as the Android app opens them. */
  opensPrintedLinks = Boolean(process.env.PRINTED_LINKS);
  /** By key file, the data folders that it has had. */
  foldersOfKey = {};
  #processes = [];
  #logs = [];
  #browser;
  #flags;

  /** `flags` are for Chromium. */
  constructor(test, flags = []) {
    this.#flags = flags;
    test.after(async () => {
      if (test.passed !== true) await this.#logPages();
      await (await this.#browser)?.close();
      await Promise.all(this.#processes.map((child) => end(child, "SIGKILL")));
      if (test.passed !== true || this.errors.length) console.error(this.#logs.slice(-LOG_LINES).join("\n"));
      rmSync(this.dir, { recursive: true });
      assert.deepEqual(this.errors, []);
    });
  }

  /** Runs a command in the rig's folder to its end, and returns what it printed. */
  run(words, input = "") {
    return execFileSync(KESTREL, words.split(" "), { cwd: this.dir, input, encoding: "utf8", stdio: "pipe" }).trim();
  }

  /** Starts a command that keeps running. */
  spawn(words, stdio) {
    const child = spawn(KESTREL, words.split(" "), { cwd: this.dir, stdio: stdio ?? ["ignore", "ignore", "pipe"] });
    const name = words.match(/--data (\S+)/)?.[1] ?? words;
    if (!stdio) createInterface(child.stderr).on("line", (line) => this.#logs.push(`${name}: ${line}`));
    this.#processes.push(child);
    return child;
  }

  /** Forges a network in `net` from rows of `time,side,payer,payee,amount,received`, with keys for these accounts. */
  forge(rows, keys, certified = keys) {
    writeFileSync(join(this.dir, "trace.csv"), ["time,side,payer,payee,amount,received", ...rows, ""].join("\n"));
    this.run(`forge trace.csv net --keys ${keys} --certify ${certified}`);
  }

  /** Starts a phone with a forged account's key, on a copy of one side's blocks, or with `side: null` on none. */
  phone(account, { side = "all", peers = [], key = `net/keys/${account}.key`, flags = [] } = {}) {
    const data = `phone-${account}-${this.#processes.length}`;
    if (side) cpSync(join(this.dir, "net", side), join(this.dir, data), { recursive: true });
    return new Node(this, [`node --network net/network.json --key ${key}`, ...flags].join(" "), data).start(peers);
  }

  /** Appoints and starts four notaries for the network in `net`, unless it has a roster. */
  provideNotaries() {
    if (existsSync(join(this.dir, "net/notaries.json"))) return;
    const members = [1, 2, 3, 4].map((number) => {
      const [name, at] = [`notary${number}`, ownAddress()];
      const address = this.run(`key new --key ${name}.key`);
      this.notaries.push(this.spawn(`notary --network net/network.json --key ${name}.key --data ${name} --listen ${at}`));
      return `${address}@${at}`;
    });
    const agency = ["net/agency.key", "net/keys/0.key"].find((key) => existsSync(join(this.dir, key)));
    this.run(`appoint-notaries net/notaries.json ${members.join(" ")} --network net/network.json --key ${agency}`);
  }

  /** Starts the forged ledger. A phone that has it among its `peers` is a gateway. */
  ledger() {
    return new Node(this, "ledger --network net/network.json --key net/keys/ledger.key", "net/ledger").start();
  }

  /** Writes screenshots as a film for Chromium's fake camera, at four a second. It is raw, since that camera garbles some JPEGs. */
  async writeFilm(path, screenshots) {
    const darkroom = await this.open("about:blank");
    const frames = [];
    for (const png of screenshots) {
      const grey = await darkroom.evaluate(async (address) => {
        const picture = await createImageBitmap(await (await fetch(address)).blob());
        const context = new OffscreenCanvas(picture.width, picture.height).getContext("2d");
        context.drawImage(picture, 0, 0);
        const { data } = context.getImageData(0, 0, picture.width, picture.height);
        return btoa(Array.from({ length: data.length / 4 }, (_, at) => String.fromCharCode(data[4 * at + 1])).join(""));
      }, `data:image/png;base64,${png.toString("base64")}`);
      const luma = Buffer.from(grey, "base64");
      frames.push(Buffer.from("FRAME\n"), luma, Buffer.alloc(luma.length / 2, 128));
    }
    await darkroom.close();
    const [width, height] = [16, 20].map((at) => screenshots[0].readUInt32BE(at));
    // A camera that has not yet closed the last film must not see that shrink.
    writeFileSync(`${path}.new`, Buffer.concat([Buffer.from(`YUV4MPEG2 W${width} H${height} F4:1 Ip A1:1 C420jpeg\n`), ...frames]));
    renameSync(`${path}.new`, path);
  }

  /** Opens a link in a browser of its own, which is a phone's unless `options` say otherwise. */
  async open(link, options = PHONE) {
    this.#browser ??= chromium.launch({ executablePath: findChromium(), args: this.#flags });
    const page = await (await (await this.#browser).newContext({ locale: "en-GB", ...options })).newPage();
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("pageerror", (error) => this.errors.push(error.stack));
    page.on("console", (line) => /Content Security Policy|Trusted/.test(line.text()) && this.errors.push(line.text()));
    await page.goto(link);
    return page;
  }

  async #pages() {
    return ((await this.#browser)?.contexts() ?? []).flatMap((context) => context.pages());
  }

  async #logPages() {
    for (const page of await this.#pages()) {
      const text = await page.locator("body").innerText({ timeout: 2000 }).catch(String);
      this.#logs.push(`${page.url()}: ${JSON.stringify(text)}`);
    }
  }

  async handOverToken(node) {
    if (!this.handsOverTokens) return;
    for (const page of (await this.#pages()).filter((page) => page.url().startsWith(`http://${node.at}/`))) {
      await page.evaluate((token) => {
        sessionStorage.setItem("token", token);
        sessionStorage.removeItem("locked-at");
      }, node.token);
    }
  }
}

/** A port on a loopback address of its own, so that no other test can have it. */
function ownAddress() {
  return `127.${randomInt(1, 255)}.${randomInt(256)}.${randomInt(1, 255)}:${randomInt(20_000, 30_000)}`;
}

async function isFree(address) {
  const server = createServer().listen(address.split(":")[1]);
  return once(server, "listening").then(() => once(server.close(), "close"), () => false);
}

/** A phone or a ledger. */
export class Node {
  at = ownAddress();
  #asStopped = null;

  constructor(rig, command, data) {
    Object.assign(this, { rig, command, data, isLedger: command.startsWith("ledger") });
  }

  async start(peers = []) {
    this.spawn(peers);
    this.address = (await until(() => this.call("status"))).address;
    await this.rig.handOverToken(this);
    return this;
  }

  /** Starts it, and does not wait. */
  spawn(peers) {
    if (this.isLedger) this.rig.provideNotaries();
    const dial = peers.map((peer) => ` --${peer.isLedger ? "ledger" : "peer"} ${peer.at}`).join("");
    this.#loseGuardUnlessRestarted();
    this.process = this.rig.spawn(`${this.command} --data ${this.data} --listen ${this.at} --api ${this.at}${dial}`);
  }

  async stop(signal = "SIGTERM") {
    await end(this.process, signal);
    this.#asStopped ??= this.#changeTimes();
  }

  /** Restarts it on 127.0.0.1, where a node is by default. Its port is below `ownAddress`'s, and above those that browsers refuse. */
  async moveToLocalhost(peers) {
    await this.stop();
    do this.at = `127.0.0.1:${randomInt(11_000, 20_000)}`;
    while (!(await isFree(this.at)));
    return this.start(peers);
  }

  /** After anything has been done to the data folder, this stages the worst restore, which takes the guard too. */
  #loseGuardUnlessRestarted() {
    const key = this.command.match(/--key (\S+)/)[1];
    const folders = (this.rig.foldersOfKey[key] ??= new Set()).add(this.data);
    const isPlainRestart = this.#asStopped === this.#changeTimes() && folders.size === 1;
    this.#asStopped = null;
    if (isPlainRestart) return;
    for (const beside of [key, this.data]) {
      rmSync(join(this.rig.dir, `${beside}.guard`), { recursive: true, force: true, maxRetries: 3 });
    }
  }

  #changeTimes() {
    const data = join(this.rig.dir, this.data);
    return existsSync(data) ? readdirSync(data).map((name) => [name, statSync(join(data, name)).ctimeMs]).join() : "";
  }

  /** The link to its page. */
  get link() {
    return this.#linkFrom("page");
  }

  get consoleLink() {
    return this.#linkFrom("page --console");
  }

  #linkFrom(command) {
    const link = new URL(this.rig.run(`${command} --data ${this.data}`));
    if (!this.rig.opensPrintedLinks) link.host = this.at;
    return link.href;
  }

  get token() {
    return readFileSync(join(this.rig.dir, this.data, "api-token"), "utf8");
  }

  /** Calls `/v1/PATH`, with POST if there is a body, and throws unless that succeeds. */
  async call(path, body, headers) {
    const response = await fetch(`http://${this.at}/v1/${path}`, {
      method: body ? "POST" : "GET",
      headers: { Authorization: `Bearer ${this.token}`, "Content-Type": "application/json", ...headers },
      body: JSON.stringify(body),
    });
    assert.ok(response.ok, `${path}: ${await response.clone().text()}`);
    return response.json();
  }

  /** Pays as soon as it may. */
  pay(payee, amount) {
    const key = { "Idempotency-Key": randomUUID() };
    return until(() => this.call("payments", { to: payee.address, amount }, key));
  }

  /** Pays the text of a request's code, or with `cents` another amount towards it. */
  async payCode(text, cents) {
    const key = { "Idempotency-Key": randomUUID() };
    const { to, amount, request } = await until(() => this.call("request/read", { text }));
    return until(() => this.call("payments", { to, amount: cents ?? amount, request }, key));
  }

  /** Its owner stops waiting for the ledger. For a wallet that is being set up from a bare key. */
  async overrule() {
    await this.call("wallet/overrule", { confirm: true });
    return this;
  }

  /** Requires that a wallet which has lost its disk waits for the ledger, though it has a peer. Then its owner overrules. */
  async waitsThenOverrules() {
    await until(async () => (await this.call("status")).peers > 0);
    await sleep(LONGER_THAN_LISTENING_MS);
    const { may_sign, waits_for } = await this.call("status");
    assert.deepEqual({ may_sign, waits_for }, { may_sign: false, waits_for: "ledger" });
    await this.overrule();
  }

  /** Waits until it may sign. */
  ready() {
    return until(async () => (await this.call("status")).may_sign);
  }
}

/** Asks until the answer is truthy, and returns it. */
export async function until(ask) {
  let failure;
  for (const deadline = Date.now() + PATIENCE_MS; Date.now() < deadline; await sleep(50)) {
    const answer = await Promise.resolve().then(ask).catch((error) => void (failure = error));
    if (answer) return answer;
  }
  throw failure ?? new Error(`it never happened: ${ask}`);
}

/** Taps the button or the link with this name. */
export const tap = (page, name) => page.getByRole("button", { name }).or(page.getByRole("link", { name })).tap();

/** The text of the code that a till shows. */
export const codeOn = (till) => till.locator(".request").innerText();

/** Waits until such an element has this text. */
export const sees = (page, selector, hasText) =>
  page.locator(selector, { hasText }).first().waitFor({ timeout: patienceFor(selector) });

/** Checks that nothing sticks out sideways, and leaves a screenshot if they are wanted. */
export async function shot(page, name) {
  const spare = await page.evaluate(() => document.documentElement.clientWidth - document.documentElement.scrollWidth);
  const folder = process.env.SCREENSHOTS;
  if (folder) await page.screenshot({ path: join(folder, `${name}.png`), animations: "disabled" });
  assert.ok(spare >= 0, `${name} is wider than the screen`);
}

async function end(child, signal) {
  if (child.exitCode !== null || child.signalCode !== null) return;
  child.kill(signal);
  await once(child, "exit");
}

function findChromium() {
  const names = ["chromium", "chromium-browser", "google-chrome"];
  const places = process.env.PATH.split(delimiter).flatMap((folder) => names.map((name) => join(folder, name)));
  return process.env.CHROMIUM ?? places.find(existsSync) ?? assert.fail("Chromium is not on the PATH: run .ci/browser");
}
