// "Hand it over" is said once for a payment, in any browser and after any restart.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { LIGHT, NARROW, ask, headline, market } from "./market.js";
import { AT_ONCE, sees, shot, tap, until } from "./rig.js";

const ANSWERS = /Hand it over|Earlier sale|No longer risky/;

const isFinal = (stall, id) => until(async () => {
  const entry = await stall.call(`history/${id}`);
  return entry.stage === "final" && entry.advice === "accept" && entry;
});

/** Opens a payment from the home screen, and returns its answer. */
async function answerFor(page, id) {
  await page.evaluate(() => (location.hash = "#/"));
  await page.locator(`.history a[href*="${id}"]`).tap();
  await sees(page, ".banner h2", ANSWERS);
  return headline(page);
}

async function put(phone, path, body) {
  const headers = { Authorization: `Bearer ${phone.token}`, "Content-Type": "application/json" };
  const response = await fetch(`http://${phone.at}/v1/${path}`, { method: "PUT", headers, body: JSON.stringify(body) });
  return { status: response.status, ...(await response.json()) };
}

/** Has the page see no notes, as before they have come. Returns a function that ends that. */
async function hideNotes(page) {
  await page.route("**/v1/history/*", async (route) => {
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), note: null, unfinished_sale: null } });
  });
  return () => page.unrouteAll({ behavior: "wait" });
}

