// The console shows an officer what she is about to do, and what has yet to happen.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { Office, agree, click, nameStaff } from "./office.js";
import { sees, until } from "./rig.js";

const AMAL = { name: "Amal Haddad", id_number: "70000001", phone: "0712345678" };

async function funded(t) {
  const office = await new Office(t).install();
  await office.mint("1000", "Appeal");
  await sees(office.desk, ".mint .note", "Minted");
  return office;
}

async function open(office, address, page = office.desk) {
  await click(page, "Households");
  await page.evaluate((hash) => (location.hash = hash), `#/household/${address}`);
  await sees(page, ".who p.code", address);
}

async function replacePhone(office, old, heir) {
  await until(async () => (await office.agency.call("closings", { account: old, heir, same_household: true })).state === "closed");
}

describe("an officer's slips", { concurrency: 3 }, () => {
  test("a check that the form has overtaken is dropped", async (t) => {
    const office = await funded(t);
    const { desk } = office;
    await office.enrol("amal", AMAL);
    let resolve;
    const edited = new Promise((done) => (resolve = done));
    await desk.route("**/v1/grants/check?*", (route) => edited.then(() => route.continue()));
    const asked = desk.waitForRequest("**/v1/grants/check?*");
    await office.checkRound("May", "20", "0");
    await asked;
    await desk.getByLabel("For each household").fill("30");
    resolve();
    await until(() => desk.getByRole("button", { name: "Check it first" }).isEnabled());
    assert.equal(await desk.getByRole("button", { name: /^Pay / }).count(), 0);
    await click(desk, "Check it first");
    await sees(desk, ".grants .round", "May");
    await sees(desk, ".grants button.main", /30\.00/);
  });

  test("an approved closing is a warning until the account is closed", async (t) => {
    const office = await funded(t);
    const [stolen, heir] = [await office.enrol("amal", AMAL), await office.enrol("badr", { name: "Badr" })];
    const [other, { desk }] = [await nameStaff(office), office];
    await office.ledger.stop();
    await click(desk, "Close accounts");
    await desk.locator(".close input[name=account]").fill(stolen);
    await desk.locator(".close input[name=heir]").fill(heir);
    await desk.locator(".close select").selectOption("other");
    agree(desk);
    await desk.locator(".close form button").click();
    await click(other, /^Approve$/);
    await sees(other, ".proposals .note.care", "Not closed yet");
    await sees(other, ".job .note.care", "Not closed yet");
    assert.equal(await other.locator(".proposals .note.good, .job .note.good").count(), 0);
    await open(office, stolen);
    await sees(desk, ".who .note.care", "Not closed yet");
  });

  test("an erased household that comes back with a new phone is paid", async (t) => {
    const office = await funded(t);
    const old = await office.enrol("old", AMAL);
    await office.agency.call("erasures", { accounts: [old] });
    await replacePhone(office, old, await office.enrol("new", { ...AMAL, lost_phone: true }));
    await office.checkRound("May", "20", "0");
    await sees(office.desk, ".grants button.main", /20\.00/);
  });

  test("a replacement keeps the numbers and the bank account that it was enrolled without", async (t) => {
    const office = await funded(t);
    const old = await office.enrol("old", { ...AMAL, bank: "55501234" });
    const heir = await office.enrol("new", { name: AMAL.name, lost_phone: true });
    await replacePhone(office, old, heir);
    await open(office, heir);
    await sees(office.desk, ".who", /70000001.*0712345678.*55501234/s);
  });

  test("erasing a stall that holds money asks first", async (t) => {
    const office = await funded(t);
    const { desk, agency } = office;
    const stall = await office.enrol("stall", { ...AMAL, bank: "55501234" });
    await office.checkRound("May", "20", "0");
    await click(desk, /^Pay /);
    await office.startPhone("stall");
    await until(async () => (await agency.call(`households/${stall}`)).balance === 2000);
    await open(office, stall);
    desk.on("dialog", (dialog) => (/still holds .?20\.00/.test(dialog.message()) ? dialog.dismiss() : dialog.accept()));
    await click(desk, "Erase for good");
    await sees(desk, ".erase .note.bad", "Nothing was erased");
    assert.equal((await agency.call("erasures")).erased, 0);
  });

  test("the approver of a notice sees that it removes the last days", async (t) => {
    const office = await funded(t);
    const { desk } = office;
    await office.endCashingOut();
    const other = await nameStaff(office);
    await click(desk, "Notice");
    await desk.getByLabel("Last day for selling").fill("");
    await desk.getByLabel("Last day for cashing out").fill("");
    agree(desk);
    await desk.locator(".next-notice button.main").click();
    await sees(other, ".proposal dl", /Last day for selling\s*None.*Last day for cashing out\s*None/s);
  });
});
