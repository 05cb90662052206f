// What the wallet's page says of things that its phone does not know.

import assert from "node:assert/strict";
import { copyFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { LIGHT, NARROW, market } from "./market.js";
import { sees, tap, until } from "./rig.js";

test("a key that is moved alone has a limit of zero, and its page says why and lets her set it", async (t) => {
  const { rig, gateway, stall, till } = await market(t, LIGHT);
  await sees(till, ".total", "50.00");
  assert.equal(await till.getByText("does not know the limit").count(), 0);
  await stall.stop();
  copyFileSync(join(rig.dir, "net/keys/2.key"), join(rig.dir, "moved.key"));
  const moved = await rig.phone(2, { ...LIGHT, key: "moved.key", peers: [gateway] });
  await moved.ready();
  const page = await rig.open(moved.link, NARROW);
  await sees(page, ".note", "does not know the limit that you had before");
  await page.locator("a.button[href='#/limit']").tap();
  await page.locator("form input").fill("30");
  await tap(page, "Save");
  await until(async () => (await moved.call("wallet")).limit_origin === "chosen");
  await page.getByText("does not know the limit").waitFor({ state: "detached" });
});

test("a payment is dated by its arrival, beside a payer's date that is far from it", async (t) => {
  const { stall, resident, till } = await market(t, LIGHT);
  const { id } = await resident.pay(stall, 300);
  const entry = await until(async () => {
    const now = await stall.call(`history/${id}`);
    return now.stage === "final" && now.claimed && now;
  });
  assert.ok(Math.abs(entry.arrived - Date.now() / 1000) < 300);
  await till.locator(".history a", { hasText: "3.00" }).locator(".stage.final").waitFor();
  await till.route("**/v1/history/*", (route) => route.fulfill({ json: { ...entry, time: 86_400 } }));
  await till.locator(".history a", { hasText: "3.00" }).tap();
  await sees(till, ".payers-date", "1970");
  assert.doesNotMatch(await till.locator(".banner time").innerText(), /Jan/);
});
