// What a stall and her customers see when a sale does not go by the book, on the narrowest phone.

import assert from "node:assert/strict";
import { cpSync, rmSync } from "node:fs";
import { join } from "node:path";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { GRANTS, LIGHT, NARROW, TODAY, ask, headline, market, paste } from "./market.js";
import { AT_ONCE, Rig, codeOn, sees, shot, tap, until } from "./rig.js";

// A cheat who knows a later request's name pays for it, and deletes the note. Repeating his order then signs that afresh.
const nameOfOil = async (stall) => new URLSearchParams((await stall.call("request?key=oil")).text.split("?")[1]).get("request");
const payForOil = (payer, stall, request) => until(() => payer.call("payments", { to: stall.address, amount: 200, request }, { "Idempotency-Key": "rice" }));

async function dropNotes(payer) {
  await payer.stop();
  rmSync(join(payer.rig.dir, payer.data, `notes-${payer.address}.log`));
}

async function askForOil(till) {
  await till.evaluate(() => void (location.hash = "#/till?amount=200&key=oil"));
  await codeOn(till);
}

/** Takes a picture in Arabic and one in English, each once the selector has appeared. */
async function shots(page, name, selector) {
  for (const language of ["ar", "en"]) {
    await page.evaluate((code) => localStorage.setItem("language", code), language);
    await page.reload();
    await sees(page, selector);
    await shot(page, `${name}-${language}`);
  }
}

/** Resolves to whether a finger could hit the first such button at the moment when it appears. */
const isHitOnAppearing = (page, selector) =>
  page.evaluate((wanted) => new Promise((resolve) => {
    new MutationObserver(() => {
      const button = document.querySelector(wanted);
      if (!button) return;
      const { x, y, width, height } = button.getBoundingClientRect();
      resolve(button.contains(document.elementFromPoint(x + width / 2, y + height / 2)));
    }).observe(document.body, { childList: true, subtree: true });
  }), selector);

