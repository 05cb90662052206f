// One sale is paid once, and one PIN allows one order.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { LIGHT, ask, headline, market, paste } from "./market.js";
import { AT_ONCE, sees, tap, until } from "./rig.js";

const paid = async (phone) => (await phone.call("history?direction=out")).payments.map(({ amount }) => amount).reverse();
const sign = (purse) => purse.locator("button.sign").tap();

async function sale(t, amount) {
  const { rig, resident, stall, till } = await market(t, LIGHT);
  return { resident, stall, till, code: await ask(till, amount), purse: await rig.open(resident.link) };
}

async function setPin(purse) {
  await tap(purse, "PIN for paying");
  await purse.getByLabel("New PIN").fill("2468");
  await purse.getByLabel("The same again").fill("2468");
  await tap(purse, "Use this PIN");
}

async function typePin(purse) {
  await purse.getByLabel("Your PIN").fill("2468");
  await tap(purse, /^OK$/);
}

describe("a sale", { concurrency: AT_ONCE }, () => {
  test("Back after a part offers only the rest, and a paid code offers nothing", async (t) => {
    const { resident, code, purse } = await sale(t, "20");
    await paste(purse, code);
    await tap(purse, "Only a part");
    await purse.getByLabel("How much?").fill("45");
    await tap(purse, "Next");
    await sees(purse, "[role=alert]", /20\.00.* is left/);
    await purse.getByLabel("How much?").fill("5");
    await tap(purse, "Next");
    await sign(purse);
    await sees(purse, ".banner", "Paid");
    await purse.goBack();
    await sees(purse, "button.sign:enabled", "15.00");
    await sign(purse);
    await tap(purse, "Done");
    await paste(purse, code);
    await sees(purse, ".banner", "Already paid");
    assert.deepEqual(await paid(resident), [500, 1500]);
  });

  test("two tabs pay one code once", async (t) => {
    const { resident, code, purse } = await sale(t, "6");
    const tabs = [purse, await purse.context().newPage()];
    await tabs[1].goto(resident.link);
    for (const tab of tabs) {
      await paste(tab, code);
      await sees(tab, "button.sign:enabled");
    }
    await Promise.all(tabs.map((tab) => tab.evaluate(() => document.querySelector("button.sign")?.click())));
    for (const tab of tabs) await sees(tab, ".banner", "6.00");
    assert.deepEqual(await paid(resident), [600]);
  });

  test('"This is another" pays the new request, and not the unanswered one', async (t) => {
    const { resident, till, code, purse } = await sale(t, "3.60");
    await paste(purse, code);
    await purse.route("**/v1/payments", (route) => route.fetch().then(() => route.abort()), { times: 1 });
    await sign(purse);
    await sees(purse, "[role=alert]", "No answer came");
    await tap(purse, "Cancel");
    await paste(purse, await ask(till, "3.60"));
    await sign(purse);
    await tap(purse, "This is another");
    await sees(till, ".banner.accept", "3.60");
    assert.deepEqual(await paid(resident), [360, 360]);
  });

  test("an order that is abandoned at the PIN is not called unanswered, and a deleted note is not sent", async (t) => {
    const { resident, code, purse } = await sale(t, "1.01");
    await setPin(purse);
    await paste(purse, code);
    await purse.getByLabel("Add a note").fill("private words");
    await sign(purse);
    await sees(purse, "dialog.pin");
    await purse.reload();
    await tap(purse, "Back");
    await sees(purse, ".balance");
    assert.equal(await purse.locator(".unanswered a").count(), 0);
    await purse.goBack();
    await purse.getByLabel("Add a note").fill("");
    await sign(purse);
    await typePin(purse);
    await sees(purse, ".banner", "Paid");
    assert.equal((await resident.call("history?direction=out")).payments[0].note.words, "");
  });

  test("a PIN whose order was not paid allows no other, and raising the limit needs it", async (t) => {
    const { resident, code, purse } = await sale(t, "2");
    await setPin(purse);
    await paste(purse, code);
    await sign(purse);
    await sees(purse, "dialog.pin");
    await purse.route("**/v1/payments", (route) => route.abort(), { times: 1 });
    await typePin(purse);
    await sees(purse, "[role=alert]", "No answer came");
    await tap(purse, "Cancel");
    await tap(purse, "Cash out");
    await purse.locator("input.amount").fill("5");
    await tap(purse, "Next");
    await sign(purse);
    await sees(purse, "dialog.pin");
    assert.deepEqual(await paid(resident), []);
    await purse.evaluate(() => (location.hash = "#/request"));
    await tap(purse, "Your limit");
    await purse.getByLabel("Most provisional money").fill("9999");
    await tap(purse, "Save");
    await typePin(purse);
    await sees(purse, "a.button", "9,999.00");
  });

  test("an unpaid till in a second tab accepts its payment", async (t) => {
    const { resident, stall, till, code } = await sale(t, "3.45");
    const [address, second] = [till.url(), await till.context().newPage()];
    await till.close();
    await second.goto(stall.link);
    await second.goto(address);
    await sees(second, ".note", "Not paid yet");
    await resident.payCode(code);
    await sees(second, ".meaning", /^Final/);
    assert.equal(await headline(second), "Hand it over");
  });

  test('a double tap on "Get paid" cannot land on "Let them choose"', async (t) => {
    const { till } = await market(t);
    await sees(till, ".balance");
    const pointerEvents = await till.evaluate(() => new Promise((resolve) => {
      const button = () => [...document.querySelectorAll("button")].find((it) => it.textContent === "Let them choose");
      addEventListener("hashchange", () => resolve(getComputedStyle(button()).pointerEvents));
      location.hash = "#/request";
    }));
    assert.equal(pointerEvents, "none");
  });

  test("a served sale is an earlier one in the history", async (t) => {
    const { resident, till, code } = await sale(t, "2");
    await resident.payCode(code);
    await sees(till, ".banner.accept");
    await tap(till, "Next customer");
    await sees(till, "input.amount");
    await tap(till, "Back");
    await till.locator(".history li.final a", { hasText: "+2.00" }).tap();
    await sees(till, ".banner", "2.00");
    assert.equal(await headline(till), "Earlier sale");
  });

  test("a payment that comes while the stall restarts counts at her till", async (t) => {
    const { gateway, stall, resident, till } = await market(t, LIGHT);
    const code = await ask(till, "2");
    await stall.stop("SIGKILL");
    const { id } = await resident.payCode(code);
    await until(async () => (await gateway.call(`payments/${id}`)).final);
    await stall.start([gateway]);
    await sees(till, ".banner.accept", "2.00");
  });

  test("cashing out fills in no amount, and warns at the last step", async (t) => {
    const { purse } = await sale(t, "2");
    await tap(purse, "Cash out");
    assert.equal(await purse.locator("input.amount").inputValue(), "");
    await purse.locator("input.amount").fill("5");
    await tap(purse, "Next");
    await sees(purse, ".note.care", "it cannot pay you");
    assert.equal(await purse.getByText("New to you").count(), 0);
  });

  test("expected to fail: a household with no bank account cannot cash out", async (t) => {
    const { resident, purse } = await sale(t, "2");
    await tap(purse, "Cash out");
    await purse.locator("input.amount").fill("5");
    await tap(purse, "Next");
    await sign(purse);
    await sees(purse, "main [role=alert] .note, .banner");
    const amounts = await paid(resident);
    assert.throws(() => assert.deepEqual(amounts, []));
  });
});
