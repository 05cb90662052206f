// What the page says while the wallet may not sign, and the owner's way to stop waiting.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Rig, sees, shot, tap } from "./rig.js";

const TODAY = Math.floor(Date.now() / 1000) - 3 * 3600;
const GRANTS = [1, 2].map((account) => `${TODAY},all,0,${account},5000,1`);

test("after a lost disk she is shown her last known payment, and only then can stop waiting", async (t) => {
  const rig = new Rig(t);
  rig.forge([...GRANTS, `${TODAY + 60},all,1,2,1234,1`], [1, 2]);
  const stall = await rig.phone(2);
  const found = await rig.phone(1, { side: null, peers: [stall] });
  const purse = await rig.open(found.link);
  await sees(purse, "#notices", "Go near a kiosk that can reach the agency");
  await tap(purse, "I cannot wait");
  await sees(purse, ".last-payment", "12.34");
  await shot(purse, "overrule");
  await tap(purse, "Keep waiting");
  assert.equal((await found.call("status")).waits_for, "ledger");

  await tap(purse, "I cannot wait");
  await tap(purse, /Stop waiting/);
  await sees(purse, ".part.provisional, .total", "37.66");
  await found.ready();
  assert.equal((await found.pay(stall, 1)).id.split(".")[1], "3");
});

test("after a restart the page labels its balance as the last known, until a peer has answered", async (t) => {
  const rig = new Rig(t);
  rig.forge(GRANTS, [1, 2]);
  const resident = await rig.phone(1);
  const purse = await rig.open(resident.link);
  await sees(purse, ".balance", /Last known amount.*50\.00/);
  assert.equal(await purse.locator(".part.final").count(), 0);
  await rig.phone(2, { peers: [resident] });
  await sees(purse, ".balance", /Your money.*50\.00/);
});
