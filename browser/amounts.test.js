// Amounts that are typed or pasted, and paying only a part.

import assert from "node:assert/strict";
import { test } from "node:test";
import { LIGHT, ask, market, paste } from "./market.js";
import { codeOn, sees, tap } from "./rig.js";

test("an amount may have a currency's sign and direction marks, and a part is offered only where the rest can be paid", async (t) => {
  const { rig, resident, till } = await market(t, LIGHT);
  const typed = { "12,50 €": 1250, "$12.50": 1250, "\u200f١٢٫٥\u200e": 1250, "\u206812.50\u2069": 1250, "50¢": null, "1€50": null, "€": null, "\u202e21": null };
  const read = (texts) => import("/assets/common/text.js").then(({ toCents }) => texts.map(toCents));
  assert.deepEqual(await till.evaluate(read, Object.keys(typed)), Object.values(typed));

  const purse = await rig.open(resident.link);
  await paste(purse, await ask(till, "12,50 €"));
  await sees(purse, "a.button", "Only a part");
  await tap(purse, "Cancel");
  await till.evaluate(() => void (location.hash = "#/request"));
  await tap(till, "Let them");
  await paste(purse, await codeOn(till));
  await purse.getByLabel("How much?").fill("3");
  await tap(purse, "Next");
  await purse.locator("button.sign:enabled").waitFor();
  assert.equal(await purse.getByRole("link", { name: "Only a part" }).count(), 0);
});
