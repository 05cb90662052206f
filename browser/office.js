// A programme for the tests of its pages: an agency, a ledger, and kiosks and phones that join by showing codes to a camera.

import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { Node, PHONE, Rig, sees, shot, until } from "./rig.js";

/** @typedef {import("playwright-core").Page} Page */

export const DESK = { viewport: { width: 1100, height: 800 } };
const FILM_SIDE = 720;
/** A hand moves, and the decoder fails on a dense code at some distances. */
const CODE_SIDES = [470, 520, 570, 620, 670];
const NETWORK = "--network net/network.json";

/** @type {(page: Page | import("playwright-core").Locator, name: string | RegExp) => Promise<void>} */
export const click = (page, name) => page.getByRole("button", { name }).or(page.getByRole("link", { name })).first().click();

/** @type {(page: Page) => void} */
export const agree = (page) => void page.once("dialog", (dialog) => dialog.accept());

/**
 * Clicks, and returns the file that the page saves.
 * @param {Page} page
 * @param {string | RegExp} name
 */
export async function saved(page, name) {
  const [download] = await Promise.all([page.waitForEvent("download"), click(page, name)]);
  return { name: download.suggestedFilename(), mimeType: "application/octet-stream", buffer: readFileSync(await download.path()) };
}

/**
 * Leaves a picture of a console's page, and checks that it fits a phone too.
 * @param {Page} page
 * @param {string} name
 */
export async function shots(page, name) {
  await shot(page, name);
  await page.setViewportSize({ width: PHONE.viewport.width, height: 1500 });
  await shot(page, `${name}-phone`);
  await page.setViewportSize(DESK.viewport);
}

/**
 * Signs one approver in at the desk, and returns the other's page.
 * @param {Office} office
 */
export async function nameStaff(office) {
  const hash = await office.agency.call("staff/password", { password: "a long password" });
  await office.agency.call("staff", { people: ["A", "B"].map((name) => ({ name, role: "approver", ...hash })) });
  const other = await office.console(office.agency);
  for (const [page, name] of [[office.desk, "A"], [other, "B"]]) {
    await sees(page, ".sign-in");
    await page.getByLabel("Name").fill(name);
    await page.getByLabel("Password").fill("a long password");
    await click(page, "Sign in");
    await sees(page, "header button", "Sign out");
  }
  await click(other, "Staff");
  return other;
}

export class Office {
  /** @param {import("node:test").TestContext} test */
  constructor(test) {
    const flags = ["--use-fake-ui-for-media-stream", "--use-fake-device-for-media-stream"];
    this.rig = new Rig(test, flags);
    this.film = join(this.rig.dir, "camera.y4m");
    flags.push(`--use-file-for-fake-video-capture=${this.film}`);
  }

  /** Does what installing does. Everything after this happens on pages. */
  async install() {
    const { rig } = this;
    rig.run("create-network net");
    const certificate = rig.run(`certify-node ${rig.run("key public --key net/agency.key")} ${NETWORK} --key net/agency.key`);
    rig.run(`key accept ${certificate} ${NETWORK} --key net/agency.key`);
    this.ledger = await new Node(rig, `ledger ${NETWORK} --key net/ledger.key`, "net/ledger").start();
    this.agency = await new Node(rig, `node ${NETWORK} --key net/agency.key`, "net/agency").start([this.ledger]);
    this.desk = await this.console(this.agency);
    return this;
  }

  /** @param {Node} node */
  console(node) {
    return this.rig.open(node.consoleLink, DESK);
  }

  /**
   * Starts a node with no key, and opens its first-run page.
   * @param {string} name
   * @param {Node} peer A kiosk's is the ledger.
   */
  async switchOn(name, peer) {
    mkdirSync(join(this.rig.dir, name));
    const node = new Node(this.rig, `node ${NETWORK} --key ${name}/key${peer.isLedger ? "" : " --light"}`, `${name}/data`);
    node.spawn([peer]);
    await until(() => node.call("join"));
    return { node, page: await this.rig.open(node.link, peer.isLedger ? DESK : PHONE) };
  }

