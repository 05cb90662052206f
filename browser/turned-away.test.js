// A customer who has paid, and has not been served, is not turned away.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { LIGHT, TODAY, ask, headline, market, paste } from "./market.js";
import { Rig, sees, tap, until } from "./rig.js";

for (const how of ["on her page", "control: by the API", "control: on her page, with no purchase in town"]) {
  test(`a cut-off full stall takes the code of a customer who has been to town (${how})`, async (t) => {
    const rig = new Rig(t);
    rig.forge([1, 2, 8, 9].map((account) => `${TODAY},all,0,${account},5000,1`), [1, 2, 8, 9], [8, 9]);
    const [resident, stall, ledger] = [await rig.phone(1, LIGHT), await rig.phone(2), await rig.ledger()];
    const village = await rig.phone(8, { peers: [ledger, stall] });
    const town = await rig.phone(9, { peers: [ledger, resident] });
    for (const phone of [resident, stall]) await until(async () => (await phone.call("wallet")).money?.final === 5000);
    await village.stop();
    const bought = how.includes("no purchase") ? null : await resident.pay(town, 100);
    if (bought) await until(async () => (await resident.call(`payments/${bought.id}`)).final);
    await town.stop();
    for (const phone of [resident, stall]) await until(async () => (await phone.call("wallet")).peers === 0);

    const [purse, till] = [await rig.open(resident.link), await rig.open(stall.link)];
    const code = await ask(till, "4");
    assert.match(code, /checkpoint=/);
    if (how.includes("API")) {
      await resident.payCode(code);
      await purse.locator(".history a", { hasText: "4.00" }).tap();
    } else {
      await paste(purse, code);
      await purse.locator("button.sign:enabled").tap();
    }
    await sees(purse, "main", "no other phone is near");
    const shown = purse.waitForResponse(/\/code$/);
    await tap(purse, "Show it to them");
    const { frames } = await (await shown).json();
    const scanned = await stall.call("codes", { frames }).then(({ kind }) => kind, (error) => error.message);
    assert.equal(scanned, "payment");
    await sees(till, ".banner .total", "4.00");
  });
}

for (const how of ["light, lost folder", "full, lost folder", "control: light, plain restart"]) {
  test(`a sale that was at Wait is not called unpaid (${how})`, async (t) => {
    const { rig, gateway, stall, resident, till } = await market(t, how.includes("light") ? LIGHT : {});
    rig.handsOverTokens = false;
    const code = await ask(till, "12");
    for (const notary of rig.notaries) notary.kill("SIGSTOP");
    const { id } = await resident.payCode(code);
    await sees(till, ".banner h2", "Wait");
    await until(async () => (await stall.call(`history/${id}`)).claimed);
    await sleep(1500);
    await stall.stop("SIGKILL");
    if (how.includes("lost")) rmSync(join(rig.dir, stall.data), { recursive: true });
    for (const notary of rig.notaries) notary.kill("SIGCONT");
    await (await stall.start([gateway])).ready();
    await until(async () => (await stall.call(`history/${id}`)).stage === "final");
    await till.goto(stall.link);
    await sees(till, ".request, .banner", /./);
    await sleep(5000);
    const text = (await till.locator("main").innerText()).replace(/kestrel:\S+|\s+/g, " ");
    assert.doesNotMatch(text, /Not paid yet/);
  });
}

for (const how of ["the second payer comes first", "control: the first payer comes first"]) {
  test(`two customers who have paid one code are each served once (${how})`, async (t) => {
    const { gateway, stall, resident, till } = await market(t, LIGHT);
    const code = await ask(till, "10");
    await tap(till, "Back");
    const ids = [];
    for (const payer of [resident, gateway]) {
      const { id } = await payer.payCode(code);
      await until(() => stall.call(`history/${id}`).then(({ note, stage }) => note && stage === "final"));
      ids.push(id);
    }
    const answers = [];
    for (const id of how.includes("control") ? ids : ids.toReversed()) {
      await till.locator(`.history a[href*="${id}"]`).tap();
      await sees(till, ".banner .total", "10.00");
      answers.push(await headline(till));
      await tap(till, "Back");
    }
    assert.deepEqual(answers, ["Hand it over", "Hand it over"]);
  });
}