describe("serving once", { concurrency: AT_ONCE }, () => {
  for (const [name, kind] of [["full node", {}], ["light wallet", LIGHT]]) {
    test(`a payment that no till has counted is handed over once, on a ${name}`, async (t) => {
      const { rig, gateway, stall, resident, till } = await market(t, kind);
      const { id } = await resident.pay(stall, 300);
      await isFinal(stall, id);
      assert.equal(await answerFor(till, id), "Hand it over");
      await till.reload();
      await sees(till, ".banner h2", ANSWERS);
      assert.equal(await headline(till), "Hand it over", "a reload keeps the screen");
      await tap(till, "Done");
      assert.equal(await answerFor(till, id), "Earlier sale");
      await stall.stop("SIGKILL");
      await (await stall.start([gateway])).ready();
      const other = await rig.open(stall.link, NARROW);
      assert.equal(await answerFor(other, id), "Earlier sale");
      await sees(other, ".note", /has been shown for this already.*\d:\d\d/);
      await shot(other, "served-before");
    });
  }

  test("a sale that one browser has left is handed over in another, and then in neither", async (t) => {
    const { rig, stall, resident, till } = await market(t, LIGHT);
    const [code, address] = [await ask(till, "12"), till.url()];
    await tap(till, "Back");
    const { id } = await resident.payCode(code, 500);
    await isFinal(stall, (await resident.payCode(code, 700)).id);
    const other = await rig.open(stall.link, NARROW);
    await other.locator(`.history a[href*="${id}"]`, { hasText: "Unfinished sale" }).tap();
    await tap(other, "Go to the sale");
    await sees(other, ".banner.accept", "12.00");
    await till.goto(address);
    await sees(till, ".banner h2", ANSWERS);
    assert.deepEqual([await headline(other), await headline(till)], ["Hand it over", "Earlier sale"]);
  });

  test("a sale is not handed over again if the history has accepted one of its parts", async (t) => {
    const { stall, resident, till } = await market(t, LIGHT);
    const [code, address] = [await ask(till, "12"), till.url()];
    await tap(till, "Back");
    const { id } = await resident.payCode(code, 1100);
    await isFinal(stall, id);
    const showNotes = await hideNotes(till);
    assert.equal(await answerFor(till, id), "Hand it over");
    await tap(till, "Done");
    await showNotes();
    await isFinal(stall, (await resident.payCode(code, 100)).id);
    await till.goto(address);
    await sees(till, ".banner h2", ANSWERS);
    assert.equal(await headline(till), "Earlier sale");
  });

  test("nor if the history has called its payment Risky", async (t) => {
    const { rig, stall, resident, till } = await market(t, LIGHT);
    await put(stall, "wallet/limit", { limit: 100 });
    const [code, address] = [await ask(till, "12"), till.url()];
    await tap(till, "Back");
    for (const notary of rig.notaries) notary.kill("SIGSTOP");
    const showNotes = await hideNotes(till);
    const { id } = await resident.payCode(code);
    await till.locator(`.history a[href*="${id}"]`).tap();
    await sees(till, ".banner.risky");
    await tap(till, "Done");
    await showNotes();
    for (const notary of rig.notaries) notary.kill("SIGCONT");
    await isFinal(stall, id);
    await till.goto(address);
    await sees(till, ".banner h2", ANSWERS);
    assert.equal(await headline(till), "No longer risky");
  });

  test("a second customer who pays one code is shown on the sale, and is served once", async (t) => {
    const { gateway, stall, resident, till } = await market(t);
    const code = await ask(till, "2");
    await resident.payCode(code);
    await sees(till, ".banner.accept", "2.00");
    const { id } = await gateway.payCode(code);
    await tap(till, "Someone else has also paid");
    await sees(till, ".banner.accept", id.slice(-4).toUpperCase());
    assert.equal((await stall.call(`history/${id}`)).served.advice, "accept");
    assert.equal(await answerFor(till, id), "Earlier sale");
  });

  test("a program that only reads the advice keeps getting it, and the page does not serve its sale again", async (t) => {
    const { stall, resident, till } = await market(t);
    const open = () => put(stall, "requests/rice?amount=200");
    await open();
    const { id } = await resident.payCode((await stall.call("request?key=rice&amount=200")).text);
    await until(async () => (await open()).advice === "accept");
    assert.equal(await answerFor(till, id), "Earlier sale");
    assert.deepEqual([(await open()).advice, (await stall.call(`history/${id}`)).advice], ["accept", "accept"]);
  });

  test("a screen's repeat gets the present advice, and a bad key records nothing", async (t) => {
    const { rig, stall, resident } = await market(t);
    const serve = (screen) => put(stall, "requests/rice/served", { screen, amount: 1200 });
    await put(stall, "wallet/limit", { limit: 100 });
    assert.deepEqual(await serve("first"), { status: 200, advice: null, earlier: null });
    for (const notary of rig.notaries) notary.kill("SIGSTOP");
    const { id } = await resident.payCode((await stall.call("request?key=rice&amount=1200")).text);
    await until(async () => (await put(stall, "requests/rice?amount=1200")).advice === "risky");
    for (const screen of ["", "x".repeat(129)]) assert.equal((await serve(screen)).status, 422);
    assert.deepEqual(await serve("first"), { status: 200, advice: "risky", earlier: null });
    assert.equal((await serve("second")).earlier.advice, "risky");
    for (const notary of rig.notaries) notary.kill("SIGCONT");
    await isFinal(stall, id);
    assert.deepEqual(await serve("first"), { status: 200, advice: "accept", earlier: null });
    assert.equal((await serve("second")).earlier.advice, "accept");
  });

  test("a code waits while a phone that has just started hears its neighbours, and its payment is accepted", async (t) => {
    const { gateway, stall, resident, till } = await market(t);
    await tap(till, "Get paid");
    await till.getByLabel("How much?").fill("4");
    await stall.stop("SIGKILL");
    await stall.start([gateway]);
    await till.route("**/v1/changes?*", async (route) => {
      const news = await (await route.fetch()).json();
      await route.fulfill({ json: { ...news, wallet: { ...news.wallet, may_sign: false, waits_for: "answers" } } });
    });
    await sees(till, "#notices", "Catching up");
    await tap(till, "Show my code");
    await sees(till, "main :is(.qr, .note)", /Your code comes|^$/);
    assert.equal(await till.locator(".qr").count(), 0);
    await till.unrouteAll({ behavior: "wait" });
    await resident.payCode(await till.locator(".request").innerText());
    await sees(till, ".banner.accept", "4.00");
  });

  test("a code that was shown before the phone met any other gives the true reason for its doubt", async (t) => {
    const { gateway, stall, resident, till } = await market(t);
    await sees(till, ".history", "50.00");
    await stall.stop("SIGKILL");
    await stall.start();
    const { id } = await resident.payCode(await ask(till, "4"));
    await until(async () => (await gateway.call(`payments/${id}`)).final);
    await resident.stop();
    await resident.start([stall, gateway]);
    await until(async () => (await stall.call(`history/${id}`)).note);
    await tap(till, "just after this phone started");
    await sees(till, ".banner.risky", "4.00");
    assert.doesNotMatch(await till.locator("main").innerText(), /not paid by this code/);
    await tap(till, "It is this customer’s");
    await sees(till, ".banner.accept", "4.00");
  });
});
