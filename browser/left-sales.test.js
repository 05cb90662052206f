// Sales that the owner has left, and comes back to.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { LIGHT, ask, headline, market } from "./market.js";
import { sees, tap, until } from "./rig.js";

for (const how of ["control: the till has seen the part", "she has tapped Back", "the node has restarted"]) {
  test(`a part of an unfinished sale is not accepted in the history (${how})`, async (t) => {
    const { rig, gateway, stall, resident, till } = await market(t, LIGHT);
    rig.handsOverTokens = false;
    const code = await ask(till, "45");
    let page = till;
    if (how.includes("Back")) await tap(till, "Back");
    if (how.includes("restarted")) {
      await stall.stop("SIGKILL");
      await (await stall.start([gateway])).ready();
      page = await till.context().newPage();
      await page.goto(stall.link);
    }
    const { id } = await resident.payCode(code, 450);
    if (how.includes("control")) {
      await sees(till, ".note", "paid so far");
      await tap(till, "Back");
    }
    await until(async () => (await stall.call(`history/${id}`)).note);
    await until(async () => (await stall.call(`history/${id}`)).advice === "accept");
    await page.locator(".history a", { hasText: "4.50" }).tap();
    await sees(page, ".banner .total", "4.50");
    assert.equal(await headline(page), "Unfinished sale");
  });
}

for (const how of ["control: in the same tab", "in a second tab after a restart"]) {
  test(`a waiting sale is handed over once (${how})`, async (t) => {
    const { rig, gateway, stall, resident, till } = await market(t, LIGHT);
    rig.handsOverTokens = false;
    const code = await ask(till, "12");
    for (const notary of rig.notaries) notary.kill("SIGSTOP");
    await resident.payCode(code);
    await sees(till, ".banner h2", "Wait");
    if (how.includes("restart")) {
      await stall.stop("SIGKILL");
      await stall.start([gateway]);
      await sees(till, "#notices", "locked");
    }
    const page = how.includes("second") ? await till.context().newPage() : till;
    if (page !== till) await page.goto(stall.link);
    for (const notary of rig.notaries) notary.kill("SIGCONT");
    if (page !== till) await page.locator(".history a", { hasText: "12.00" }).tap();
    await sees(page, ".banner h2", /Hand it over|Earlier sale/);
    const first = await headline(page);
    if (first === "Hand it over") await tap(page, "Next customer");
    if (page === till) await till.goBack();
    if (how.includes("restart")) await till.goto(stall.link);
    await sees(till, ".banner h2", /Hand it over|Earlier sale/);
    assert.deepEqual([first, await headline(till)].sort(), ["Earlier sale", "Hand it over"]);
  });
}

for (const how of ["she has left the screen", "she is still reading it"]) {
  test(`a payment that the history has accepted is not handed over again when its note comes (${how})`, async (t) => {
    const { stall, resident, till } = await market(t, LIGHT);
    const code = await ask(till, "12");
    await tap(till, "Back");
    await sees(till, ".history", "50.00");
    let hasNote = false;
    await till.route("**/v1/history/*", async (route) => {
      const entry = await (await route.fetch()).json();
      await route.fulfill({ json: { ...entry, ...(hasNote ? { note: { ...entry.note, words: "Rice" } } : { note: null, unfinished_sale: null }) } });
    });
    const { id } = await resident.payCode(code);
    await until(async () => {
      const entry = await stall.call(`history/${id}`);
      return entry.note && entry.stage === "final";
    });
    const row = till.locator(".history a", { hasText: "12.00" });
    await row.tap();
    await sees(till, ".banner h2", "Hand it over");
    if (how.includes("reading")) {
      hasNote = true;
      await resident.pay(stall, 1); // Any change has the screen ask again.
      await sees(till, ".words", "Rice");
      assert.equal(await headline(till), "Hand it over");
    }
    await tap(till, "Done");
    hasNote = true;
    assert.doesNotMatch(await row.innerText(), /Unfinished sale/);
    await row.tap();
    await sees(till, ".banner h2", /Hand it over|Earlier sale/);
    assert.equal(await headline(till), "Earlier sale");
    await till.unrouteAll({ behavior: "wait" });
  });
}

test("two visible tabs that get the answer at once hand a sale over once", async (t) => {
  const { stall, resident, till } = await market(t, LIGHT);
  const second = await till.context().newPage();
  await second.goto(stall.link);
  for (let round = 0; round < 8; round++) {
    const code = await ask(till, "1");
    await second.goto(till.url());
    await sees(second, ".note", "Not paid yet");
    const held = [];
    await till.context().route("**/v1/requests/*", async (route) => {
      const response = await route.fetch();
      const isAnswer = route.request().frame().url().includes("#/sale") && (await response.json()).advice === "accept";
      if (isAnswer && held.length < 2) await new Promise((release) => held.push(release) === 2 && held.forEach((go) => go()));
      await route.fulfill({ response });
    });
    await resident.payCode(code);
    await until(() => held.length === 2);
    await sleep(1500);
    for (const tab of [till, second]) await sees(tab, ".banner h2", /Hand it over|Earlier sale/);
    assert.deepEqual([await headline(till), await headline(second)].sort(), ["Earlier sale", "Hand it over"]);
    await till.context().unrouteAll({ behavior: "wait" });
  }
});