  /**
   * Holds the code on one page up to the camera of another.
   * @param {import("playwright-core").Locator} code
   * @param {Page} page
   * @param {string} button
   */
  async scan(code, page, button) {
    this.darkroom ??= await this.rig.open("about:blank");
    // A list above the code can redraw and move it during the screenshot, which then crops it.
    const photo = await until(async () => {
      const [before, picture, after] = [await code.boundingBox(), await code.screenshot(), await code.boundingBox()];
      return JSON.stringify(before) === JSON.stringify(after) && picture;
    });
    const frames = await this.darkroom.evaluate(async ([address, side, sizes]) => {
      const [picture, context] = [await createImageBitmap(await (await fetch(address)).blob()), new OffscreenCanvas(side, side).getContext("2d")];
      context.fillStyle = "#ccc";
      return sizes.map((size) => {
        context.fillRect(0, 0, side, side);
        context.drawImage(picture, 20, 20, size, size);
        const { data } = context.getImageData(0, 0, side, side);
        return btoa(Array.from({ length: side * side }, (_, at) => String.fromCharCode(data[4 * at + 1])).join(""));
      });
    }, [`data:image/png;base64,${photo.toString("base64")}`, FILM_SIDE, CODE_SIDES]);
    // Raw frames, since Chromium's camera garbles some JPEGs of a dense code.
    const raw = frames.flatMap((grey) => [Buffer.from("FRAME\n"), Buffer.from(grey, "base64"), Buffer.alloc(FILM_SIDE ** 2 / 2, 128)]);
    writeFileSync(this.film, Buffer.concat([Buffer.from(`YUV4MPEG2 W${FILM_SIDE} H${FILM_SIDE} F5:1 Ip A1:1 C420jpeg\n`), ...raw]));
    await click(page, button);
  }

  /**
   * Makes a key on a first-run page, and returns its recovery phrase.
   * @param {Page} page
   */
  async makeKey(page) {
    await click(page, /^Make /);
    await sees(page, ".phrase li");
    const words = (await page.locator(".phrase li").allInnerTexts()).map((text) => text.replace(/^\d+\s*/, ""));
    await click(page, "I have written them down");
    await this.giveWords(page, words);
    await sees(page, "svg.qr");
    return words;
  }

  /**
   * @param {Page} page
   * @param {string[]} words
   */
  async giveWords(page, words) {
    for (const label of await page.locator("form label").all()) {
      await label.locator("input").fill(words[Number((await label.innerText()).match(/\d+/)?.[0]) - 1]);
    }
    await click(page, "Next");
  }

  /**
   * A new kiosk, which the agency certifies.
   * @param {string} name
   * @param {number} quota
   */
  async kiosk(name, quota) {
    const { node, page } = await this.switchOn(name.replaceAll(" ", "-"), this.ledger);
    await this.makeKey(page);
    await this.certify(page.locator("svg.qr"), name, quota);
    await this.scan(this.desk.locator(".certificate svg.qr"), page, "Scan their code");
    await sees(page, ".brand", "Kestrel kiosk");
    node.address = (await node.call("status")).address;
    await until(() => this.agency.call(`accounts/${node.address}`));
    return { node, page };
  }

  /**
   * @param {import("playwright-core").Locator} code
   * @param {string} name
   * @param {number} quota
   */
  async certify(code, name, quota) {
    await click(this.desk, "Overview");
    await click(this.desk, "Kiosks");
    await this.scan(code, this.desk, "Scan its code");
    await until(() => this.desk.getByLabel("The kiosk’s public key").inputValue());
    await this.desk.getByLabel("The kiosk’s name").fill(name);
    await this.desk.getByLabel("Quota").fill(String(quota));
    await click(this.desk, /^Certify$/);
  }

