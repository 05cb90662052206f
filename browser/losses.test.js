// What a stall can say of a sale that has lost: that it is still owed, or that nothing is.

import assert from "node:assert/strict";
import { test } from "node:test";
import { GRANTS, ask } from "./market.js";
import { DESK, click } from "./office.js";
import { Rig, sees, shot, tap, until } from "./rig.js";

const PASSWORD = "a long password";

/** The stall sells for 20.00 while it is cut off. The payer's phone drowns, and its successor starts in town. */
async function sellOnBothBranches(t) {
  const rig = new Rig(t);
  rig.forge(GRANTS, [0, 1, 2, 3], [0, 3]);
  const stall = await rig.phone(2);
  const drowned = await rig.phone(1, { peers: [stall] });
  await Promise.all([stall.ready(), drowned.ready()]);
  const till = await rig.open(stall.link);
  const lost = await drowned.payCode(await ask(till, "20"), 2000);
  await sees(till, ".banner h2", "Hand it over");
  await drowned.stop("SIGKILL");
  const agency = await rig.phone(0, { peers: [await rig.ledger()] });
  const payer = await rig.phone(1, { peers: [agency] });
  await payer.ready();
  const reachTown = () => fetch(`http://${stall.at}/v1/peers/${agency.at}`, { method: "PUT", headers: { Authorization: `Bearer ${stall.token}` } });
  const standing = async () => (await agency.call(`standings/${payer.address}`)).standing;
  const openLoss = () => till.evaluate((id) => void (location.hash = `#/payment?id=${id}`), lost.id);
  return { rig, stall, till, agency, payer, lost, reachTown, standing, openLoss };
}

test("a stall waives a loss with two taps, and its payer is cleared", async (t) => {
  const { stall, till, agency, payer, lost, reachTown, standing, openLoss } = await sellOnBothBranches(t);
  const rival = await payer.pay(agency, 30);
  await until(async () => (await payer.call(`payments/${rival.id}`)).final);
  await payer.stop();
  await reachTown();
  await until(async () => (await standing()) === "arrears");
  await openLoss();
  await tap(till, "They owe me nothing");
  await sees(till, ".loss .note", "You cannot take it back");
  assert.equal((await stall.call(`history/${lost.id}`)).loss, "owed");
  await tap(till, "Yes, nothing is owed");
  await sees(till, ".note.good", "Nothing is owed");
  await until(async () => (await standing()) === "good");
  assert.equal((await stall.call("wallet")).money.lost, 0);
});

async function contestASale(t, hasStaff) {
  const { rig, stall, till, agency, payer, lost, reachTown, standing, openLoss } = await sellOnBothBranches(t);
  await payer.pay(agency, 3000);
  const second = await payer.payCode(await ask(till, "20"), 2000);
  await until(async () => (await payer.call(`payments/${second.id}`)).final);
  await reachTown();
  await sees(till, ".banner h2", "Hand it over");
  await until(async () => (await standing()) === "arrears");
  await Promise.all([stall.stop(), payer.stop()]);

  // Only the stall has the first order's tag. So a third phone is asked, and its owner lies.
  const liar = await rig.phone(1, { peers: [agency] });
  await liar.ready();
  await until(async () => (await liar.call("debts"))[0]?.optional === 2000);
  await liar.call(`debts/${lost.id}/decline`, {});
  await until(async () => (await standing()) === "good");
  await liar.stop();
  await stall.start([agency]);
  await until(async () => (await stall.call(`history/${lost.id}`)).loss === "unpaid");

  await openLoss();
  await tap(till, "Tell the agency that this is unpaid");
  await sees(till, ".loss svg.qr");
  await shot(till, "contest-code");
  const friend = await rig.phone(3, { peers: [agency] });
  await friend.ready();
  await friend.pay(liar, 2000);
  if (hasStaff) {
    const hashed = await agency.call("staff/password", { password: PASSWORD });
    await agency.call("staff", { people: ["First", "Second"].map((name) => ({ name, role: "approver", ...hashed })) });
  }
  const openConsole = async (name) => {
    const page = await rig.open(agency.consoleLink, DESK);
    if (!hasStaff) return page;
    await page.getByLabel("Name").fill(name);
    await page.getByLabel("Password").fill(PASSWORD);
    await click(page, "Sign in");
    return page;
  };
  const desk = await openConsole("First");
  await click(desk, "Compensation");
  const [text, box] = [await till.locator(".loss textarea").inputValue(), desk.getByLabel("The stall’s code")];
  if (hasStaff) {
    await box.fill(text);
  } else {
    const photo = { name: "code.png", mimeType: "image/png", buffer: await till.locator(".loss svg.qr").screenshot() };
    await click(desk, "Scan its code");
    await desk.locator(".contests .camera input").setInputFiles(photo);
    await until(async () => (await box.inputValue()) === text);
  }
  await click(desk, "Read the code");
  await sees(desk, ".contests .note", "own notes prove it");
  await shot(desk, "contest-read");
  await click(desk, "Rule that it is still owed");
  if (hasStaff) {
    await sees(desk, ".contests .note", "waits for an approver");
    assert.equal(await standing(), "good");
    const other = await openConsole("Second");
    await click(other, /^Staff$/);
    await click(other, "Check it first");
    await sees(other, ".proposal .note", "own notes prove it");
    await click(other, /^Approve$/);
  } else {
    await sees(desk, ".contests .note", "It is owed again");
  }
  await until(async () => (await standing()) === "arrears");

  await liar.start([agency]);
  await until(async () => (await stall.call("wallet")).money.final === 9000);
  await until(async () => (await standing()) === "good");
}

test("a stall hands two conflicting notes to the agency, whose ruling has the sale repaid", (t) => contestASale(t, false));

test("with staff, the ruling waits for a second person, who is shown the notes", (t) => contestASale(t, true));
