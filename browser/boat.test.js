// A kiosk with no uplink and the agency exchange files on their consoles.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Office, agree, click, saved, shots } from "./office.js";
import { sees, until } from "./rig.js";

async function read(page, ...files) {
  await click(page, "Boat");
  await page.getByLabel("Files from the memory stick").setInputFiles(files);
  await click(page, /^Read them$/);
}

test("one file makes a newcomer payable, and the answer brings her grant", async (t) => {
  const office = await new Office(t).install();
  const { desk, agency } = office;
  const kiosk = await office.kiosk("Upper valley", 10);
  await office.mint("1000", "Tranche A");
  await until(async () => (await kiosk.node.call("console")).money.issued === 100_000);
  await kiosk.node.stop();
  await kiosk.node.start();
  const phone = await office.phone("amina", kiosk, { name: "Amina", id_number: "1234", members: "1" });

  await click(desk, "Boat");
  await saved(desk, "Save the file");
  await sees(desk, ".boat-write .note.care", "will refuse this file");
  await click(kiosk.page, "Boat");
  const file = await saved(kiosk.page, "Save the file");
  await read(kiosk.page, file);
  await sees(kiosk.page, ".boat-read .note.care", "was written here");
  const damaged = { ...file, name: "damaged.kestrel-boat", buffer: file.buffer.subarray(0, -1) };
  await read(desk, damaged, file, { ...file, name: "again.kestrel-boat" });
  await sees(desk, ".boat-read .note.bad", /damaged\.kestrel-boat: That file is damaged/);
  await sees(desk, ".boat-read .note.good", /Households.*New: .?1/);
  await sees(desk, ".boat-read .note.plain", /again\.kestrel-boat.* has no new payment/);
  await sees(desk, ".boat-write td", "Upper valley");
  await shots(desk, "console-boat");

  await office.checkRound("May", "20", "0");
  agree(desk);
  await click(desk, /^Pay .?20\.00/);
  await until(async () => (await agency.call("console")).money.reserve === 98_000 && (await agency.call("status")).provisional === 0);
  await click(desk, "Boat");
  const answer = await saved(desk, "Save one for it");
  assert.ok(answer.name.includes(kiosk.node.address.slice(4, 12)));
  await read(kiosk.page, answer);
  await sees(kiosk.page, ".boat-read .note.good", "is read");
  await until(async () => (await phone.node.call("wallet")).money.final === 2000);
  assert.equal((await agency.call("console")).money.unclaimed, 2000, "the claim has yet to cross");

  // An answer with a notice and an erasure is news only once.
  await agency.call("erasures", { accounts: [phone.node.address] });
  office.rig.run("notice --text Rice --currency KES --time-zone UTC --data net/agency");
  const news = await saved(desk, "Save one for it");
  await read(kiosk.page, news);
  await sees(kiosk.page, ".boat-read", /a new notice.*has had erased: .?1/s);
  await read(desk, await saved(kiosk.page, "Save the file"));
  await read(kiosk.page, { ...news, name: "twice.kestrel-boat" });
  await sees(kiosk.page, ".boat-read .note.plain", /twice\.kestrel-boat.* has no new payment/);
  assert.equal(await kiosk.page.locator(".boat-read .note.good").count(), 0);
  assert.equal((await kiosk.node.call("enrolments")).desk.unsent, 0);

  for (const [language, refusal] of [["Français", /endommagé/], ["العربية", /تالف/]]) {
    await click(kiosk.page, language);
    await sees(kiosk.page, ".boat-read h2", language === "Français" ? /bateau/ : /القارب/);
    await kiosk.page.locator(".boat-read input").setInputFiles(damaged);
    await kiosk.page.locator(".boat-read button").click();
    await sees(kiosk.page, ".boat-read .note.bad", refusal);
  }
});

test("an erased phone that enrols again is listed until its kiosk has been told", async (t) => {
  const office = await new Office(t).install();
  const { desk, agency, rig } = office;
  const kiosk = await office.kiosk("Upper valley", 10);
  rig.run("key new --key leaver.key");
  const applicant = { key: rig.run("key public --key leaver.key"), household: { name: "Amina", members: 1 } };
  const { address } = await agency.call("enrolments", applicant);
  await until(() => agency.call("erasures", { accounts: [address] }));
  await sees(desk, "#notices", "not yet safe");
  await kiosk.node.call("enrolments", applicant);
  await click(kiosk.page, /^Enrol$/);
  await office.carryList(kiosk.page);
  await sees(desk, ".doubt", /enrolled the same phone again.*Upper valley/s);
  await click(desk, "The kiosk has been told");
  await until(async () => (await desk.locator(".doubt").count()) === 0);
});
