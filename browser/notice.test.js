// Two people send a notice from the console, and a stall reads it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Office, agree, click, saved, shots } from "./office.js";
import { sees, shot, until } from "./rig.js";

// Its day is not that of UTC, and does not end during the test.
const ZONE = new Date().getUTCHours() * 60 + new Date().getUTCMinutes() < 630 ? "Etc/GMT+12" : "Pacific/Kiritimati";
const day = (fromToday) => new Date(Date.now() + fromToday * 86_400_000).toLocaleDateString("sv", { timeZone: ZONE });

async function signIn(page, name) {
  await page.getByLabel("Name").fill(name);
  await page.getByLabel("Password").fill(`${name}’s long password`);
  await click(page, "Sign in");
  await sees(page, "header button", "Sign out");
  return page;
}

async function send(desk, fields) {
  await click(desk, "Overview");
  await click(desk, /^Notice$/);
  for (const [label, value] of Object.entries(fields)) await desk.getByLabel(new RegExp(`^${label}`)).fill(value);
  agree(desk);
  await click(desk, "Send the notice");
}

test("a notice takes two people, and a stall reads it in three languages", async (t) => {
  const office = await new Office(t).install();
  const { desk, agency, rig } = office;
  const kiosk = await office.kiosk("Market", 10);
  const text = "<b>Rice</b> on Friday";
  await send(desk, { Currency: "bdt", "Time zone": "Dhaka", "First limit": "9,000.00", Message: text });
  await sees(desk, ".next-notice .note.bad", "no time zone");
  await send(desk, { Currency: "bdt", "Time zone": ZONE, "First limit": "9,000.00", "Last day for selling": day(5), "Last day for cashing out": day(9), Message: text });
  await sees(desk, ".present-notice", /BDT.*9,000\.00.*have it: .?1/s);
  await shots(desk, "console-notice");
  await click(kiosk.page, /^Notice$/);
  await sees(kiosk.page, ".present-notice", text);

  // The camera reads a voucher that has the notice.
  const stall = await office.phone("stall", kiosk, { name: "Amina", id_number: "1234", members: "1" });
  const payer = await office.phone("payer", kiosk, { name: "Bilal", id_number: "5678", members: "1" });
  await click(stall.page, "Not now");
  const { code } = await kiosk.node.call("enrolments", { key: rig.run("key public --key stall/key") });
  assert.ok((await kiosk.node.call("qr", { text: code.toUpperCase() })).size <= 73, "a larger code is often misread");
  await sees(stall.page, ".agency-notice", /last day for buying and selling.*<b>Rice<\/b> on Friday/s);
  await sees(stall.page, ".balance h1", "(BDT)");
  assert.equal((await stall.node.call("wallet")).limit, 900_000);
  await office.carryList(kiosk.page);
  await office.mint("1000", "Appeal");
  await office.checkRound("May", "20", "0");
  await click(desk, /^Pay .?40\.00/);
  await until(async () => (await payer.node.call("wallet")).money.final === 2000);

  // A statement's days are the agency's, wherever the browser is.
  await click(desk, "Reports");
  assert.equal(await desk.locator(".statement input[type=date]").first().inputValue(), day(0));
  assert.match(String((await saved(desk, "Save the statement")).buffer), new RegExp(`^${day(0)}T.*Amina`, "m"));
  for (const input of await desk.locator(".statement input[type=date]").all()) await input.fill(day(-1));
  assert.doesNotMatch(String((await saved(desk, "Save the statement")).buffer), /Amina/);

  await click(desk, "Staff");
  await desk.getByRole("button", { name: "Name these two" }).waitFor();
  for (const [at, name] of ["First", "Second"].entries()) {
    const [field, ...passwords] = await desk.locator("fieldset").nth(at).locator("input").all();
    await field.fill(name);
    for (const password of passwords) await password.fill(`${name}’s long password`);
  }
  await click(desk, "Name these two");
  await sees(desk, ".sign-in");
  await signIn(desk, "First");
  assert.throws(() => rig.run("notice --text mine --data net/agency"), /has staff/);
  await send(desk, { "Last day for selling": day(-1) });
  await sees(desk, ".next-notice .note.care", "waits for an approver");
  assert.equal((await agency.call("notice")).notice.selling_has_ended, false);
  const other = await signIn(await office.console(agency), "Second");
  await click(other, "Waiting for approval");
  await sees(other, ".proposal", new RegExp(`A notice to every phone.*9,000\\.00.*${day(-1)}`, "s"));
  // Selling ends while the till and the payer's confirmation are open.
  const [till, slip] = [await rig.open(stall.node.link), await rig.open(payer.node.link)];
  await till.evaluate(() => (location.hash = "#/till?amount=700&key=late"));
  await sees(till, ".asking");
  await slip.evaluate((to) => (location.hash = `#/amount?to=${to}`), stall.node.address);
  await slip.locator("input").first().fill("7");
  await slip.locator("input").first().press("Enter");
  await sees(slip, ".slip");
  assert.equal((await till.locator(".selling-ended .note").count()) + (await slip.locator(".selling-ended .note").count()), 0);
  await click(other, /^Approve$/);
  await sees(till, ".selling-ended", "may not cash");
  await sees(slip, ".selling-ended", "A stall may refuse");
  await Promise.all([till.close(), slip.close()]);
  await sees(stall.page, ".agency-notice .note.bad", "The programme has ended");
  await shot(stall.page, "home-notice");

  rig.run(`pay ${stall.node.address} 500 --data payer/data`);
  await stall.page.locator(".history a", { hasText: "5.00" }).click();
  await sees(stall.page, ".checks .care", "after the last day for selling");
  await sees(stall.page, ".risky");
  await click(stall.page, "Done");
  for (const [language, ended] of [["Français", /programme est terminé/], ["العربية", /انتهى البرنامج/]]) {
    await click(stall.page, language);
    await sees(stall.page, ".agency-notice .note.bad", ended);
  }
});