describe("the till", { concurrency: AT_ONCE }, () => {
  for (const [name, kind] of [["full nodes", {}], ["light wallets", LIGHT]]) {
    test(`a request is paid in two parts across a relay, and the payer's words stay text, on ${name}`, async (t) => {
      const { rig, resident, till } = await market(t, kind);
      const [code, purse] = [await ask(till, "3"), await rig.open(resident.link, NARROW)];
      const words = '<img src=x onerror="alert(1)"> { $amount } أرز';
      await paste(purse, code);
      await sees(purse, "button.sign");
      await shots(purse, "confirm-request", "button.sign:enabled");
      await tap(purse, "Only a part");
      await purse.getByLabel("How much?").fill("1");
      await tap(purse, "Next");
      await purse.getByLabel("Add a note").fill(words);
      await purse.locator("button.sign").tap();
      await sees(purse, ".words", words);
      await sees(till, ".note", /1\.00.* paid so far.*2\.00/);
      await shots(till, "paid-in-part", ".qr");
      await resident.payCode(code, 200);
      await sees(till, ".banner.accept", "3.00");
      assert.equal(await till.locator(".words bdi").textContent(), words);
      assert.equal(await till.locator("main img").count(), 0);
      await shots(till, "paid-in-two", ".banner.accept");
    });
  }

  test("a second payment of one code is pointed out beside the next code, and does not answer it", async (t) => {
    const { gateway, stall, resident, till } = await market(t);
    const code = await ask(till, "2");
    await resident.payCode(code);
    await sees(till, ".banner.accept", "2.00");
    const { id } = await gateway.payCode(code);
    await until(async () => (await stall.call("wallet")).money.balance === 5400);
    await ask(till, "2");
    await sees(till, "main a .note", "2.00");
    assert.doesNotMatch(await till.locator("main").innerText(), /Not paid yet/);
    await shots(till, "pointed-out", ".qr");
    await tap(till, "came in");
    await sees(till, ".banner.risky", id.slice(-4).toUpperCase());
    await tap(till, "Show my code");
    await sees(till, ".note", "Not paid yet");
  });

  test("a payment that names no request counts only once the stall says that it is her customer's", async (t) => {
    const { stall, resident, till } = await market(t);
    await ask(till, "2");
    await resident.pay(stall, 200);
    await tap(till, "not by this code");
    await sees(till, ".banner.risky");
    await shots(till, "unnamed", ".banner.risky");
    await tap(till, "It is this customer’s");
    await sees(till, ".banner.accept", "2.00");
  });

  test("Back from a new code shows the sale before it as an earlier one, with its time", async (t) => {
    const { resident, till } = await market(t);
    await resident.payCode(await ask(till, "2"));
    await sees(till, ".banner.accept");
    await ask(till, "2");
    await till.goBack();
    await sees(till, ".banner time", /\d:\d\d/);
    assert.equal(await headline(till), "Earlier sale");
    await shots(till, "earlier-sale", ".banner.earlier");
  });

  test("a sale's answer depends on no clock, and outlasts a reload and a restart", async (t) => {
    const { gateway, stall, resident, till } = await market(t);
    await till.clock.setFixedTime(Date.now() - 3600_000);
    await resident.payCode(await ask(till, "2"));
    await sees(till, ".meaning", /^Final/);
    assert.equal(await headline(till), "Hand it over");
    await till.clock.setFixedTime(Date.now() + 20 * 60_000);
    await till.reload();
    await sees(till, ".banner.accept");
    await stall.stop("SIGKILL");
    await sees(till, ".banner", "Cannot tell now");
    await stall.start([gateway]);
    await sees(till, ".banner.accept", "2.00");
  });

  test("a new note for a payment that the stall has had before does not answer her new code", async (t) => {
    const { gateway, stall, resident, till } = await market(t);
    const request = await nameOfOil(stall);
    await stall.stop();
    const { id } = await payForOil(resident, stall, request);
    await Promise.all([dropNotes(resident), gateway.stop()]);
    await gateway.start([resident]);
    await resident.start([gateway]);
    await stall.start([gateway]);
    await until(async () => (await stall.call(`history/${id}`)).claimed);
    assert.equal((await stall.call(`history/${id}`)).note, null);
    await askForOil(till);
    assert.equal((await payForOil(resident, stall, request)).id, id);
    await until(async () => (await stall.call(`history/${id}`)).note?.request === request);
    await sleep(1000);
    await tap(till, "may be an old payment");
    await sees(till, ".banner.risky");
    assert.equal(await till.getByRole("button", { name: "It is this customer’s" }).count(), 0);
  });

  test("a new note for a payment that only the browser remembers gets no green answer", async (t) => {
    const rig = new Rig(t);
    rig.forge(GRANTS, [1, 2, 3]);
    const stall = await rig.phone(2);
    const cheat = await rig.phone(1, { peers: [stall] });
    await Promise.all([stall.ready(), cheat.ready()]);
    const request = await nameOfOil(stall);
    await stall.stop();
    const restore = async (phone, backup) => {
      await phone.stop();
      rmSync(join(rig.dir, phone.data), { recursive: true });
      cpSync(join(rig.dir, backup), join(rig.dir, phone.data), { recursive: true });
    };
    // The cheat keeps a disk that has the payment, and lacks the stall's receive.
    await payForOil(cheat, stall, request);
    await dropNotes(cheat);
    cpSync(join(rig.dir, cheat.data), join(rig.dir, "kept"), { recursive: true });
    await stall.start([await cheat.start()]);
    const till = await rig.open(stall.link, NARROW);
    await till.locator(".history li.in a", { hasText: "2.00" }).tap();
    await sees(till, ".banner.accept");
    await Promise.all([restore(cheat, "kept"), restore(stall, "net/all")]);
    await stall.start([await rig.phone(3)]);
    await stall.ready();
    await till.goto("about:blank");
    await till.goto(stall.link);
    await askForOil(till);
    await cheat.start([stall]);
    await payForOil(cheat, stall, request);
    await sees(till, ".banner", "2.00");
    assert.equal(await headline(till), "Earlier sale");
  });

  test("after a lost disk, a grant and earlier income are plain, final payments", async (t) => {
    const { rig, gateway, stall, resident } = await market(t, LIGHT);
    await resident.pay(stall, 700);
    await until(async () => (await gateway.call(`accounts/${stall.address}`)).final_balance === 5700);
    await stall.stop("SIGKILL");
    rmSync(join(rig.dir, stall.data), { recursive: true });
    await stall.start([gateway]);
    const page = await rig.open(stall.link, NARROW);
    for (const [amount, words] of [["50.00", "Grant"], ["7.00", "Received earlier"]]) {
      const row = page.locator(".history li.final a", { hasText: amount });
      assert.doesNotMatch(await row.innerText(), /old payment/);
      await row.tap();
      await sees(page, ".meaning", "Final");
      assert.equal(await headline(page), words);
      await shots(page, `income-${amount}`, ".meaning");
      await tap(page, "Done");
    }
  });

  test("one's own code, and a request above the balance, are refused before Pay", async (t) => {
    const { rig, stall, resident, till } = await market(t);
    const code = await ask(till, "50.01");
    const [own, purse] = await Promise.all([stall, resident].map((phone) => rig.open(phone.link, NARROW)));
    await paste(own, code);
    await sees(own, "[role=alert]", "This is your own code.");
    await paste(purse, code);
    await sees(purse, ".note.bad", /You have only .*50\.00/);
    await sleep(1000);
    assert.ok(await purse.locator("button.sign").isDisabled());
    await shots(purse, "too-much", ".note.bad");
    await stall.pay(resident, 1);
    await sees(purse, "button.sign:enabled");
  });

  test("Pay says that it is sending, and a double tap on it does not land on Done", async (t) => {
    const { rig, resident, till } = await market(t);
    const purse = await rig.open(resident.link, NARROW);
    await paste(purse, await ask(till, "2"));
    await purse.route("**/v1/payments", (route) => sees(purse, "button.sign:disabled", "Sending").then(() => route.continue()));
    await sees(purse, "button.sign:enabled");
    const [isHit] = await Promise.all([isHitOnAppearing(purse, "a.button.main"), purse.locator("button.sign").tap()]);
    assert.equal(isHit, false);
    await tap(purse, "Done");
    await sees(purse, ".total", "48.00");
  });

  test("a double tap on OK does not dismiss the next rejection", async (t) => {
    const rig = new Rig(t);
    rig.forge([GRANTS[0], `${TODAY},east,1,3,5000,1`, `${TODAY},east,1,2,100,0`, `${TODAY},east,1,2,200,0`], [2, 3]);
    const stall = await rig.phone(2, { side: "east" });
    await rig.phone(3, { side: "east", peers: [stall] });
    const page = await rig.open(stall.link, NARROW);
    await sees(page, ".flip", "more");
    const next = `.flip:not([data-id="${await page.locator(".flip").getAttribute("data-id")}"]) button`;
    const [isHit] = await Promise.all([isHitOnAppearing(page, next), page.locator(".flip button").tap()]);
    assert.equal(isHit, false);
    await tap(page, /^OK$/);
    await page.locator(".flip").waitFor({ state: "detached" });
  });

  test("at 320 px a light wallet's history is on the first screen, and a price stays on one line", async (t) => {
    const { rig, stall } = await market(t, LIGHT);
    for (const locale of ["en-GB", "ar"]) {
      const page = await rig.open(stall.link, { ...NARROW, locale });
      const row = await page.locator(".history li.in").boundingBox();
      await shot(page, `narrow-home-${locale}`);
      assert.ok(row.y + row.height <= NARROW.viewport.height, `the first payment ends at ${row.y + row.height} px`);
      for (const typed of ["12،50", "1,250.00"]) {
        await page.evaluate(() => (location.hash = "#/request"));
        await page.locator("input.amount").fill(typed);
        await page.locator("form button").tap();
        await sees(page, ".qr");
        const lines = await page.locator(".asking .total").evaluate((price) => price.offsetHeight / parseFloat(getComputedStyle(price).lineHeight));
        await shot(page, `narrow-price-${typed.length}-${locale}`);
        assert.equal(Math.round(lines), 1);
      }
    }
  });
});
