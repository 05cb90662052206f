// Grants for missing payments from before an upgrade. A new network has none, so the node's answers are staged here.
// regressions/held_sums.py tests the calls themselves.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Office, click } from "./office.js";
import { sees } from "./rig.js";

test("an earlier grant for a missing payment is asked back from the Compensation page", async (t) => {
  const office = await new Office(t).install();
  const page = await office.console(office.agency);
  const payee = (await office.agency.call("status")).address;
  const [send, posted] = [`${payee}.1.ab`, []];
  await page.route("**/v1/overpayments", (route) => {
    if (route.request().method() === "POST") posted.push(route.request().postDataJSON());
    return route.fulfill({ json: { grants: posted.length ? [] : [{ send, payee, cents: 2000, arrived: true }] } });
  });
  await click(page, "Compensation");
  await sees(page, ".overpayments table");
  await click(page, "Ask it back");
  await page.locator(".overpayments").waitFor({ state: "hidden" });
  assert.deepEqual(posted, [{ ask_back: [send] }]);
});
