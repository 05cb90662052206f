// What the page says when the browser's storage is lost, when the node restarts under it, and while the wallet may not sign.

import assert from "node:assert/strict";
import { cpSync, readdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { AT_ONCE, PHONE, Rig, codeOn, sees, shot, tap, until } from "./rig.js";

const NOW = Math.floor(Date.now() / 1000);
const GRANTS = [1, 2, 3].map((account) => `${NOW - 3 * 3600},all,0,${account},5000,1`);
const KINDS = [["full node", []], ["light wallet", ["--light"]]];

const paymentsMade = async (phone) => (await phone.call("history?direction=out")).payments;
const headline = async (page) => (await page.locator(".banner h2").allInnerTexts()).join();

/** A resident and a stall, each beside a gateway. The resident has these flags. */
async function market(t, flags = []) {
  const rig = new Rig(t);
  rig.forge(GRANTS, [1, 2, 3], [3]);
  const gateway = await rig.phone(3, { peers: [await rig.ledger()] });
  const stall = await rig.phone(2, { peers: [gateway] });
  const resident = await rig.phone(1, { peers: [gateway], flags, side: flags.length ? null : "all" });
  await Promise.all([stall.ready(), resident.ready()]);
  await until(async () => (await resident.call("wallet")).money.balance === 5000);
  return { rig, gateway, stall, resident };
}

async function ask(page, amount) {
  await tap(page, "Get paid");
  await page.getByLabel("How much?").fill(amount);
  await tap(page, "Show my code");
}

async function toConfirm(page, payee, amount) {
  await sees(page, "main .screen");
  await page.evaluate(() => (location.hash = "#/pay"));
  await page.locator("input.code").fill(`kestrel:${payee.address}?amount=${amount}`);
  await page.locator("form button").tap();
  await page.locator("button.sign:enabled").waitFor();
}

/** Taps Pay, and waits for the payment's screen or for a complaint. */
async function pay(page) {
  await page.locator("button.sign").tap();
  await sees(page, "main [role=alert] .note, .banner");
}

async function payAndLoseTheAnswer(page, payee, amount) {
  await toConfirm(page, payee, amount);
  const loseAnswer = async (route) => {
    if ((await route.fetch()).ok()) await route.abort();
    else await loseAnswer(route);
  };
  await page.route("**/v1/payments", loseAnswer, { times: 1 });
  await pay(page);
  await sees(page, "[role=alert]", "No answer came");
}

async function emptyDisk(rig, phone) {
  await phone.stop("SIGKILL");
  const data = join(rig.dir, phone.data);
  for (const name of readdirSync(data)) rmSync(join(data, name), { recursive: true });
  return data;
}

describe("lost records", { concurrency: AT_ONCE }, () => {
  for (const [kind, flags] of KINDS) {
    for (const lost of ["the browser's storage", "the whole phone"]) {
      test(`a payment with no answer is not made twice when ${lost} is lost, on a ${kind}`, async (t) => {
        const { rig, gateway, stall, resident } = await market(t, flags);
        await payAndLoseTheAnswer(await rig.open(resident.link), stall, 400);
        await until(async () => (await stall.call("wallet")).money.balance === 5400);
        if (lost === "the whole phone") {
          await emptyDisk(rig, resident);
          await resident.start([gateway]);
          await resident.ready();
        }
        const [arabic, purse] = [await rig.open(resident.link, { ...PHONE, locale: "ar" }), await rig.open(resident.link)];
        for (const [page, language] of [[purse, "english"], [arabic, "arabic"]]) {
          await page.clock.setFixedTime(Date.now() + 11 * 60_000);
          await toConfirm(page, stall, 400);
          await pay(page);
          assert.equal(await headline(page), "", "it was paid twice");
          assert.equal((await resident.call("wallet")).money.balance, 4600);
          await shot(page, `unseen-payment-${language}`);
        }
        await sees(purse, "[role=alert]", "You may have paid this already");

        // She is asked once. A purchase that she has seen paid can be made again.
        await tap(purse, "This is another");
        await sees(purse, ".banner", "Paid");
        await toConfirm(purse, stall, 400);
        await pay(purse);
        assert.equal(await headline(purse), "Paid");
        await until(async () => (await stall.call("wallet")).money.balance === 6200);
      });
    }

    test(`a retry finds its payment after a restart has changed the token, on a ${kind}`, async (t) => {
      const { rig, gateway, stall, resident } = await market(t, flags);
      const purse = await rig.open(resident.link);
      await payAndLoseTheAnswer(purse, stall, 400);
      rig.handsOverTokens = false;
      const reopen = async () => {
        await sees(purse, "#notices", "This page is locked");
        await purse.goto(resident.link);
      };
      await resident.stop("SIGKILL");
      await resident.start();
      await reopen();
      await sees(purse, "#notices", "You cannot pay yet");
      await shot(purse, "retry-while-waiting");
      await resident.stop();
      await resident.start([gateway]);
      await reopen();
      await purse.locator("button.sign").tap();
      await sees(purse, ".banner", "Already paid");
      assert.equal((await paymentsMade(resident)).length, 1);
    });
  }

  test("an old disk in a cut-off village pays, and still warns of a payment that she may have forgotten", async (t) => {
    const { rig, gateway, stall, resident } = await market(t, ["--light"]);
    await stall.stop();
    const neighbour = await rig.phone(2, { peers: [gateway], flags: ["--light"], side: null });
    await neighbour.ready();
    await resident.stop();
    cpSync(join(rig.dir, resident.data), join(rig.dir, "backup"), { recursive: true });
    await resident.start([gateway, neighbour]);
    await resident.ready();
    await resident.pay(neighbour, 700);
    await until(async () => (await neighbour.call("history?stage=final&direction=in")).payments?.some(({ amount }) => amount === 700));
    await gateway.stop();
    await resident.pay(neighbour, 100);
    cpSync(join(rig.dir, "backup"), await emptyDisk(rig, resident), { recursive: true });
    await resident.start([neighbour]);
    await resident.ready();

    const purse = await rig.open(resident.link);
    await toConfirm(purse, neighbour, 100);
    await sees(purse, ".note", "cannot check all your earlier payments");
    await pay(purse);
    await sees(purse, "[role=alert]", "You may have paid this already");
    await tap(purse, "This is another");
    await sees(purse, ".banner", "Paid");
  });

  test('a double tap on "Pay" does not land on "This is another"', async (t) => {
    const { rig, stall, resident } = await market(t);
    await resident.pay(stall, 400);
    const purse = await rig.open(resident.link);
    await toConfirm(purse, stall, 400);
    await purse.evaluate(() => {
      const tapAgain = () => document.querySelector("[data-earlier]")?.click();
      new MutationObserver(tapAgain).observe(document.querySelector("main [role=alert]"), { childList: true });
    });
    await pay(purse);
    await sleep(1000);
    assert.equal((await paymentsMade(resident)).length, 1);
  });

  for (const order of ["before", "after"]) {
    test(`a payment that comes ${order} a slow node has opened the request is not called unpaid`, async (t) => {
      const { rig, stall, resident } = await market(t);
      const till = await rig.open(stall.link);
      const hasCome = () => until(async () => (await stall.call("wallet")).money.balance === 5500);
      if (order === "before") await till.route("**/v1/requests/*", (route) => hasCome().then(() => route.continue()), { times: 1 });
      await ask(till, "5");
      await (order === "after" ? resident.payCode(await codeOn(till)) : resident.pay(stall, 500));
      await hasCome();
      await sees(till, order === "after" ? ".banner.accept" : "main a .note", "5.00");
      assert.doesNotMatch(await till.locator("main").innerText(), /Not paid yet/);
    });
  }

  test("a payment that comes before a stopped node has opened the request is not called unpaid", async (t) => {
    const { rig, gateway, stall, resident } = await market(t);
    const till = await rig.open(stall.link);
    await tap(till, "Get paid");
    await stall.stop();
    await sees(till, "#notices .note.bad");
    await till.route("**/v1/requests/*", (route) => route.abort());
    await till.getByLabel("How much?").fill("5");
    await tap(till, "Show my code");
    await resident.pay(stall, 500);
    await stall.start([gateway]);
    await until(async () => (await stall.call("wallet")).money.balance === 5500);
    await till.unrouteAll();
    await sees(till, "main a .note", "5.00");
    assert.doesNotMatch(await till.locator("main").innerText(), /Not paid yet/);
  });

  for (const storage of ["kept", "lost"]) {
    test(`one payment answers one request, if her disk is old and the browser's storage is ${storage}`, async (t) => {
      // The payer's clock is ten minutes fast. Her receive reached nobody, and the payment comes again once she is ready.
      const rig = new Rig(t);
      rig.forge([...GRANTS, `${NOW + 600},east,1,2,500,0`], [1, 2, 3]);
      const stall = await rig.phone(2, { side: "east" });
      // She must meet somebody before her page shows the payment. That phone's disk is not seen again.
      const visitor = await rig.phone(3, { side: "east", peers: [stall] });
      await stall.ready();
      await visitor.stop();
      const first = await rig.open(stall.link);
      await first.locator(".history li.in a", { hasText: "5.00" }).tap();
      await first.locator(".banner").waitFor();
      await tap(first, "Done");
      cpSync(join(rig.dir, "net/all"), await emptyDisk(rig, stall), { recursive: true });
      await stall.start([await rig.phone(3)]);
      await stall.ready();
      const till = storage === "lost" ? await rig.open(stall.link) : await first.context().newPage();
      if (storage === "kept") await till.goto(stall.link);
      await ask(till, "5");
      await till.locator(".qr").waitFor();
      await rig.phone(1, { side: "east", peers: [stall] });
      await until(async () => (await stall.call("wallet")).money.balance === 5500);
      await sleep(2000);
      assert.notEqual(await headline(till), "Hand it over", "an old payment answered the request");
    });
  }
});
