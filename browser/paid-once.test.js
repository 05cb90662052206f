// What both pages say of an order that is refunded, repaid, or paid in parts.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { GRANTS, LIGHT, NARROW, ask, lightPair, market, openRoad, paste } from "./market.js";
import { AT_ONCE, Rig, sees, tap, until } from "./rig.js";

const open = (page, { id }) => page.evaluate((id) => void (location.hash = `#/payment?id=${id}`), id);
const isRefundable = (stall, { id }) => until(async () => (await stall.call(`history/${id}`)).refundable);
const seeFinal = (node, { id }) => until(async () => (await node.call(`payments/${id}`)).final);

describe("orders that are paid once", { concurrency: AT_ONCE }, () => {
  test("a provisional sale says when it can be refunded, and its refund asks about money that was paid back", async (t) => {
    const { rig, stall, resident } = await lightPair(t);
    const { ledger, gateway } = await openRoad(rig, [stall, resident]);
    await until(async () => (await resident.call("wallet")).money?.balance === 5000);
    await ledger.stop();
    const till = await rig.open(stall.link, NARROW);
    const sale = await resident.pay(stall, 660);
    await until(() => stall.call(`history/${sale.id}`));
    await open(till, sale);
    await sees(till, ".refund", "once it is final");
    await stall.pay(resident, 660);
    await gateway.stop();
    await gateway.start([await ledger.start(), stall, resident]);
    await isRefundable(stall, sale);
    await tap(till, "Refund this sale");
    await sees(till, ".refund .note", /paid this customer .?6\.60.? since this sale/);
  });

  for (const [role, kind] of [["light", LIGHT], ["full", {}]]) {
    test(`a ${role} customer's phone says that her payment was refunded`, async (t) => {
      const { rig, stall, resident, till } = await market(t, kind);
      const oldCode = await ask(till, "8.80");
      const sale = await resident.payCode(oldCode);
      await sees(till, ".banner.accept", "8.80");
      await isRefundable(stall, sale);
      await seeFinal(resident, await stall.call(`history/${sale.id}/refund`, {}));
      const purse = await rig.open(resident.link, NARROW);
      await sees(purse, ".history li.out", "Refunded");
      for (const code of [oldCode, await ask(till, "8.80")]) {
        await paste(purse, code);
        await sees(purse, "main", /8\.80.?, was refunded/);
        assert.doesNotMatch(await purse.locator("main").innerText(), /Already paid|second payment/);
        await tap(purse, "Cancel");
      }
    });
  }

  test("a repaid sale is one sale, and a repayment that has lost is not shown beside it", async (t) => {
    const rig = new Rig(t);
    rig.forge(GRANTS, [0, 1, 2, 3], [0, 3]);
    const stall = await rig.phone(2);
    const drowned = await rig.phone(1, { peers: [stall] });
    await Promise.all([stall.ready(), drowned.ready()]);
    const sale = await drowned.pay(stall, 3000);
    await until(async () => (await stall.call(`history/${sale.id}`)).claimed);
    await drowned.stop("SIGKILL");

    // A walker brings the news of one rival to the stall, and not that of the block after it.
    const agency = await rig.phone(0, { peers: [await rig.ledger()] });
    const [inTown, walker] = await Promise.all([1, 3].map((account) => rig.phone(account, { peers: [agency] })));
    await inTown.ready();
    await seeFinal(walker, await inTown.pay(agency, 1));
    await walker.stop();
    await seeFinal(inTown, await inTown.pay(agency, 2));
    await inTown.stop();
    await walker.start([stall]);
    await (await rig.phone(1, { peers: [stall] })).waitsThenOverrules();
    const repayments = async () => (await stall.call("history?direction=in")).payments.filter(({ repays }) => repays === sale.id);
    await until(async () => (await repayments()).length === 1);
    await fetch(`http://${stall.at}/v1/peers/${agency.at}`, { method: "PUT", headers: { Authorization: `Bearer ${stall.token}` } });
    await until(async () => (await repayments()).map(({ stage }) => stage).sort().join() === "final,rejected");
    await until(async () => (await repayments()).every(({ owed, repaid_withheld }) => owed + repaid_withheld === 0));

    const till = await rig.open(stall.link, NARROW);
    await sees(till, ".history li.in.final", "30.00");
    assert.equal(await till.locator(".history li.rejected").count(), 1);
    await tap(till, "Takings");
    await sees(till, ".takings li", /30\.00.*Sales: .?1/);
  });

  for (const [role, kind] of [["light", LIGHT], ["full", {}]]) {
    test(`a ${role} till that has not caught up does not take the last customer's payment for this one's`, async (t) => {
      const { rig, gateway, stall, resident } = await market(t, kind);
      await Promise.all([gateway.stop(), stall.stop()]);
      await stall.start();
      const till = await rig.open(stall.link, NARROW);
      const { id } = await resident.payCode(await ask(till, "5.50"));
      await stall.call("codes", { frames: (await resident.call(`history/${id}/code`)).frames });
      await sees(till, "main", /5\.50.? came in/);
      await tap(till, "Back");
      await ask(till, "5.50");
      await sees(till, "main", /5\.50.? came in for an earlier sale/);
      await sees(till, "main", "Not paid yet");
      assert.doesNotMatch(await till.locator("main").innerText(), /Do not ask for it again/);
    });
  }

  test("a sale in two parts is one sale, and a refund says that it gives back one part", async (t) => {
    const { stall, resident, till } = await market(t, LIGHT);
    const code = await ask(till, "9");
    const parts = [await resident.payCode(code, 400), await resident.payCode(code, 500)];
    await sees(till, ".banner.accept", "9.00");
    await isRefundable(stall, parts[0]);
    await open(till, parts[0]);
    await tap(till, "Refund this part");
    await sees(till, ".refund .note", /one part of a sale of .?9\.00/);
    await tap(till, "Done");
    await tap(till, "Takings");
    await sees(till, ".takings li", /9\.00.*Sales: .?1/);
  });
});
