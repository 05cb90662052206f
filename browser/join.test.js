// A resident joins, sets a PIN, and gets her wallet back on another phone, with no terminal.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Office, click } from "./office.js";
import { sees, shot, until } from "./rig.js";

test("a resident joins at a cut-off kiosk, pays with her PIN, and is restored from her words", async (t) => {
  const office = await new Office(t).install();
  const kiosk = await office.kiosk("Riverside", 10);
  await office.mint("100", "Appeal");
  await sees(office.desk, ".mint .note", "Minted");
  await office.ledger.stop();

  const { node, page } = await office.switchOn("amal", kiosk.node);
  await sees(page, "h1", "Welcome");
  await shot(page, "join-welcome");
  await assert.rejects(node.call("status"), /not-joined/);
  await click(page, "Make my wallet");
  await sees(page, ".phrase li");
  await shot(page, "join-phrase");
  await click(page, "I have written them down");
  await office.giveWords(page, Array(24).fill("kestrel"));
  await sees(page, ".note.bad", /That is not word/);
  await shot(page, "join-check");
  assert.ok(!existsSync(join(office.rig.dir, "amal/key")), "no key is stored before its words are checked");
  await page.reload();
  const words = await office.makeKey(page);
  await shot(page, "join-code");

  // The phone's battery runs out in the queue, and it comes back with the same key.
  const { key } = await node.call("join");
  await node.stop("SIGKILL");
  node.spawn([kiosk.node]);
  assert.deepEqual((await until(() => node.call("join"))).key, key);
  await page.goto(node.link);
  await office.apply(kiosk.page, page, { name: "Amal Haddad", members: "4" });
  await office.scan(page.locator("svg.qr"), page, "Scan their code");
  await sees(page, ".note.bad", "not the code that they show you");
  await click(page, "Back");
  await office.scan(kiosk.page.locator(".voucher svg.qr"), page, "Scan their code");
  await sees(page, ".note.good", "You have joined");
  await node.ready();
  await page.getByLabel("New PIN").fill("2468");
  await page.getByLabel("The same again").fill("٢٤٦٨");
  await shot(page, "join-pin");
  await click(page, "Use this PIN");
  await sees(page, ".note.good", "Your PIN is saved");
  await sees(page, ".balance .total", "0.00");

  await office.ledger.start();
  await office.carryList(kiosk.page);
  await until(() => office.agency.call(`accounts/${key.address}`));
  await office.checkRound("May", "50", "0");
  await click(office.desk, /^Pay .?50\.00/);
  await sees(page, ".part.final", "50.00");

  assert.throws(() => office.rig.run(`pay ${kiosk.node.address} 100 --data amal/data`), /needs its PIN/);
  await page.goto(`http://${node.at}/#/amount?to=${kiosk.node.address}`);
  await page.getByLabel("How much").fill("12");
  await click(page, "Next");
  await click(page, /^Pay .?12\.00/);
  await click(page.locator("dialog"), "Cancel");
  await sees(page, ".note.bad", "Nothing was paid");
  await click(page, /^Pay .?12\.00/);
  await page.getByLabel("Your PIN").fill("1111");
  await click(page, "OK");
  await sees(page, "dialog .note.bad", "not your PIN");
  await shot(page, "pin-ask");
  await page.getByLabel("Your PIN").fill("2468");
  await click(page, "OK");
  await sees(page, ".banner.paid", "12.00");
  await until(async () => (await office.agency.call(`accounts/${key.address}`)).final_balance === 3800);

  // The page outlives a restart of the wallet that took over from the first run.
  await node.stop();
  await node.start([kiosk.node]);
  await page.goto(`http://${node.at}/#/pin?forgot=1`);
  await page.getByLabel("Your 24 words").fill(words.join(" "));
  await click(page, "Use no PIN");
  await until(async () => !(await node.call("wallet/pin")).set);
  await node.stop("SIGKILL");

  const second = await office.switchOn("amal-again", kiosk.node);
  await click(second.page, "I have my 24 words");
  await second.page.getByLabel("Your 24 words").fill(words.with(6, "kestrel").join(" "));
  await click(second.page, "Get it back");
  await sees(second.page, ".note.bad", /Word .?7.? is not spelt right/);
  await shot(second.page, "join-restore");
  await second.page.getByLabel("Your 24 words").fill(words.map((word, at) => `${at + 1}. ${word.toUpperCase()}`).join("\n"));
  await click(second.page, "Get it back");
  await click(second.page, "Not now");
  await sees(second.page, ".balance .total", "38.00");
  assert.equal((await second.node.call("wallet")).limit, 0);
});

test("a restart shows the same words, and a wallet that was made by mistake can be set aside", async (t) => {
  const office = await new Office(t).install();
  const { node, page } = await office.switchOn("amal", office.agency);
  await click(page, "Make my wallet");
  await sees(page, ".phrase li");
  const written = (await page.locator(".phrase li").allInnerTexts()).map((text) => text.replace(/^\d+\s*/, ""));
  await node.stop("SIGKILL");
  node.spawn([office.agency]);
  await until(() => node.call("join"));
  await page.goto("about:blank");
  await page.goto(node.link);
  assert.deepEqual(await office.makeKey(page), written);

  const { key } = await node.call("join");
  await click(page, "Start again");
  await sees(page, ".note", "you need its 24 words");
  assert.deepEqual((await node.call("join")).key, key);
  await click(page, "Yes, leave this wallet");
  await sees(page, "button", "I have my 24 words");
  assert.ok(existsSync(join(office.rig.dir, `amal/key.${key.address}`)));
  assert.notDeepEqual(await office.makeKey(page), written);
});
