// The console's main paths, as the agency and a kiosk's operator take them.

import assert from "node:assert/strict";
import { readFileSync, utimesSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe, test } from "node:test";
import { Node, PHONE, Rig, shot, until } from "./rig.js";

const DESK = { viewport: { width: 1200, height: 800 } };
const TODAY = Math.floor(Date.now() / 1000) - 3 * 3600;

const click = (page, name) => page.getByRole("button", { name }).or(page.getByRole("link", { name })).click();
const sees = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const consoleOf = (rig, node, options = DESK) => rig.open(node.consoleLink, options);
const csv = (text) => ({ name: "grants.csv", mimeType: "text/csv", buffer: Buffer.from(text) });

async function downloaded(page, name) {
  const [download] = await Promise.all([page.waitForEvent("download"), click(page, name)]);
  return readFileSync(await download.path(), "utf8");
}

async function mint(page, amount, name) {
  await page.getByLabel("Amount to mint").fill(amount);
  await page.getByLabel("Name of this mint").fill(name);
  page.once("dialog", (dialog) => dialog.accept());
  await click(page, /^Mint$/);
}

async function create(page, programme) {
  await page.getByLabel(/^New programme/).fill(programme);
  await click(page, /^Create$/);
}

async function openEnrolment(page) {
  await click(page, "Enrol");
  await page.getByLabel("Name", { exact: true }).fill("Amal");
  await page.getByLabel(/^People/).fill("1");
}

async function check(page, programme, text) {
  await page.getByLabel(/^Programme/).selectOption(programme);
  await page.getByLabel(/^File/).setInputFiles(csv(text));
  await click(page, "Check it first");
}

/** The agency's page of grants, with 1,000.00 minted and the programme "May food". Accounts 1 to 3 are enrolled. */
async function grantsPage(t) {
  const rig = new Rig(t);
  rig.forge([1, 2, 3].map((account) => `${TODAY},all,0,${account},100,1`), [0, 1, 2, 3]);
  const ledger = await rig.ledger();
  const agency = await rig.phone(0, { peers: [ledger] });
  await agency.ready();
  const page = await consoleOf(rig, agency);
  await click(page, "Grants");
  await mint(page, "1,000.00", "Appeal");
  await sees(page, ".mints tr", /Appeal.*1,000\.00/);
  await create(page, "May food");
  await sees(page, ".programmes .note.good", "Created");
  const addresses = [1, 2, 3].map((account) => rig.run(`key address --key net/keys/${account}.key`));
  return { rig, page, addresses };
}

