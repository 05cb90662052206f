// An agency runs a programme from its pages, from the first kiosk to the closing balances.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, readdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import { describe, test } from "node:test";
import { Office, agree, click, saved, shots } from "./office.js";
import { sees, shot, until } from "./rig.js";

const AMAL = { name: "Amal Haddad", id_number: "12-345-678", phone: "+254 712 345 678", place: "Ndori", members: "4" };
const STALL = { name: "=Badr’s stall", place: "Ndori", members: "0", bank: "0712000111" };

async function cashOut(page, amount) {
  await click(page, "Cash out");
  await page.getByLabel("How much").fill(amount);
  await click(page, "Next");
  await click(page, /^Pay /);
}

describe("a programme", { concurrency: 3 }, () => {
  test("households are enrolled and paid, a stolen phone is replaced, and a stall cashes out", async (t) => {
    const office = await new Office(t).install();
    const { desk, rig } = office;
    const kiosk = await office.kiosk("Riverside", 10);
    const amal = await office.phone("amal", kiosk, AMAL);
    await shots(kiosk.page, "console-enrolling");
    const stall = await office.phone("stall", kiosk, STALL);
    const again = await office.phone("again", kiosk, { name: "HADDAD, Amal", id_number: "١٢٣٤٥٦٧٨", members: "5" });
    await sees(kiosk.page, ".voucher .note.care", "seems to have another phone");
    await again.node.stop();
    await sees(kiosk.page, ".list .note.care", "3");

    // Nobody on the way, and no thief of the kiosk, can read the details.
    const list = await office.carryList(kiosk.page);
    const folder = join(rig.dir, kiosk.node.data);
    const files = readdirSync(folder, { withFileTypes: true }).filter((entry) => entry.isFile() && !entry.name.includes("office.sqlite-"));
    assert.ok([list.buffer, ...files.map(({ name }) => readFileSync(join(folder, name)))].every((bytes) => !bytes.includes("Haddad")));
    await sees(desk, ".doubt", /same ID number.*HADDAD, Amal.*Amal Haddad/);
    await shots(desk, "console-households");

    await office.mint("1000", "Appeal");
    await sees(desk, ".mint .note", "Minted");
    await office.checkRound("May food", "10", "10");
    await sees(desk, ".grants tr", "may be enrolled twice");
    await shots(desk, "console-register-round");
    await click(desk, /^Pay .?50\.00/);
    await sees(desk, ".grants .note.good", "All are paid");
    await click(amal.page, "Not now");
    await sees(amal.page, ".part.final", "50.00");

    // "I did not get my grant."
    await click(desk, "Households");
    await desk.getByLabel("Name, number or address").fill("amal had");
    await click(desk.locator(".search"), "HADDAD, Amal");
    await sees(desk, ".paid .note.care", /May food.*60\.00.*enrolled twice/);
    await click(desk, "Households");
    await desk.getByLabel("Name, number or address").fill("0712345678");
    await click(desk.locator(".search"), "Amal Haddad");
    await sees(desk, ".paid tr", /May food.*50\.00.*Collected/);
    await shots(desk, "console-household");

    await amal.node.pay(stall.node, 1200);
    await click(stall.page, "Not now");
    await sees(stall.page, ".part.final", "12.00");

    // Her phone is stolen, with her paper in its case.
    const replacement = await office.phone("replacement", kiosk, AMAL, "lost");
    await office.carryList(kiosk.page);
    await until(() => office.agency.call(`accounts/${replacement.node.address}`));
    agree(desk);
    await click(desk.locator(".doubt", { hasText: "lost their phone" }), "A new phone: stop the old one");
    await sees(desk, ".doubts .note.good", "Closed");
    await sees(amal.page, ".note.bad", "closed this account");
    await click(replacement.page, "Not now");
    await sees(replacement.page, ".part.final", "38.00");
    await office.checkRound("May food", "10", "10");
    await sees(desk, ".grants tr", /already paid .?50\.00.? to an account that was closed/);
    await sees(desk, ".grants .note.bad", "Nothing can be paid");

    await click(desk, "Reports");
    await desk.getByLabel("Its code").fill("kes");
    await click(desk.locator(".currency"), "Save");
    await sees(desk, ".currency .note.good");
    await click(stall.page, "Cash out");
    await shot(stall.page, "wallet-cash-out");
    await click(stall.page, "Back");
    await cashOut(stall.page, "10");
    await click(desk, "Cash out");
    await sees(desk, ".owed tr", /Badr’s stall.*10\.00/);
    agree(desk);
    await click(desk, /^Make a batch of .?10\.00/);
    await sees(desk, ".batches tr", "Ready");
    await shots(desk, "console-cash-out");
    assert.match(String((await saved(desk, "File for the bank")).buffer), /^reference,name,account,amount,currency,address\nK\d+-\w{8},'=Badr’s stall,0712000111,10\.00,KES,kes1\w+\n$/);
    agree(desk);
    await click(desk, "Mark as paid");
    await sees(desk, ".batches .stage.final", "Paid");
    await until(async () => (await desk.locator(".sums output").allInnerTexts()).join(" ") === "1,000.00 40.00 0.00 10.00 950.00");

    await click(desk, "Reports");
    const report = String((await saved(desk, /^Report$/)).buffer);
    assert.match(report, /^\ufeffprogramme,line,.*\n#activity\+name,.*\nMay food,3,,Amal Haddad,Ndori,kes1\w+,50\.00,KES,collected,,20\S+Z,kes1[^,\s]+,\nMay food,4,,"HADDAD, Amal",,kes1\w+,60\.00,KES,not-paid,doubtful-household,,,\n$/);
    await desk.getByLabel("First day").fill("2020-01-01");
    assert.match(String((await saved(desk, "Save the statement")).buffer), /\n#date,.*\n20\S+Z,May food,Amal Haddad,Ndori,4,kes1\w+,50\.00,KES,collected,kes1[^,\s]+,0\.00,\n$/);
    await desk.getByLabel("Last day").fill("2020-12-31");
    assert.match(String((await saved(desk, "Save the statement")).buffer), /\n#date,.*\n$/);
    await shots(desk, "console-reports");

    // The office's laptop loses its books, and gets them back.
    const backup = await saved(desk, "Save a backup");
    assert.ok(!backup.buffer.includes("Haddad"));
    rmSync(join(rig.dir, "net/agency/office.sqlite"));
    await sees(desk, ".rounds", "Nothing has been paid yet");
    await desk.getByLabel("A backup to restore").setInputFiles(backup);
    agree(desk);
    await click(desk, "Restore it");
    await sees(desk, ".rounds tr", "May food");
    rig.run("export out --network net/network.json --data net/ledger");
    assert.match(rig.run("audit out --network net/network.json"), /issued +1,?000\.00\nreserve +950\.00\nsettled +40\.00\n[^]*unclaimed +0\.00\n[^]*redeemed +10\.00\n/);

    // An auditor checks a period that was exported from the page.
    await click(desk, "Export a new period");
    await sees(desk, ".job", "The period is exported");
    assert.match(String((await saved(desk, "Payments, CSV")).buffer), /\n#meta\+checkpoint,#date,[^]*\n\d+,20\S+Z,grant,May food,kes1\w+,kes1\w+,50\.00,50\.00,KES,/);
    await shots(desk, "console-periods");
    execFileSync("tar", ["x", "--one-top-level=period", "--strip-components=1"], { cwd: rig.dir, input: (await saved(desk, "Files for an auditor")).buffer });
    assert.match(rig.run("audit period --network net/network.json"), /^Passed: checkpoints 1 to [^]*reserve +950\.00\n[^]*redeemed +10\.00\n/);
  });

  test("a kiosk stops at its quota, is renewed and then stopped, and an uncollected grant comes back", async (t) => {
    const office = await new Office(t).install();
    const { desk } = office;
    const kiosk = await office.kiosk("Hilltop", 1);
    await shots(desk, "console-kiosks");
    const absent = await office.phone("absent", kiosk, AMAL);
    await absent.node.stop();
    const late = await office.switchOn("late", kiosk.node);
    await office.makeKey(late.page);
    await office.apply(kiosk.page, late.page, { name: "Chidi", members: "1" });
    await sees(kiosk.page, ".note.bad", "used up its quota");

    await kiosk.page.getByText("Renewal").click();
    await office.certify(kiosk.page.locator(".terms svg.qr"), "Hilltop", 5);
    await office.scan(desk.locator(".certificate svg.qr"), kiosk.page.locator(".terms"), "Scan its code");
    await until(() => kiosk.page.getByLabel("The agency’s answer").inputValue());
    await click(kiosk.page, "Take the new certificate");
    await sees(kiosk.page, ".terms .note", /Enrolled: .?1.? of .?5/);
    await kiosk.page.locator(".enrol button.main").click();
    await office.scan(kiosk.page.locator(".voucher svg.qr"), late.page, "Scan their code");
    await click(late.page, "Not now");
    await office.carryList(kiosk.page);
    await click(desk, "Kiosks");
    await sees(desk, ".kiosks tr", /Hilltop.*2 \/ 5/);

    await office.mint("100", "Appeal");
    await sees(desk, ".mint .note", "Minted");
    await office.checkRound("June", "20", "0");
    await click(desk, /^Pay .?40\.00/);
    await sees(late.page, ".part.final", "20.00");
    await until(async () => (await office.agency.call("console")).money.settled === 2000);
    await click(desk, "Reports");
    const balances = String((await saved(desk, "Closing balances")).buffer);
    assert.match(balances, /\nAmal Haddad,Ndori,kes1\w+,unused,0\.00,0\.00,20\.00,.*\nChidi,,kes1\w+,open,20\.00,0\.00,0\.00,/);
    await click(desk, "Find uncollected grants");
    await sees(desk, ".ending .note.good", "nothing to take back");
    await desk.getByLabel("Days that a grant").fill("0");
    await click(desk, "Find uncollected grants");
    await sees(desk, ".ending .note.care", "last day for cashing out");
    assert.equal(await desk.getByRole("button", { name: /^Take back/ }).count(), 0);
    await office.endCashingOut();
    await click(desk, "Find uncollected grants");
    await sees(desk, ".ending tr", "Amal Haddad");
    agree(desk);
    await click(desk, /^Take back .?20\.00/);
    await until(async () => (await office.agency.call("console")).money.reserve === 8000);
    assert.equal((await office.agency.call("console")).money.owed, 0);

    await click(desk, "Kiosks");
    agree(desk);
    await click(desk, "Stop it");
    await sees(desk, ".kiosks tr", /Hilltop.*Closed/);
    const key = office.rig.run("key new --key ghost.key") && office.rig.run("key public --key ghost.key");
    await until(() => kiosk.node.call("enrolments", { key }).then(() => false, (error) => /not-a-kiosk/.test(error.message)));
  });

  test("with staff, one person prepares and another approves, in French too", async (t) => {
    const office = await new Office(t).install();
    const { desk, rig, agency } = office;
    const signIn = async (page, name) => {
      await page.getByLabel("Name").fill(name);
      await page.getByLabel("Password").fill(`${name}’s long password`);
      await click(page, "Sign in");
      await sees(page, "header button", "Sign out");
      return page;
    };
    const kiosk = await office.kiosk("Market", 10);
    const resident = await office.phone("resident", kiosk, AMAL);
    await office.carryList(kiosk.page);
    await click(desk, "Staff");
    await desk.getByRole("button", { name: "Name these two" }).waitFor();
    for (const [at, name] of ["First", "Second"].entries()) {
      const [field, ...passwords] = await desk.locator("fieldset").nth(at).locator("input").all();
      await field.fill(name);
      for (const password of passwords) await password.fill(`${name}’s long password`);
    }
    await shots(desk, "console-first-staff");
    await click(desk, "Name these two");
    await sees(desk, ".sign-in");
    await signIn(desk, "First");
    const other = await signIn(await office.console(agency), "Second");

    assert.throws(() => rig.run("mint 100 --name mine --data net/agency"), /has staff/);
    await office.mint("500", "Appeal");
    await sees(desk, ".mint .note.care", "waits for an approver");
    await click(desk, "Staff");
    await sees(desk, ".proposal", /Minting.*500\.00/);
    assert.equal(await desk.getByRole("button", { name: "Approve" }).count(), 0);
    await click(other, "Waiting for approval");
    await click(other, /^Approve$/);
    await sees(other, ".proposals .note.good", "Approved");
    assert.throws(() => rig.run(`pay ${resident.node.address} 100 --data net/agency`), /has staff/);

    await office.checkRound("May", "50", "0", other);
    await click(other, /^Pay .?50\.00/);
    await sees(other, ".grants .note.care", "waits for an approver");
    await click(desk.locator(".proposal", { hasText: "May" }), "Check it first");
    await sees(desk, ".proposal b", /would pay .?50\.00/);
    await shots(desk, "console-staff");
    assert.ok((await saved(desk, "See its file")).buffer.includes(resident.node.address));
    await click(desk, /^Approve$/);
    await sees(desk, ".proposals .note.good", "All are paid");
    await click(resident.page, "Not now");
    await sees(resident.page, ".part.final", "50.00");
    assert.match(String((await saved(desk, "The whole log")).buffer), /First,prepared,POST \/v1\/mints,1,.*50000[^]*Second,approved,POST \/v1\/mints,1,[^]*Second,prepared,POST \/v1\/grants[^]*First,approved/);

    for (const page of [resident.page, desk]) await click(page, "Français");
    await sees(resident.page, ".part.final", /Définitif.*50,00/);
    await shot(resident.page, "home-french");
    for (const tab of ["overview", "households", `household/${resident.node.address}`, "grants", "cash", "kiosks", "closings", "compensation", "books", "staff", "enrol"]) {
      await desk.goto(`http://${agency.at}/console#/${tab}`);
      await sees(desk, "main h2");
      await desk.waitForTimeout(300);
      assert.equal(await desk.locator("#notices .note.bad").count(), 0, tab);
      await shots(desk, `french-${tab.split("/")[0]}`);
    }
  });
});
