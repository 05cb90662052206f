// What the console shows of the books is what it pays.

import assert from "node:assert/strict";
import { rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe, test } from "node:test";
import { Office, agree, click, nameStaff, saved } from "./office.js";
import { sees, until } from "./rig.js";

/** Two households with one ID number, at the agency's own desk, and money to pay them. */
async function withTwins(t) {
  const office = await new Office(t).install();
  for (const name of ["first", "second"]) {
    office.rig.run(`key new --key ${name}.key`);
    await office.agency.call("enrolments", { key: office.rig.run(`key public --key ${name}.key`), household: { name, id_number: "1234", members: 1 } });
  }
  await office.mint("1000", "Tranche A");
  await sees(office.desk, ".mint .note", "Minted");
  return office;
}

describe("the books", { concurrency: 3 }, () => {
  test("a round pays no more than its approver saw", async (t) => {
    const office = await withTwins(t);
    const [other, { desk }] = [await nameStaff(office), office];
    await office.checkRound("May", "20", "0");
    await click(desk, /^Pay .?20\.00/);
    await click(other, "Check it first");
    await sees(other, ".proposal b", /would pay .?20\.00/);
    await click(desk, "Households");
    await click(desk, "Two households: pay both");
    await sees(desk, ".doubts .note.good", "will be paid");
    await click(other, /^Approve$/);
    await sees(other, ".proposals .note.bad", "Nothing was paid");
    assert.equal((await office.agency.call("console")).money.reserve, 100_000);
    await click(other, "Check it first");
    await sees(other, ".proposal b", /would pay .?40\.00/);
    await click(other, /^Approve$/);
    await sees(other, ".proposals .note.good", "All are paid");
  });

  test("an approved round outlasts its approver's page, and shows its progress", async (t) => {
    const office = await withTwins(t);
    const [other, { desk }] = [await nameStaff(office), office];
    await office.checkRound("May", "20", "0");
    await click(desk, /^Pay .?20\.00/);
    await click(other, "Check it first");
    const approved = other.waitForResponse((response) => /\/v1\/grants\?/.test(response.url()));
    await click(other, /^Approve$/);
    await approved;
    await other.close();
    await click(desk, "Staff");
    await sees(desk, ".job", /May.*Approved by .?B.*Signed: .?1.? of .?1.*Carried out/s);
    assert.equal((await office.agency.call("console")).money.reserve, 98_000);
  });

  test("the second of two approvers is told who was first", async (t) => {
    const office = await withTwins(t);
    const [other, { desk }] = [await nameStaff(office), office];
    await office.checkRound("May", "20", "0");
    await click(desk, /^Pay .?20\.00/);
    await click(other, "Check it first");
    // The same approval reaches the node twice, and the page gets the answer to the later one.
    await other.route(/\/v1\/grants\?/, async (route) => {
      await route.fetch();
      await route.continue();
    });
    await click(other, /^Approve$/);
    await sees(other, ".proposals .note", /B.? has already approved it/);
    assert.doesNotMatch(await other.locator("main").innerText(), /interrupted/);
    assert.equal((await office.agency.call("console")).money.reserve, 98_000);
  });

  test("a round that repeats another is paid only once a person has said that it is new", async (t) => {
    const office = await withTwins(t);
    const { desk } = office;
    await office.checkRound("May", "20", "0");
    await click(desk, /^Pay .?20\.00/);
    await sees(desk, ".grants .note.good", "All are paid");
    await office.checkRound("Rations", "20", "0");
    await sees(desk, ".grants td", "another programme has paid this account");
    assert.equal(await desk.getByRole("button", { name: /^Pay .?20\.00/ }).count(), 0);
    await click(desk, "Yes, this is a new round");
    await click(desk, /^Pay .?20\.00/);
    await sees(desk, ".grants .note.good", "All are paid");
    assert.equal((await office.agency.call("console")).money.reserve, 96_000);
  });

  test("the page of closings gives a recalled balance to the address that is typed", async (t) => {
    const office = await withTwins(t);
    const [account, heir] = ["first", "second"].map((name) => office.rig.run(`key address --key ${name}.key`));
    const [{ desk }, orders] = [office, []];
    // A regression case has the node's side, which needs a cut-off kiosk.
    await desk.route("**/v1/returns", (route) => {
      const order = route.request().postDataJSON();
      if (order) orders.push(order);
      return route.fulfill({ json: order ? { new: true, saved: true } : { count: 1, accounts: [{ account, taken: 5000, spent: 2000, returned: 0, balance: 3000 }] } });
    });
    await click(desk, "Close accounts");
    await click(desk, /^Give back .?30\.00/);
    await desk.locator(".returns").getByLabel("The owner’s new address").fill(heir);
    await click(desk.locator(".returns form"), /^Give back/);
    await sees(desk, ".returns .note.good", "given back");
    assert.deepEqual(orders, [{ account, heir, cents: 3000 }]);
  });

  test("a clerk is told that second details are not kept, and Reports shows what a round paid", async (t) => {
    const office = await withTwins(t);
    const { desk } = office;
    await click(desk, /^Enrol$/);
    await desk.getByLabel("The phone’s public key").fill(office.rig.run("key public --key first.key"));
    for (const name of ["name", "members"]) await desk.locator(`.enrol input[name=${name}]`).fill("7");
    await desk.locator(".enrol button.main").click();
    await sees(desk, ".voucher .note", "was not saved");

    await office.checkRound("May", "20", "0");
    await click(desk, /^Pay .?20\.00/);
    await sees(desk, ".grants .note.good", "All are paid");
    await click(desk, "Reports");
    await sees(desk, ".rounds tr", "May");
    await sees(desk, '.rounds td[data-title="In the file"]', "40.00");
    await sees(desk, '.rounds td[data-title="Paid by its programme"]', "20.00");
  });

  test("a household's own page shows the twin that a decision to pay covers", async (t) => {
    const { desk, agency } = await withTwins(t);
    const [{ household }] = (await agency.call("households")).doubtful;
    await desk.evaluate((address) => (location.hash = `#/household/${address}`), household.address);
    await sees(desk, ".who .twin", "first");
  });

  test("Reports counts a programme's sum once, however many files it has", async (t) => {
    const office = await withTwins(t);
    const { desk, agency, rig } = office;
    await office.checkRound("May", "20", "0");
    await click(desk, /^Pay .?20\.00/);
    await sees(desk, ".grants .note.good", "All are paid");
    const [{ twin }] = (await agency.call("households")).doubtful;
    writeFileSync(join(rig.dir, "again.csv"), `address,amount\n${twin.address},20\n`);
    rig.run("grants again.csv --programme may --pay --data net/agency");
    await click(desk, "Reports");
    await sees(desk, ".rounds tr", "Counted above");
    assert.equal(await desk.locator('.rounds td[data-title="Paid by its programme"]', { hasText: "20.00" }).count(), 1);
  });

  test("an officer says whether an heir is the same household, and its page then has the earlier grants", async (t) => {
    const office = await withTwins(t);
    const { desk, agency } = office;
    await office.checkRound("May", "20", "0");
    await click(desk, /^Pay .?20\.00/);
    await sees(desk, ".grants .note.good", "All are paid");
    const [{ household, twin }] = (await agency.call("households")).doubtful;
    await click(desk, "Close accounts");
    await desk.getByLabel("The address to close").fill(twin.address);
    await desk.getByLabel("The heir’s address").fill(household.address);
    await desk.getByLabel("Whose is that address?").selectOption({ label: "Somebody else" });
    agree(desk);
    await click(desk, "Close it");
    await sees(desk, ".close .note.good", "Closed");
    await click(desk, "Households");
    await sees(desk, ".doubt", "Are they one household, or two?");
    agree(desk);
    await click(desk.locator(".doubt", { hasText: "Are they one household" }), "One household: merge the records");
    await until(async () => (await agency.call("households")).tally.doubtful === 0);
    await desk.evaluate((address) => (location.hash = `#/household/${address}`), household.address);
    await sees(desk, ".paid", /Paid to its earlier phones[^]*May[^]*20\.00/);
  });

  test("a round for one place lists the places that it covers, and a similar one that it leaves out", async (t) => {
    const office = await withTwins(t);
    const { desk, agency, rig } = office;
    for (const [name, place] of [["third", "Zone A, Block B"], ["fourth", "Zone B, Block A"]]) {
      rig.run(`key new --key ${name}.key`);
      await agency.call("enrolments", { key: rig.run(`key public --key ${name}.key`), household: { name, place, members: 1 } });
    }
    await office.checkRound("May", "20", "0");
    await desk.locator(".grants fieldset.fields input").last().fill("zone a block b");
    await desk.locator(".grants form button").click();
    await sees(desk, ".places tr", /Zone A, Block B.*In this round/);
    await sees(desk, ".places tr", /Zone B, Block A.*Left out/);
    await sees(desk, ".grants button", /^Pay .?20\.00/);
  });

  test("totals name their checkpoint, and say when nobody has confirmed them", async (t) => {
    const { desk } = await withTwins(t);
    await click(desk, "Cash out");
    await sees(desk, ".sums", /Checkpoint .?\d/);
    // The state is staged. regressions/reports.py has a real old disk.
    await desk.route("**/v1/console", async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), confirmed: false } }));
    await sees(desk, "#notices", /as of checkpoint .?\d/);
    await desk.unrouteAll({ behavior: "ignoreErrors" });
  });

  test("reversed dates are refused", async (t) => {
    const { desk, agency } = await new Office(t).install();
    await agency.ready();
    await click(desk, "Reports");
    await desk.getByLabel("Last day").fill("2020-01-01");
    let isSaved = false;
    desk.once("download", () => (isSaved = true));
    await click(desk, "Save the statement");
    await until(async () => isSaved || (await desk.locator(".statement .note.bad").count()));
    assert.ok(!isSaved);
    await sees(desk, ".statement .note.bad", "before the first");
  });

  test("with staff, the console ends the agency's wait", async (t) => {
    const office = await new Office(t).install();
    const page = await nameStaff(office);
    // The wait is staged. regressions/staff_disks.py has a real one.
    await page.route("**/v1/status", (route) => route.fulfill({ json: { can_overrule: true, may_sign: false, waits_for: "own_blocks" } }));
    const answered = page.waitForResponse("**/v1/wallet/overrule");
    page.once("dialog", (dialog) => dialog.accept());
    await click(page, "Stop waiting");
    const answer = await answered;
    assert.deepEqual([answer.status(), answer.request().postDataJSON()], [200, { confirm: true, wait: "own_blocks" }]);
  });

  test("with staff, a mint that made nothing says so", async (t) => {
    const office = await withTwins(t);
    const other = await nameStaff(office);
    await office.mint("1000", "Tranche A");
    await click(other, /^Approve$/);
    await sees(other, ".proposals .note.care", "Nothing new was made");
  });

  test("with staff, whoever prepares a similar name is asked, and it can be minted", async (t) => {
    const office = await withTwins(t);
    const other = await nameStaff(office);
    await office.mint("1000", "Tranche-A");
    await click(office.desk, "It is new money");
    await click(other, /^Approve$/);
    await sees(other, ".proposals .note.good", "Approved");
    assert.equal((await office.agency.call("console")).money.issued, 200_000);
  });

  test("of two similar mints that wait together, the second can be minted too", async (t) => {
    const office = await withTwins(t);
    const [other, { desk }] = [await nameStaff(office), office];
    for (const [name, number] of [["Appeal 7", /1\D*$/], ["Appeal-7", /2\D*$/]]) {
      await office.mint("5", name);
      await sees(desk, ".mint .note.care", number);
    }
    await click(other, /^Approve$/);
    await sees(other, ".proposals .note.good", "Approved");
    await click(other.locator(".proposal", { hasText: "Appeal-7" }), /^Approve$/);
    await click(other, "It is new money");
    await sees(other, ".proposals .note.care", "waits for an approver");
    await click(desk, "Staff");
    await click(desk, /^Approve$/);
    await sees(desk, ".proposals .note.good", "Approved");
    assert.equal((await office.agency.call("console")).money.issued, 101_000);
  });

  test("whoever prepared a kiosk's certificate can show it once it is approved", async (t) => {
    const office = await new Office(t).install();
    const [other, { desk, rig }] = [await nameStaff(office), office];
    rig.run("key new --key kiosk.key");
    await click(desk, "Kiosks");
    await desk.getByLabel("The kiosk’s public key").fill(rig.run("key public --key kiosk.key"));
    await desk.getByLabel("The kiosk’s name").fill("Market");
    await click(desk, /^Certify$/);
    await click(other, /^Approve$/);
    await click(desk, "Show its code");
    await sees(desk, ".certificate svg.qr");
  });

  test("a batch's approver sees its bank accounts, and a copy from lost books needs them approved again", async (t) => {
    const office = await withTwins(t);
    const { desk } = office;
    const kiosk = await office.kiosk("Market", 5);
    const stall = await office.phone("stall", kiosk, { name: "Stall", members: "1", bank: "0712000111" });
    await office.carryList(kiosk.page);
    await until(() => office.agency.call(`accounts/${stall.node.address}`));
    await office.checkRound("May", "20", "0");
    await click(desk, /^Pay .?40\.00/);
    await click(stall.page, "Not now");
    await sees(stall.page, ".part.final", "20.00");
    await stall.node.pay({ address: (await office.agency.call("console")).agency }, 1000);
    const other = await nameStaff(office);
    await click(desk, "Cash out");
    agree(desk);
    await click(desk, /^Make a batch of .?10\.00/);
    await sees(other, ".proposal", "10.00");
    assert.equal(await other.getByRole("button", { name: /^Approve$/ }).count(), 0);
    await click(other, "Check it first");
    await sees(other, ".proposal tr", /Stall.*0712000111.*10\.00/s);
    await click(other, /^Approve$/);
    await sees(desk, ".batches tr", "10.00");

    // The books are lost, and the stall now gives another account.
    await click(desk, "File for the bank");
    await sees(desk, ".batches .note.bad", "First set the currency");
    await click(desk, "Reports");
    await desk.locator(".currency input").fill("KES");
    await click(desk.locator(".currency"), "Save");
    await click(other.locator(".proposal", { hasText: "KES" }), /^Approve$/);
    await until(async () => (await office.agency.call("books")).currency);
    await click(desk, "Cash out");
    await saved(desk, "File for the bank");
    rmSync(join(office.rig.dir, "net/agency/office.sqlite"));
    await office.agency.call("enrolments", { key: office.rig.run("key public --key stall/key"), household: { name: "Stall", members: 1, bank: "0799000999" } });
    await desk.reload();
    agree(desk);
    await click(desk, "A copy");
    await sees(desk, ".batches tr", /Stall.*0799000999.*10\.00/s);
    await click(desk, "Approve these accounts for a copy");
    await sees(desk, ".batches .note.good", "You can now take a copy");
    agree(desk);
    assert.match(String((await saved(desk, "A copy")).buffer), /,0799000999,10\.00,/);
  });
});
