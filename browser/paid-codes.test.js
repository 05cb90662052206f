// A code that has been paid is not paid again, though the wallet or the page has lost track of it.

import assert from "node:assert/strict";
import { cpSync, rmSync } from "node:fs";
import { join } from "node:path";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { LIGHT, ask, headline, market, paste } from "./market.js";
import { sees, tap, until } from "./rig.js";

const paid = async (phone) => (await until(() => phone.call("history?direction=out"))).payments.map(({ amount }) => amount).reverse();
const sign = (purse) => purse.locator("button.sign").tap();
const screen = async (page) => (await page.locator("main").innerText()).replace(/\s+/g, " ").slice(0, 400);

describe("one sale", { concurrency: 2 }, () => {
  for (const trigger of [true, false]) {
    const kind = trigger ? "trigger" : "control";

    test(`${kind}: a paid code is not paid again after a restored folder`, async (t) => {
      const { rig, gateway, resident, till } = await market(t, LIGHT);
      const data = join(rig.dir, resident.data);
      resident.command += " --guard kept"; // the rig deletes the default guard
      await resident.stop();
      cpSync(data, `${data}.old`, { recursive: true });
      await (await resident.start([gateway])).ready();
      const [code, purse] = [await ask(till, "20"), await rig.open(resident.link)];
      await paste(purse, code);
      await sign(purse);
      await sees(till, ".meaning", /^Final/);
      await tap(purse, "Done");
      await resident.stop();
      if (trigger) {
        rmSync(data, { recursive: true });
        cpSync(`${data}.old`, data, { recursive: true });
      }
      await (await resident.start([gateway])).ready();
      await until(async () => (await paid(resident)).length === 1);
      await purse.goto("about:blank");
      await purse.goto(resident.link);
      purse.on("response", (it) => it.url().endsWith("/v1/payments") && t.diagnostic(`${it.status()} ${it.request().postData()}`));
      await paste(purse, code);
      await sees(purse, "button.sign:enabled, .banner");
      t.diagnostic(await screen(purse));
      if (await purse.locator("button.sign").count()) await sign(purse);
      await sleep(5000);
      assert.deepEqual(await paid(resident), [2000]);
    });

    // In the control, the unanswered payment had a request too.
    test(`${kind}: "This is another" names its request after an unanswered payment that had none`, async (t) => {
      const { rig, stall, resident, till } = await market(t, LIGHT);
      const purse = await rig.open(resident.link);
      await paste(purse, trigger ? `kestrel:${stall.address}?amount=360` : await ask(till, "3.60"));
      await purse.route("**/v1/payments", (route) => route.fetch().then(() => route.abort()), { times: 1 });
      await sign(purse);
      await sees(purse, "[role=alert]", "No answer came");
      await tap(purse, "Cancel");
      await until(async () => (await stall.call("wallet")).money.final === 5360);
      const code = await ask(till, "3.60");
      await paste(purse, code);
      await sign(purse);
      await tap(purse, "This is another");
      await sleep(3000);
      if (await purse.locator("button.sign:visible").count()) await sign(purse);
      await sleep(8000);
      t.diagnostic(`paid ${await paid(resident)}; the till says "${await headline(till)}": ${await screen(till)}`);
      await tap(purse, "Done");
      await paste(purse, code);
      await sees(purse, "button.sign:enabled, .banner");
      t.diagnostic(`a second scan: ${await screen(purse)}`);
      if (await purse.locator("button.sign").count()) await sign(purse);
      await sleep(4000);
      assert.deepEqual(await paid(resident), [360, 360]);
    });
  }
});
