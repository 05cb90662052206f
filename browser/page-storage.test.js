// The printed link has a new origin for each start. What the page has stored follows it there.

import assert from "node:assert/strict";
import { cpSync, mkdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import { describe, test } from "node:test";
import { ask, market, paste } from "./market.js";
import { AT_ONCE, sees, tap, until } from "./rig.js";

const paid = async (phone) => (await until(() => phone.call("history?direction=out"))).payments.map(({ amount }) => amount);
const sign = (purse) => purse.locator("button.sign").tap();
const codeOf = (stall) => `kestrel:${stall.address}?amount=360`;

async function shop(t) {
  const shop = await market(t);
  Object.assign(shop.rig, { handsOverTokens: false, opensPrintedLinks: true });
  return shop;
}

/** The page lists the order of 3.60 as paid, and the same order again pays nothing. */
async function assertRetryIsFound(purse, { stall, resident }, name = "") {
  await sees(purse, ".unanswered", new RegExp(`3\\.60.*${name}`));
  await paste(purse, codeOf(stall));
  await sees(purse, "[role=status]", "You have made this payment already");
  await sign(purse);
  await sees(purse, ".banner");
  assert.deepEqual(await paid(resident), [360]);
}

describe("the page's storage", { concurrency: AT_ONCE }, () => {
  for (const folder of ["kept", "restored"]) {
    test(`an unanswered order outlasts a kill, with the data folder ${folder}`, async (t) => {
      const { rig, gateway, stall, resident } = await shop(t);
      const data = join(rig.dir, resident.data);
      await resident.stop();
      cpSync(data, `${data}.old`, { recursive: true });
      await (await resident.start([gateway])).ready();
      let purse = await rig.open(resident.link);
      await paste(purse, codeOf(stall));
      await purse.route("**/v1/payments", (route) => route.fetch({ url: `http://${resident.at}/v1/payments`, headers: { ...route.request().headers(), origin: `http://${resident.at}` } }).then(() => route.abort()));
      await sign(purse);
      await sees(purse, "[role=alert]", "No answer came");
      await purse.unrouteAll();
      await until(async () => (await stall.call("wallet")).money.final === 5360);
      const before = new URL(purse.url()).hostname;
      await resident.stop("SIGKILL");
      if (folder === "restored") {
        rmSync(data, { recursive: true });
        cpSync(`${data}.old`, data, { recursive: true });
      }
      await (await resident.start([gateway])).ready();
      await purse.close();
      purse = await rig.open(resident.link);
      assert.notEqual(new URL(purse.url()).hostname, before);
      if (folder === "kept") return assertRetryIsFound(purse, { stall, resident });
      await sees(purse, ".unanswered", "3.60");
      await paste(purse, codeOf(stall));
      await sign(purse);
      await sees(purse, ".banner, button[data-earlier]");
      assert.deepEqual(await paid(resident), [360]);
    });
  }

  test("a till returns to its sale when it gets the next start's link", async (t) => {
    const { rig, gateway, stall, resident } = await shop(t);
    const till = await rig.open(stall.link);
    const code = await ask(till, "2");
    await stall.stop("SIGKILL");
    await resident.payCode(code);
    await stall.start([gateway]);
    await till.goto(stall.link);
    await sees(till, ".banner.accept", "2.00");
  });

  test("an order that the node cannot store is not signed", async (t) => {
    const { rig, stall, resident } = await shop(t);
    const purse = await rig.open(resident.link);
    await sees(purse, ".total", "50.00");
    const file = join(rig.dir, "net/keys/1.key.page");
    rmSync(file, { force: true });
    mkdirSync(file);
    await paste(purse, codeOf(stall));
    await sign(purse);
    await sees(purse, "[role=alert]", "Nothing was paid");
    assert.deepEqual(await paid(resident), []);
    rmSync(file, { recursive: true });
    await sign(purse);
    await sees(purse, ".banner");
    assert.deepEqual(await paid(resident), [360]);
  });

  test("a payee's name and the language outlast a restart, and another browser gets the name", async (t) => {
    const { rig, gateway, stall, resident } = await shop(t);
    const { id } = await resident.pay(stall, 100);
    const purse = await rig.open(resident.link);
    await sees(purse, ".total", "49.00");
    await purse.evaluate((hash) => (location.hash = hash), `#/payment?id=${id}`);
    await purse.locator("input[maxlength='24']").fill("Rice");
    await until(async () => Object.values((await resident.call("page-storage")).entries).includes('"Rice"'));
    await purse.evaluate(() => (location.hash = ""));
    await tap(purse, "Français");
    await sees(purse, "html[lang=fr] main", "Rice");
    await resident.stop("SIGKILL");
    await resident.start([gateway]);
    await purse.goto(resident.link);
    await sees(purse, "html[lang=fr] main", "Rice");
    await sees(await rig.open(resident.link), "html[lang=en] main", "Rice");
  });

  test("the orders and names that a browser has stored at the API's address are moved, once", async (t) => {
    const { rig, gateway, stall, resident } = await shop(t);
    await until(() => resident.call("payments", { to: stall.address, amount: 360 }, { "Idempotency-Key": "old" }));
    const order = { key: "old", to: stall.address, amount: 360, time: Date.now(), tries: 1, isSeen: false };
    const stored = { "order old": order, names: { [stall.address]: "Rice" } };
    const purse = await rig.open(`http://${resident.at}/`);
    for (const [name, value] of Object.entries(stored)) {
      await purse.evaluate((item) => localStorage.setItem(...item), [`${name} ${resident.address}`, JSON.stringify(value)]);
    }
    await purse.goto(resident.link);
    await sees(purse, ".unanswered", "Rice");
    await resident.stop("SIGKILL");
    await (await resident.start([gateway])).ready();
    purse.on("request", (request) => request.url().includes("/move") && rig.errors.push("it was moved again"));
    await purse.goto(resident.link);
    await assertRetryIsFound(purse, { stall, resident }, "Rice");
  });

  test("the visit to the API's address returns to the screen that it left, as after joining", async (t) => {
    const { rig, resident } = await shop(t);
    const purse = await rig.open(new URL("/origins.json", resident.link).href);
    await purse.evaluate((token) => sessionStorage.setItem("token", token), resident.token);
    await purse.goto(new URL("/#/pin?first=1", resident.link).href);
    await sees(purse, ".note.good", "You have joined");
  });

  test("another site's link stores no order", async (t) => {
    const { rig, stall, resident } = await shop(t);
    const purse = await rig.open(resident.link);
    await sees(purse, ".total", "50.00");
    const order = { key: "theft", to: stall.address, amount: 1, time: Date.now(), tries: 1 };
    const moved = { ticket: "guess", entries: { [`order theft ${resident.address}`]: JSON.stringify(order) } };
    await purse.goto(`${new URL(purse.url()).origin}/?again#moved=${encodeURIComponent(JSON.stringify(moved))}`);
    await sees(purse, ".total", "50.00");
    assert.doesNotMatch(await purse.evaluate(() => Object.keys(localStorage).join()), /theft/);
  });
});
