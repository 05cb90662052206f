// The review of losses from before an upgrade. A new network has none, so the node's answers are staged here.
// regressions/upgrade.py tests the calls themselves.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Office, click } from "./office.js";
import { sees } from "./rig.js";

test("only the losses with a typed amount become debts again", async (t) => {
  const office = await new Office(t).install();
  const page = await office.console(office.agency);
  const payee = (await office.agency.call("status")).address;
  const losses = [1, 2, 3].map((seq) => ({ send: `${payee}.${seq}.ab`, payee, lost: 3000, written_off: 3000, undecided: true, granted_since: 0 }));
  const posted = [];
  await page.route("**/v1/write-off", (route) => {
    if (route.request().method() === "POST") posted.push(route.request().postDataJSON());
    return route.fulfill({ json: { losses } });
  });
  await click(page, /wait for your decision/);
  const inputs = page.locator(".write-off input");
  await inputs.nth(0).fill("much");
  await click(page, "Save these decisions");
  await sees(page, ".write-off .note.bad");
  await inputs.nth(0).fill("12.50");
  await inputs.nth(2).fill("0");
  await click(page, "All undecided losses were made good");
  await sees(page, ".write-off .note.care");
  await click(page, "Save these decisions");
  await sees(page, ".write-off .note.good");
  assert.deepEqual(posted, [{ still_owed: [`${losses[0].send}=1250`, `${losses[2].send}=0`] }]);
  await click(page, "All undecided losses were made good");
  await sees(page, ".write-off .note.good", "written off");
  assert.deepEqual(posted.slice(1), [{ rest_made_good: true }]);
});
