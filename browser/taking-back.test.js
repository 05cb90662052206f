// Taking grants back neither delays the stopping of a stolen phone nor takes a replaced phone's money.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { Office, agree, click } from "./office.js";
import { sees, until } from "./rig.js";

/** A programme that has ended, with so many households that never collected 1.00. */
async function ended(t, households) {
  const office = await new Office(t).install();
  for (let number = 0; number < households; number++) await office.enrol(`absent${number}`, { name: `Absent ${number}`, id_number: `7000${number}` });
  await office.mint("1000", "Appeal");
  await sees(office.desk, ".mint .note", "Minted");
  await office.checkRound("June", "1", "0");
  await click(office.desk, /^Pay /);
  await sees(office.desk, ".grants .note.good");
  await office.endCashingOut();
  await until(async () => (await office.agency.call("recalls/check", { before: 2 ** 40 })).accounts === households);
  return office;
}

async function find(desk) {
  await click(desk, "Reports");
  await desk.getByLabel("Days that a grant").fill("0");
  await click(desk, "Find uncollected grants");
  await sees(desk, ".ending button.main");
}

describe("taking grants back", { concurrency: 2 }, () => {
  test("a stolen phone is stopped on a day when 200 grants are taken back", async (t) => {
    const office = await ended(t, 200);
    const { desk, agency } = office;
    for (const round of [1, 2]) {
      await find(desk);
      agree(desk);
      await click(desk, /^Take back/);
      await sees(desk, ".ending .note.good", "Ordered closed");
      await until(async () => {
        const { closed, closings } = await agency.call("closings");
        return closed === 100 && (round === 1 || closings[0].state === "over-quota");
      });
    }
    const [stolen, heir] = [await office.enrol("stolen", { name: "Amal" }), await office.enrol("heir", { name: "Badr" })];
    await click(desk, "Close accounts");
    await desk.locator(".close input[name=account]").fill(stolen);
    await desk.locator(".close input[name=heir]").fill(heir);
    await desk.locator(".close select").selectOption("other");
    agree(desk);
    await desk.locator(".close form button").click();
    await sees(desk, ".close .note.good");
    assert.equal((await agency.call("closings")).closed, 101);
  });

  test("an unused phone that is reported stolen is closed to the agency at once, and not as a recall", async (t) => {
    const office = await ended(t, 1);
    const { desk, agency } = office;
    const [stolen] = (await agency.call("recalls/check", { before: 2 ** 40 })).next.accounts;
    await click(desk, "Close accounts");
    await desk.locator(".close input[name=account]").fill(stolen);
    await desk.locator(".close input[name=heir]").fill((await agency.call("console")).agency);
    await desk.locator(".close select").selectOption("other");
    desk.on("dialog", (dialog) => dialog.accept());
    const order = desk.waitForRequest((it) => it.method() === "POST" && it.url().endsWith("/closings"));
    await desk.locator(".close form button").click();
    assert.equal((await order).postDataJSON().reported_lost, true);
    await sees(desk, ".close .note.good");
  });

  test("a replaced phone is left out, and the others are named", async (t) => {
    const office = await ended(t, 2);
    await office.enrol("new", { name: "Absent 0", id_number: "70000", lost_phone: true });
    await find(office.desk);
    await sees(office.desk, ".ending tr", "Absent 1");
    await sees(office.desk, ".ending button.main", /1\.00/);
    assert.doesNotMatch(await office.desk.locator(".ending").innerText(), /Absent 0/);
  });
});
