// A rejected payment that is still owed is not paid again without a question.

import assert from "node:assert/strict";
import { test } from "node:test";
import { paste } from "./market.js";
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
