// What the consoles say while nothing can become final.

import { test } from "node:test";
import { Rig, until } from "./rig.js";

test("every console says that the ledger waits for its notaries, until they are back", async (t) => {
  const rig = new Rig(t);
  rig.forge(["0,all,0,1,100,1"], [0, 1]);
  const ledger = await rig.ledger();
  const agency = await rig.phone(0, { peers: [ledger] });
  const kiosk = await rig.phone(1, { peers: [ledger] });
  await until(async () => (await kiosk.call("status")).checkpoint > 0);
  const open = (node) => rig.open(node.consoleLink);
  const notice = (page, hasText) => page.locator("#notices .note", { hasText });

  await kiosk.stop();
  await ledger.stop();
  const office = await open(agency);
  await notice(office, "no link to the ledger").waitFor();

  const away = rig.notaries.slice(2);
  for (const notary of away) notary.kill("SIGSTOP");
  await ledger.start();
  const pages = [office, await open(ledger)];
  const waits = /Nothing can become final.*notaries answer/;
  for (const page of pages) await notice(page, waits).waitFor();

  for (const notary of away) notary.kill("SIGCONT");
  for (const page of pages) await notice(page, waits).waitFor({ state: "detached" });
});
