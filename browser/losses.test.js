// What a stall can say of a sale that has lost: that it is still owed, or that nothing is.

import assert from "node:assert/strict";
import { test } from "node:test";
import { GRANTS, ask } from "./market.js";
import { DESK, click } from "./office.js";
import { Rig, sees, shot, tap, until } from "./rig.js";

/** The stall sells for 20.00 while it is cut off. The payer's phone drowns, and its successor pays the same again in town. */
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

test("a stall hands two conflicting notes to the agency, whose ruling has the sale repaid", async (t) => {
  const { rig, stall, till, agency, payer, lost, reachTown, standing, openLoss } = await sellOnBothBranches(t);
  const second = await payer.payCode(await ask(till, "20"), 2000);
  await until(async () => (await payer.call(`payments/${second.id}`)).final);
  await payer.stop();
  await reachTown();
  await until(async () => (await standing()) === "arrears");
  await stall.stop();

  // The stall has the first order's tag, so the payer is asked, and lies.
  await payer.start([agency]);
  await until(async () => (await payer.call("debts")).length === 1);
  await payer.call(`debts/${lost.id}/decline`, {});
  await until(async () => (await standing()) === "good");
  await payer.stop();
  await stall.start([agency]);
  await until(async () => (await stall.call(`history/${lost.id}`)).loss);

  await openLoss();
  await tap(till, "Tell the agency that this is unpaid");
  await sees(till, ".loss svg.qr");
  await shot(till, "contest-code");
  const desk = await rig.open(rig.run(`page --console --data ${agency.data}`), DESK);
  await click(desk, "Compensation");
  await desk.getByLabel("The stall’s code").fill(await till.locator(".loss textarea").inputValue());
  await click(desk, "Read the code");
  await sees(desk, ".contests .note", "Sales at this price: 2. Payments made or owed: 1.");
  await shot(desk, "contest-read");
  await click(desk, "Rule that it is still owed");
  await sees(desk, ".contests .note", "It is owed again");
  assert.equal(await standing(), "arrears");

  await payer.start([agency]);
  await until(async () => (await stall.call("wallet")).money.final === 9000);
  await until(async () => (await standing()) === "good");
});
