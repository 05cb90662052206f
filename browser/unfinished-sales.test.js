// Which sales the page calls served, across restarts.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { LIGHT, ask, headline, market } from "./market.js";
import { sees, tap, until } from "./rig.js";

for (const how of ["control: the tab is locked first", "the link is loaded at once, as the app does", "the link opens in a new tab"]) {
  test(`a waiting sale is accepted after a restart (${how})`, async (t) => {
    const { rig, gateway, stall, resident, till } = await market(t, LIGHT);
    rig.handsOverTokens = false;
    const code = await ask(till, "12");
    for (const notary of rig.notaries) notary.kill("SIGSTOP");
    const { id } = await resident.payCode(code);
    await sees(till, ".banner h2", "Wait");
    await stall.stop("SIGKILL");
    await till.waitForEvent("requestfailed");
    await stall.start([gateway]);
    if (!how.includes("at once")) await sees(till, "#notices", "locked");
    const page = how.includes("new tab") ? await till.context().newPage() : till;
    await page.goto(stall.link);
    for (const notary of rig.notaries) notary.kill("SIGCONT");
    await until(async () => (await stall.call(`history/${id}`)).advice === "accept");
    if (!page.url().includes("#/sale")) await page.locator(".history a", { hasText: "12.00" }).tap();
    await sees(page, ".banner h2", /Hand it over|Earlier sale/);
    assert.equal(await headline(page), "Hand it over");
  });
}

test("a waiting sale is accepted after Next customer", async (t) => {
  const { rig, stall, resident, till } = await market(t, LIGHT);
  const code = await ask(till, "12");
  for (const notary of rig.notaries) notary.kill("SIGSTOP");
  const { id } = await resident.payCode(code);
  await sees(till, ".banner h2", "Wait");
  await tap(till, "Next customer");
  await till.getByLabel("How much?").waitFor();
  for (const notary of rig.notaries) notary.kill("SIGCONT");
  await until(async () => (await stall.call(`history/${id}`)).advice === "accept");
  await till.goBack();
  await sees(till, ".banner h2", /Hand it over|Earlier sale/);
  assert.equal(await headline(till), "Hand it over");
});

test("the history leads back to a sale that was left half paid, until that is served", async (t) => {
  const { resident, till } = await market(t, LIGHT);
  const [code, row] = [await ask(till, "12"), till.locator(".history a", { hasText: "+5.00" })];
  await resident.payCode(code, 500);
  await sees(till, ".note", "paid so far");
  await till.evaluate(() => (location.hash = "#/"));
  await sees(till, ".history .why", "Unfinished sale");
  await resident.payCode(code, 700);
  await row.tap();
  await tap(till, "Go to the sale");
  await sees(till, ".banner.accept", "12.00");
  await tap(till, "Next customer");
  await sees(till, "input.amount");
  await tap(till, "Back");
  await row.tap();
  await sees(till, ".banner", "5.00");
  assert.equal(await headline(till), "Earlier sale");
});

for (const [name, kind] of [["control: light", LIGHT], ["full", {}]]) {
  test(`a served sale is not accepted again after a lost data folder (${name})`, async (t) => {
    const { rig, gateway, stall, resident, till } = await market(t, kind);
    await resident.payCode(await ask(till, "12"));
    await sees(till, ".banner.accept");
    await tap(till, "Next customer");
    await until(async () => (await gateway.call(`accounts/${stall.address}`)).final_balance === 6200);
    await stall.stop();
    rmSync(join(rig.dir, stall.data), { recursive: true });
    await (await stall.start([gateway])).ready();
    await till.goto(stall.link);
    await till.locator(".history a", { hasText: "12.00" }).tap();
    await sees(till, ".banner .total", "12.00");
    assert.notEqual(await headline(till), "Hand it over");
  });
}

test("the next link does not return to a served sale whose payment the node has lost", async (t) => {
  const { rig, stall, resident, till } = await market(t);
  await resident.payCode(await ask(till, "12"));
  await sees(till, ".banner.accept");
  await stall.stop();
  rmSync(join(rig.dir, stall.data), { recursive: true });
  await stall.start();
  await till.waitForURL(/#\/till/);
  await sees(till, ".asking", "12.00");
  await till.goto(stall.link);
  await sees(till, "#notices", "You cannot pay yet");
  assert.doesNotMatch(till.url(), /#\/till/);
});

test("another browser does not call an unfinished sale an earlier one", async (t) => {
  const { rig, stall, resident, till } = await market(t, LIGHT);
  await resident.payCode(await ask(till, "12"), 500);
  await sees(till, ".note", "paid so far");
  const other = await rig.open(stall.link);
  await other.locator(".history a", { hasText: "+5.00" }).tap();
  await sees(other, ".banner h2", /Earlier sale|Unfinished sale/);
  assert.equal(await headline(other), "Unfinished sale");
});

test("a waiting sale's payment stays pointed out, once the node has forgotten that it counted it", async (t) => {
  const { stall, resident, till } = await market(t);
  const { id } = await resident.pay(stall, 1200);
  const payment = { ...(await until(() => stall.call(`history/${id}`))), stage: "provisional", can_flip: true, advice: "wait" };
  let json = { payments: [payment], paid: 1200, advice: "wait", arrivals: [] };
  await till.route("**/v1/requests/*", (route) => route.fulfill({ json }));
  await tap(till, "Get paid");
  await till.getByLabel("How much?").fill("12");
  await tap(till, "Show my code");
  await sees(till, ".banner h2", "Wait");
  json = { payments: [], paid: 0, advice: null, arrivals: [{ id, amount: 1200, is_new: false, payment: { ...payment, advice: "risky" } }] };
  await tap(till, "may be an old payment");
  await sees(till, ".banner h2", "Risky");
  await tap(till, "Show my code");
  await till.locator(".qr").waitFor();
  const text = await till.locator("main").innerText();
  assert.doesNotMatch(text, /Not paid yet/);
  assert.match(text, /may be an old payment/);
});

test("so does a part of a sale, which such a node does not even list", async (t) => {
  const { stall, resident, till } = await market(t, LIGHT);
  await resident.payCode(await ask(till, "12"), 500);
  await sees(till, ".note", "paid so far");
  await until(async () => (await stall.call("wallet")).money.final === 5500);
  await till.route("**/v1/requests/*", (route) => route.fulfill({ json: { payments: [], paid: 0, advice: null, arrivals: [] } }));
  await till.reload();
  await till.locator(".qr").waitFor();
  const text = await till.locator("main").innerText();
  assert.doesNotMatch(text, /Not paid yet/);
  assert.match(text, /5\.00.* came in/);
});

test("a code that is scanned again gets a warning, though it needs no receipt", async (t) => {
  const { stall, resident, till } = await market(t);
  const { id } = await resident.pay(stall, 1200);
  await until(() => stall.call(`history/${id}`));
  const camera = 'export * from "./qr.js?real"; export const scanner = ({ take }) => void take("ur:frame");';
  await till.route("**/common/qr.js", (route) => route.fulfill({ contentType: "text/javascript", body: camera }));
  await till.route("**/v1/codes", (route) => route.fulfill({ json: { kind: "payment", id, was_known: true, reply: [] } }));
  await tap(till, /^Pay$/);
  await till.getByLabel("Or paste a code").waitFor();
  await till.reload();
  await tap(till, "Scan a code");
  await till.locator("main :is(.banner, .note.care)").first().waitFor();
  assert.match(await till.locator("main").innerText(), /had that payment already/);
  await tap(till, "Next");
  await sees(till, ".banner .total", "12.00");
});
