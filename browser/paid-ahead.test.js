// The agency pays a round ahead on its console, and a resident sees when it is due.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Office, agree, click, saved, shots } from "./office.js";
import { sees, shot, until } from "./rig.js";

const inDays = (days) => new Date(Date.now() + days * 86_400_000).toISOString().slice(0, 10);

test("a round that is paid ahead shows its day on the phone, in reports and before a closing", async (t) => {
  const office = await new Office(t).install();
  const { desk, agency } = office;
  const kiosk = await office.kiosk("Upper valley", 10);
  const amina = await office.phone("amina", kiosk, { name: "Amina", id_number: "1234", members: "1" });
  await office.carryList(kiosk.page);
  await office.mint("1000", "Appeal");
  const due = inDays(30);
  const [day, year] = [new Date(due).getUTCDate(), due.slice(0, 4)];

  await office.checkRound("June", "20", "0");
  await sees(desk, ".grants button.main");
  await desk.getByLabel(/^Due on/).fill(inDays(400));
  await click(desk, "Check it first");
  await sees(desk, ".grants .note.bad", "over a year from now");
  await desk.getByLabel(/^Due on/).fill(due);
  await click(desk, "Check it first");
  await sees(desk, ".grants .note.care", new RegExp(`paid ahead.*${day}.*${year}`));
  await shots(desk, "console-paid-ahead");
  await click(desk, /^Pay .?20\.00/);
  await sees(desk, ".programmes td", /June.*Due on/s);

  await click(amina.page, "Not now");
  await sees(amina.page, ".balance .note", new RegExp(`20\\.00.* more is yours on .*${day}.*${year}`));
  await sees(amina.page, ".history .why", "Due on");
  await sees(amina.page, ".total", /^0\.00$/);
  await shot(amina.page, "home-paid-ahead");
  await amina.page.locator(".history a").click();
  await sees(amina.page, "main .note", "more is yours on");
  await click(amina.page, "Done");
  for (const [language, words] of [["Français", /de plus sera à vous le/], ["العربية", /سيُضاف/]]) {
    await click(amina.page, language);
    await sees(amina.page, ".balance .note", words);
  }

  await until(async () => (await agency.call("status")).provisional === 0);
  await click(desk, "Reports");
  await desk.locator(".statement input[type=date]").first().fill(inDays(-1));
  assert.match(String((await saved(desk, "Save the statement")).buffer), new RegExp(`Amina,.*,not-due,.*,${due}\\n$`));
  await desk.goto(`http://${agency.at}/console#/household/${amina.node.address}`);
  await sees(desk, ".paid tr", /June.*Due on.*Not due yet/s);

  await click(desk, "Close accounts");
  await desk.locator(".close input[name=account]").fill(amina.node.address);
  await desk.locator(".close input[name=heir]").fill(kiosk.node.address);
  await desk.locator(".close select").selectOption("other");
  const asked = desk.waitForEvent("dialog");
  agree(desk);
  await desk.locator(".close form button").click();
  assert.match((await asked).message(), /grant of .?20\.00.? that is not due until/);
  await until(async () => (await kiosk.node.call("wallet")).paid_ahead[0]?.amount === 2000);
});