test("a payment that is risky for want of an earlier sale's amount says so", async (t) => {
  const { stall, resident, till } = await market(t, LIGHT);
  const { id } = await resident.pay(stall, 300);
  const entry = await until(async () => {
    const now = await stall.call(`history/${id}`);
    return now.stage === "final" && now.claimed && now;
  });
  await till.locator(".history a", { hasText: "3.00" }).locator(".stage.final").waitFor();
  const json = { ...entry, stage: "provisional", can_flip: true, advice: "risky", lacks_a_sale: true };
  await till.route("**/v1/history/*", (route) => route.fulfill({ json }));
  await till.locator(".history a", { hasText: "3.00" }).tap();
  await sees(till, ".checks", "has lost the amount of an earlier sale");
  assert.equal(await till.getByText("Within your limit").count(), 0);
});

for (const [how, limit, first, last] of [["control: within her limit", 10_000, "Wait", "Hand it over"], ["above her limit", 1000, "Risky", "No longer risky"]]) {
  test(`a sale that she has put off until it is final is not called served (${how})`, async (t) => {
    const { rig, stall, resident, till } = await market(t, LIGHT);
    const headers = { Authorization: `Bearer ${stall.token}`, "Content-Type": "application/json" };
    await fetch(`http://${stall.at}/v1/wallet/limit`, { method: "PUT", headers, body: JSON.stringify({ limit }) });
    const code = await ask(till, "12");
    for (const notary of rig.notaries) notary.kill("SIGSTOP");
    const { id } = await resident.payCode(code);
    await sees(till, ".banner h2", first);
    t.diagnostic(await headline(till));
    await tap(till, "Next customer");
    await till.getByLabel("How much?").waitFor();
    for (const notary of rig.notaries) notary.kill("SIGCONT");
    await until(async () => (await stall.call(`history/${id}`)).advice === "accept");
    await tap(till, "Back");
    await till.locator(".history a", { hasText: "12.00" }).tap();
    await sees(till, ".banner h2", /Hand it over|Earlier sale|No longer risky/);
    assert.equal(await headline(till), last);
  });
}

test("a tap opens the payment that it has touched, though the list moves under the finger", async (t) => {
  const { rig, stall, resident, till } = await market(t, LIGHT);
  for (const notary of rig.notaries) notary.kill("SIGSTOP");
  const { id } = await resident.pay(stall, 300);
  await till.locator(".gauge").waitFor();
  // Finality takes the gauge away, and draws the list again. No test could time that to the length of a tap.
  await till.evaluate(() => addEventListener("touchend", () => {
    document.querySelector(".gauge")?.remove();
    const list = document.querySelector(".history");
    list.replaceChildren(...list.cloneNode(true).childNodes);
  }));
  await till.locator(".history a", { hasText: "3.00" }).tap();
  await sees(till, ".banner .total", "3.00");
  assert.ok(till.url().includes(id));
});

test("a link that she has touched does not act on the screen that has replaced its own", async (t) => {
  const { till } = await market(t, LIGHT);
  await sees(till, ".history", "50.00");
  // The browser tells of a new address only later, which no test could time to the length of a tap.
  await till.evaluate(() => addEventListener("touchend", () => {
    history.replaceState(null, "", "#/limit");
    dispatchEvent(new HashChangeEvent("hashchange"));
    document.querySelector("main").inert = true;
    addEventListener("click", () => setTimeout(() => (document.body.dataset.tapped = location.hash)), true);
  }, { once: true }));
  await till.locator(".history a", { hasText: "50.00" }).tap();
  assert.equal(await till.locator("body[data-tapped]").getAttribute("data-tapped"), "#/limit");
});

test("the home screen says that the history is incomplete, for as long as the node does", async (t) => {
  const { till } = await market(t, LIGHT);
  await sees(till, ".history", "50.00");
  await till.route("**/v1/history?*", (route) => route.fulfill({ json: { payments: [], undecided: [], next: null, incomplete: true } }));
  await till.reload();
  const warning = till.getByText("Some earlier payments may not be shown yet");
  await warning.waitFor();
  await till.unrouteAll({ behavior: "wait" });
  await warning.waitFor({ state: "hidden" });
});
