// A shopper is told when a code asks for a sum that she has just paid that stall.

import assert from "node:assert/strict";
import { test } from "node:test";
import { ask, market, paste } from "./market.js";
import { sees, tap, until } from "./rig.js";

/** What the screen says once she may pay this code. She then cancels. */
async function adviceOn(purse, code) {
  await paste(purse, code);
  await sees(purse, "button.sign:enabled");
  const advice = await purse.locator("main [role=status]").innerText();
  await tap(purse, "Cancel");
  return advice;
}

test("a new code for a sum that was just paid is warned of, and no other code is", async (t) => {
  const { rig, resident, till } = await market(t);
  const purse = await rig.open(resident.link);
  const newCode = async (amount) => {
    await till.evaluate(() => (location.hash = ""));
    return ask(till, amount);
  };
  const pay = async (code, cents) => {
    const { id } = await resident.payCode(code, cents);
    await until(async () => (await resident.call(`history/${id}`)).stage !== "sending");
  };
  const [first, second, larger] = [await newCode("4.44"), await newCode("4.44"), await newCode("6")];
  assert.doesNotMatch(await adviceOn(purse, first), /just paid/);
  await pay(first);
  assert.match(await adviceOn(purse, second), /You have just paid them \W*4\.44/);
  assert.doesNotMatch(await adviceOn(purse, larger), /just paid/);

  await pay(larger, 300);
  assert.doesNotMatch(await adviceOn(purse, larger), /just paid/, "the second half of one code is no repeat");
  assert.match(await adviceOn(purse, second), /You have just paid them \W*4\.44/, "another payment came between");
});