describe("the console", { concurrency: 3 }, () => {
  test("a programme is chosen from a list, and pays an account again only for a ticked row", async (t) => {
    const { page, addresses: [a, b] } = await grantsPage(t);
    await check(page, "May food", `May round\nReference;Wallet;Amount\n00101;${a};50,00\n00102;${b};50,00\nTotal;;100,00\n`);
    await click(page, /Pay .?100\.00/);
    await sees(page, ".programmes tr", /May food.*100\.00/);

    await create(page, "May food.");
    await sees(page, ".programmes .note.care", "looks like an earlier one");
    await create(page, "MAY FOOD");
    await sees(page, ".programmes .note.care", "exists already");
    assert.equal(await page.locator(".programmes tbody tr").count(), 1);
    await mint(page, "1,000", "Second appeal");
    await sees(page, ".mint .note.bad");
    page.removeAllListeners("dialog");
    await mint(page, "1000", "Appeal.");
    await sees(page, ".mint .note.care", "looks like an earlier one");

    await check(page, "May food", `reference,address,amount\n101,${a},50\n102,${b},50\n103,${b},30\n`);
    await sees(page, ".grants tr", /2Held back.*50\.00/);
    await sees(page, ".grants .note.care", "Several rows pay the same account");
    await page.getByLabel("Pay this row as well").last().check();
    await shot(page, "console-held-back");
    await click(page, "Check again with the ticked rows");
    await click(page, /Pay .?30\.00/);
    await sees(page, ".programmes tr", /May food.*130\.00/);
    await sees(page, "output.reserve", "870.00");
  });

  test("a file that is faulty or has changed on disk is never shown as fine", async (t) => {
    const { rig, page, addresses: [a, b] } = await grantsPage(t);
    await check(page, "May food", `address,cents,name\n${a},500,"A\n${b}x,500,B"\n`);
    await sees(page, ".grants tr", /2A quote is left open/);

    const path = join(rig.dir, "may.csv");
    writeFileSync(path, `address,cents\n${a}x,500\n${b},five\n`);
    await page.getByLabel(/^File/).setInputFiles(path);
    await click(page, "Check it first");
    await sees(page, ".grants tr", "not an address");
    await sees(page, ".grants .note.bad", "Nothing can be paid");
    assert.equal(await page.locator(".grants .note.good").count(), 0);

    writeFileSync(path, `address,cents\n${a},500\n${b},500\n`);
    utimesSync(path, TODAY, TODAY);
    await click(page, "Check it first");
    await sees(page, ".grants .note.care", "Choose it again");
    await page.getByLabel(/^File/).setInputFiles(path);
    await click(page, "Check it first");
    await sees(page, ".grants button.main", /Pay .?10\.00/);
  });

  test("a cut-off kiosk counts the same final money as its phones, and shows each enrolment once", async (t) => {
    const rig = new Rig(t);
    rig.forge([`${TODAY},all,0,1,5700,1`, `${TODAY},all,0,2,4550,0`], [0, 2, 3]);
    const ledger = await rig.ledger();
    const kiosk = await rig.phone(0, { peers: [ledger] });
    await until(async () => (await kiosk.call("status")).provisional === 0);
    await ledger.stop();
    const phone = await rig.phone(2, { peers: [kiosk] });
    await until(async () => (await phone.call("wallet")).money?.final === 4550);
    const page = await consoleOf(rig, kiosk);
    await sees(page, ".tile.unclaimed output", /^0\.00$/);
    assert.equal(await page.locator(".tile.settled output").textContent(), "102.50");

    await openEnrolment(page);
    const [first, second] = ["first", "second"].map((name) => rig.run(`key new --key ${name}.key`) && rig.run(`key public --key ${name}.key`));
    await page.getByLabel("The phone’s public key").fill(first);
    for (let clicks = 0; clicks < 2; clicks++) {
      await page.locator(".enrol button.main").click();
      assert.equal(await page.locator(".voucher .note").textContent(), "Enrolled.");
    }
    await page.getByLabel("The phone’s public key").fill(second);
    assert.equal(await page.locator(".voucher").count(), 0);
  });

  test("a mint that no other device has yet is not shown as done", async (t) => {
    const rig = new Rig(t);
    rig.forge([`${TODAY},all,0,1,5000,1`], [0, 1]);
    const kiosk = await rig.phone(1);
    const agency = await rig.phone(0, { peers: [kiosk] });
    await agency.ready();
    await kiosk.stop();
    const page = await consoleOf(rig, agency);
    await click(page, "Grants");
    await mint(page, "10", "Appeal");
    await sees(page, ".mint .note.care", "No other device has it yet");
  });

  test("a kiosk enrols a phone while offline, and the agency mints and pays it once", async (t) => {
    const rig = new Rig(t);
    const network = "--network net/network.json";
    rig.run("create-network net");
    const [, address] = ["kiosk", "phone"].map((name) => rig.run(`key new --key ${name}.key`));
    const certificate = rig.run(`certify ${rig.run("key public --key kiosk.key")} ${network} --key net/agency.key`);
    rig.run(`key accept ${certificate} ${network} --key kiosk.key`);
    const kiosk = await new Node(rig, `node ${network} --key kiosk.key`, "kiosk").start();

    const counter = await consoleOf(rig, kiosk);
    await openEnrolment(counter);
    const key = rig.run("key public --key phone.key");
    await counter.getByLabel("The phone’s public key").fill(key.slice(0, -2));
    await counter.locator(".enrol button.main").click();
    await sees(counter, ".note.bad", "not a whole public key");
    await counter.getByLabel("The phone’s public key").fill(key);
    await counter.locator(".enrol button.main").click();
    writeFileSync(join(rig.dir, "voucher.txt"), await downloaded(counter, "Save as a file"));
    await shot(counter, "console-enrol");
    rig.run(`key accept voucher.txt ${network} --key phone.key`);

    const ledger = await new Node(rig, `ledger ${network} --key net/ledger.key`, "net/ledger").start();
    const agency = await new Node(rig, `node ${network} --key net/agency.key`, "net/agency").start([ledger, kiosk]);
    const phone = await new Node(rig, `node ${network} --key phone.key`, "phone").start([kiosk]);
    await agency.ready();
    await until(() => agency.call(`accounts/${address}`));
    const page = await consoleOf(rig, agency);
    await click(page, "Grants");
    const file = `address,cents\n${address},5000\n${address},5000\n${kiosk.address},12.50\n`;
    await create(page, "May");
    await check(page, "May", file);
    await sees(page, ".note.bad", /short by .?50\.00/);
    await sees(page, "tr", /3.*duplicate of line .?2/);
    await mint(page, "1000", "Appeal");
    await sees(page, "output.reserve", "1,000.00");
    await check(page, "May", file);
    await page.getByRole("button", { name: "leave out the faults" }).dblclick();
    await sees(page, ".note.good", "All are paid and saved");
    await shot(page, "console-grants");
    await check(page, "May", file);
    await sees(page, ".note.bad", "Nothing can be paid");
    await check(page, "May", `address,cents\n${address},5000\n`);
    await sees(page, ".note.good", "nothing to pay");
    await until(async () => (await phone.call("wallet")).money?.final === 5000);
    await click(page, "Overview");
    await sees(page, ".tile.settled output", /^50\.00$/);
    await sees(page, ".tile.reserve output", /^950\.00$/);
  });

  test("the ledger shows a silent gateway and a double spend, whose losses the agency pays", async (t) => {
    const rig = new Rig(t);
    const rows = ["all,0,1,9000,1", "all,0,8,14000,1", "all,0,7,4000,0", "west,1,2,9000,1"];
    rows.push("east,1,3,6000,1", "east,1,4,3000,1", "east,3,5,4500,1", "east,5,6,2000,1", "east,4,9,3000,1");
    rig.forge(rows.map((row) => `${TODAY},${row}`), [0, 2, 3]);
    const ledger = await rig.ledger();
    const west = await rig.phone(2, { side: "west", peers: [ledger] });
    await until(async () => (await west.call("status")).provisional === 0);
    const page = await rig.open(ledger.link, DESK);
    await sees(page, ".spends", "None is known");
    await sees(page, ".standings", "None is known");
    await rig.phone(3, { side: "east", peers: [ledger] });
    const agency = await rig.phone(0, { peers: [ledger] });
    await west.stop();
    await sees(page, ".gateways tr", "Cut off just now");
    await sees(page, ".spends .soft", /90\.00.? is still owed/);
    await sees(page, ".standings", "Owes money for a rejected payment");
    await sees(page, ".tile.unclaimed output", /^40\.00$/);
    assert.match(await downloaded(page, "Postings"), /^checkpoint,account,seq,id,change,late,forfeited\n1,kes/);
    const losses = await downloaded(page, "Losses");

    await agency.ready();
    const office = await consoleOf(rig, agency);
    await click(office, "Grants");
    await mint(office, "150", "Losses");
    await sees(office, ".mint .note.good", "Minted");
    await create(office, "losses");
    await check(office, "losses", losses);
    await sees(office, ".note.bad", "cannot be paid as grants");
    await click(office, "Compensation");
    await sees(office, ".debtors tr", "90.00");
    office.once("dialog", (dialog) => dialog.accept());
    await click(office, "Close to the agency");
    await sees(office, ".debtors .note.good", "Closed");
    await click(office, "Check it first");
    await sees(office, ".note.bad", "over the budget");
    await office.getByLabel("Total budget").fill("90");
    await click(office, "Check it first");
    await sees(office, ".compensate td", "90.00");
    await shot(office, "console-compensation");
    await click(office, /Pay .?90\.00/);
    await sees(office, ".note.good", "All are paid and saved");
    await sees(page, ".tile.reserve output", /^60\.00$/);
    await sees(page, ".spends .soft", /90\.00.? has been paid again/);
    // Only account 3 is running, so compensation stops at accounts 4 and 5.
    await sees(office, ".debtors tr", "20.00");
    await sees(office, ".debtors tr", "30.00");
    await click(office, "Close accounts");
    await sees(office, ".closings tr", "Closed");
    await shot(page, "console-overview");

    await page.locator(".spends td a").click();
    await sees(page, ".holder.winner", "Was paid");
    const owed = await page.locator(".losses td:last-child").allTextContents();
    assert.deepEqual(owed.sort(), ["0.00", "0.00", "0.00", "20.00", "30.00"]);
    assert.equal(await page.locator(".holder.loser").count(), 2);
    assert.equal(await page.locator(".branch dt", { hasText: "Signature" }).count(), 2);
    await shot(page, "console-spend");
    await page.locator(".proof").scrollIntoViewIfNeeded();
    await shot(page, "console-proof");

    await click(page, "العربية");
    await sees(page, "[dir=rtl] .holder.cheat", "وقّع مرتين");
    await shot(page, "console-spend-arabic");
    const small = await rig.open(ledger.link, { ...PHONE, locale: "ar" });
    await small.locator(".spends td a").waitFor();
    await shot(small, "console-phone-arabic");
  });
});
