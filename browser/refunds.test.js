// A stall's takings by day, and giving a customer her money back.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { describe, test } from "node:test";
import { LIGHT, NARROW, ask, market } from "./market.js";
import { AT_ONCE, Rig, sees, shot, tap, until } from "./rig.js";

const DAY = 24 * 3600;

/** The stall has made one sale of 4.00, which is final. */
async function sold(t, kind) {
  const town = await market(t, kind);
  const sale = await town.resident.payCode(await ask(town.till, "4"));
  await sees(town.till, ".banner.accept", "4.00");
  await until(async () => (await town.stall.call(`history/${sale.id}`)).refundable);
  return { ...town, sale };
}

const open = (page, { id }) => page.evaluate((id) => void (location.hash = `#/payment?id=${id}`), id);
const refundsBy = async (node) => (await node.call("history?direction=out")).payments.map(({ amount, refunds }) => [amount, refunds]);

describe("takings and refunds", { concurrency: AT_ONCE }, () => {
  test("two browsers refund one sale once, and both pages name it a refund in each language", async (t) => {
    const { rig, stall, resident, till, sale } = await sold(t, LIGHT);
    const second = await rig.open(stall.link, { ...NARROW, locale: "fr" });
    await sees(second, ".history li.in");
    await Promise.all([till, second].map((page) => open(page, sale)));
    await tap(till, "Refund this sale");
    await sees(till, ".refund .note", /pays .?4\.00.? back.*cannot undo/);
    await shot(till, "refund-question");
    assert.deepEqual(await refundsBy(stall), []);
    // This browser does not hear of the first one's refund.
    await second.route("**/v1/history/*", (route) => route.abort());
    await tap(second, "Rendre l’argent");
    await tap(till, "Yes, refund");
    await sees(till, ".banner.paid", /Refund.*4\.00/);
    await tap(second, "Oui, rendre");
    await second.waitForURL((url) => url.hash === new URL(till.url()).hash);
    assert.deepEqual(await refundsBy(stall), [[400, sale.id]]);
    await tap(till, "See what it was for");
    await sees(till, ".banner.earlier", "Refunded");

    for (const [locale, words] of [["en-GB", "Hand nothing over"], ["fr", "Ne remettez rien"], ["ar", "لا تسلّم شيئًا"]]) {
      const purse = await rig.open(resident.link, { ...NARROW, locale });
      await purse.locator(".history li.in a", { hasText: /\D4[.,]00|٤/ }).tap();
      await sees(purse, "main", words);
      assert.equal(await purse.locator(".banner.accept, .refund button").count(), 0);
      await shot(purse, `refund-${locale}`);
    }
    for (const [locale, name, words] of [["en-GB", "Takings", /Sales: .?1.*Refunds: .?1/], ["fr", "Recettes", "Vous avez rendu"], ["ar", "المبيعات", "المرتجعات"]]) {
      const page = await rig.open(stall.link, { ...NARROW, locale });
      await tap(page, name);
      await sees(page, ".takings li", words);
      await shot(page, `takings-${locale}`);
    }
  });

  test("the command refunds a sale, and refuses to do so again after the disk is lost", async (t) => {
    const { rig, gateway, stall, resident, sale } = await sold(t, LIGHT);
    const refund = JSON.parse(rig.run(`refund ${sale.id} --data ${stall.data} --json`));
    await until(async () => (await resident.call("wallet")).money.final === 5000);
    assert.match(rig.run(`history --data ${stall.data}`), new RegExp(`refunds ${sale.id}[^]*refunded in ${refund.id}`));
    const days = rig.run(`takings --days 2 --data ${stall.data}`).split("\n").slice(1).map((line) => line.split(/ +/).slice(1).map(Number));
    assert.deepEqual(days[0].map((figure, column) => figure + days[1][column]), [1, 4, 0, 1, 4]);

    await stall.stop("SIGKILL");
    rmSync(join(rig.dir, stall.data), { recursive: true });
    await stall.start([gateway]);
    await stall.ready();
    await until(() => stall.call(`history/${sale.id}`));
    assert.throws(() => rig.run(`refund ${sale.id} --data ${stall.data}`), /refunded already/);
    assert.deepEqual(await refundsBy(stall), [[400, sale.id]]);
  });

  test("days end at the phone's own midnight, and a provisional sale is not offered a refund", async (t) => {
    const rig = new Rig(t);
    const noon = (Math.floor(Date.now() / 1000 / DAY) - 3) * DAY + DAY / 2;
    // In Nairobi the third sale is just after midnight.
    const sales = [[0, 100], [8.9, 250], [9.1, 700]].map(([hours, cents]) => `${noon + hours * 3600},all,1,2,${cents},1`);
    rig.forge([`${noon - 60},all,0,1,5000,1`, `${noon - 60},all,0,2,900,1`, ...sales], [1, 2]);
    const stall = await rig.phone(2);
    await rig.phone(1, { peers: [stall] });
    await stall.ready();
    for (const [timezoneId, days] of [["Africa/Nairobi", ["7.00", "3.50"]], ["UTC", ["10.50"]]]) {
      const till = await rig.open(stall.link, { ...NARROW, timezoneId });
      await sees(till, ".history li.in", "7.00");
      assert.equal(await till.locator(".history .day").count(), days.length);
      await tap(till, "Takings");
      await sees(till, ".takings .note", "can still change");
      assert.deepEqual((await till.locator(".takings b").allInnerTexts()).filter((sum) => sum !== "0.00"), days);
      await tap(till, "The week before");
      await till.locator(".takings .note").first().waitFor({ state: "detached" });
      await sees(till, ".takings b", "0.00");
      await tap(till, "Back");
      await till.locator(".history li.in a", { hasText: "7.00" }).tap();
      await sees(till, ".meaning", "Provisional");
      assert.equal(await till.locator(".refund button").count(), 0);
    }
  });
});
