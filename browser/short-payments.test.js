// A rejected payment that is still owed is not paid again without a question, and what makes good a part of a sale counts for it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { GRANTS, ask, market, paste } from "./market.js";
import { Rig, sees, tap, until } from "./rig.js";

const TODAY = Math.floor(Date.now() / 1000) - 3 * 3600;

/** A phone that is restored with an empty browser lists the repaid loss, and does not announce it. */
async function checkRestoredStall(rig, stall, gateway) {
  await until(async () => (await stall.call("wallet")).money.final === 2501);
  await stall.stop();
  await stall.start([gateway]);
  await stall.ready();
  const till = await rig.open(stall.link);
  await sees(till, ".history .rejected .why", "Nothing is owed");
  await till.waitForFunction(() => Object.keys(localStorage).some((key) => key.includes("recovered")));
  assert.equal(await till.locator("#flips .flip").count(), 0);
}

for (const trigger of [true, false]) {
  // In the control she orders it again in a browser that has never shown the first payment.
  test(`${trigger ? "trigger" : "control"}: the page asks before it pays a short payment again`, async (t) => {
    // Account 1 pays its 30.00 to 2 in the east, and to 5 in the west, where the ledger is.
    const rig = new Rig(t);
    rig.forge(["all,0,1,3000,1", "all,0,2,1,1", "all,0,3,1,1", "all,0,5,9000,1", "east,1,2,3000,1", "west,1,5,3000,1"].map((row) => `${TODAY},${row}`), [1, 2, 3, 5]);
    const west = await rig.phone(5, { side: "west", peers: [await rig.ledger()] });
    await until(async () => (await west.call("status")).provisional === 0);
    const stall = await rig.phone(3, { side: "east" });
    const payer = await rig.phone(2, { side: "east", peers: [stall] });
    await payer.ready();
    const order = async (page) => {
      await paste(page, `kestrel:${stall.address}?amount=2500`);
      await page.locator("button.sign").tap();
      await page.locator(".banner, [data-earlier]").first().waitFor();
    };
    let purse = await rig.open(payer.link);
    await order(purse);
    await tap(purse, "Done");
    const [{ id }] = (await payer.call("history?direction=out")).payments;

    await stall.stop();
    await stall.start([west]);
    await until(async () => (await payer.call(`payments/${id}`)).final);
    await west.pay(payer, 5000);
    await until(async () => (await payer.call("wallet")).money.final === 5000);
    await sees(purse, "#flips", "rejected");
    if (!trigger) purse = await rig.open(payer.link);
    await order(purse);
    t.diagnostic(`the page says: ${(await purse.locator("main").innerText()).replace(/\s+/g, " ")}`);

    // The customer gets money and repays, and the payer's wallet passes that on.
    await west.pay(await rig.phone(1, { side: "west", peers: [west] }), 3000);
    await until(async () => (await stall.call(`payments/${id}`)).owed === 0);
    await until(async () => (await stall.call("history")).payments.some((it) => it.repays && it.claimed));
    assert.equal((await stall.call("wallet")).money.balance, 2501);
    if (trigger) await checkRestoredStall(rig, stall, west);
  });
}

test("the till answers a sale of which a part was lost and repaid", async (t) => {
  const rig = new Rig(t);
  rig.forge(GRANTS, [1, 2, 3], [3]);
  const stall = await rig.phone(2);
  const drowned = await rig.phone(1, { peers: [stall] });
  await Promise.all([stall.ready(), drowned.ready()]);
  const till = await rig.open(stall.link);
  const code = await ask(till, "20");
  const part = await drowned.payCode(code, 500);
  await sees(till, ".note", "paid so far");
  await drowned.stop("SIGKILL");

  const gateway = await rig.phone(3, { peers: [await rig.ledger()] });
  const restored = await rig.phone(1, { peers: [gateway] });
  const rival = await restored.pay(gateway, 30);
  await until(async () => (await restored.call(`payments/${rival.id}`)).final);
  await fetch(`http://${stall.at}/v1/peers/${gateway.at}`, { method: "PUT", headers: { Authorization: `Bearer ${stall.token}` } });
  await until(async () => (await stall.call("history")).payments.some((it) => it.repays === part.id && it.stage === "final"));
  await until(async () => (await stall.call(`standings/${restored.address}`)).standing === "good");
  await restored.payCode(code, 1500);
  await sees(till, ".banner h2", "Hand it over");
  await sees(till, ".banner .total", "20.00");
  await sees(till, "main p", "Repayment");
});

test("its total includes what was recovered of a rejected part", async (t) => {
  const { stall, resident, till } = await market(t);
  const { id } = await resident.pay(stall, 1700);
  const entry = await until(() => stall.call(`history/${id}`));
  const settled = { ...entry, stage: "final", can_flip: false, advice: "accept", withheld: false };
  const short = { ...settled, stage: "rejected", shown: "unfunded", advice: "refuse", amount: 500, moved: 300, confirmed: null };
  const json = { payments: [short, settled], paid: 2000, advice: "accept", arrivals: [] };
  await till.route("**/v1/requests/*", (route) => route.fulfill({ json }));
  await till.route("**/v1/requests/*/served", (route) => route.fulfill({ json: { advice: "accept", earlier: null } }));
  await till.goto(`${till.url().split("#")[0]}#/sale?amount=2000&key=rice`);
  assert.equal(await till.locator(".banner .total").innerText(), "20.00");
  assert.equal(await till.getByText("You asked for").count(), 0);
});