  /**
   * Scans a phone's code at a kiosk, and types in its household.
   * @param {Page} counter
   * @param {Page} page
   * @param {Record<string, string>} details By the names of their fields.
   */
  async apply(counter, page, details, reason = "new") {
    await click(counter, "Overview");
    await click(counter, /^Enrol$/);
    await this.scan(page.locator("svg.qr"), counter, "Scan its code");
    await until(() => counter.getByLabel("The phone’s public key").inputValue());
    await counter.getByLabel("Why").selectOption(reason);
    for (const [name, value] of Object.entries(details)) await counter.locator(`.enrol input[name=${name}]`).fill(value);
    await counter.locator(".enrol button.main").click();
  }

  /**
   * A new phone, enrolled at a kiosk. Its page is left at the offer of a PIN.
   * @param {string} name
   * @param {{node: Node, page: Page}} kiosk
   * @param {Record<string, string>} details
   */
  async phone(name, kiosk, details, reason = "new") {
    const { node, page } = await this.switchOn(name, kiosk.node);
    const words = await this.makeKey(page);
    await this.apply(kiosk.page, page, details, reason);
    await this.scan(kiosk.page.locator(".voucher svg.qr"), page, "Scan their code");
    await sees(page, ".note.good", "You have joined");
    node.address = (await node.call("status")).address;
    return { node, page, words };
  }

  /**
   * Carries a kiosk's list to the agency, and returns the file.
   * @param {Page} counter
   */
  async carryList(counter) {
    const list = await saved(counter, "Save the list");
    await this.agency.ready();
    await click(this.desk, "Households");
    await this.desk.getByLabel("Lists from kiosks").setInputFiles(list);
    await click(this.desk, /^Read them$/);
    await sees(this.desk, ".import .note:not(.bad)", list.name);
    return list;
  }

  /**
   * @param {string} amount
   * @param {string} name
   */
  async mint(amount, name, page = this.desk) {
    await this.agency.ready();
    await click(page, "Grants");
    await page.getByLabel("Amount to mint").fill(amount);
    await page.getByLabel("Name of this mint").fill(name);
    agree(page);
    await click(page, /^Mint$/);
  }

  /**
   * Enrols a household at the agency's own desk, and returns its address.
   * @param {string} name
   * @param {Record<string, unknown>} household
   * @returns {Promise<string>}
   */
  async enrol(name, household) {
    this.rig.run(`key new --key ${name}.key`);
    const applicant = { key: this.rig.run(`key public --key ${name}.key`), household: { members: 1, ...household } };
    const { address, voucher } = await this.agency.call("enrolments", applicant);
    this.vouchers = { ...this.vouchers, [name]: voucher };
    return address;
  }

  /**
   * Starts the phone of such a household beside the agency's node.
   * @param {string} name
   */
  startPhone(name) {
    this.rig.run(`key accept ${this.vouchers[name]} ${NETWORK} --key ${name}.key`);
    return new Node(this.rig, `node ${NETWORK} --key ${name}.key --light`, name).start([this.agency]);
  }

  /** Sends a notice by which the last day for cashing out was yesterday. */
  async endCashingOut() {
    const yesterday = new Date(Date.now() - 86_400_000).toISOString().slice(0, 10);
    this.rig.run(`notice --currency KES --time-zone UTC --last-selling-day ${yesterday} --last-cash-out-day ${yesterday} --data net/agency`);
  }

  /**
   * Creates a programme, and shows the dry run of paying it to the register.
   * @param {string} programme
   * @param {string} each
   * @param {string} perMember
   */
  async checkRound(programme, each, perMember, page = this.desk) {
    await click(page, "Grants");
    await page.getByLabel(/^New programme/).fill(programme);
    await click(page, /^Create$/);
    await sees(page, ".programmes .note");
    await page.getByLabel("Whom to pay").selectOption("register");
    await page.getByLabel("For each household").fill(each);
    await page.getByLabel("For each member").fill(perMember);
    await click(page, "Check it first");
  }
}
