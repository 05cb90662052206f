// What the console's forms carry over from earlier. Each test has a control.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { Office, click } from "./office.js";
import { sees, until } from "./rig.js";

function newKey({ rig }, name) {
  rig.run(`key new --key ${name}.key`);
  return { key: rig.run(`key public --key ${name}.key`), address: rig.run(`key address --key ${name}.key`) };
}

const detailsOf = async ({ agency }, address) => (await until(() => agency.call(`households/${address}`))).household.details;

describe("the console's forms", { concurrency: 2 }, () => {
  for (const trigger of [true, false]) {
    const kind = trigger ? "trigger" : "control";

    // In the control the second page is opened after the first correction.
    test(`${kind}: an open form does not undo a colleague's correction of a bank account`, async (t) => {
      const office = await new Office(t).install();
      const { key, address } = newKey(office, "stall");
      await until(() => office.agency.call("enrolments", { key, household: { name: "Amal", members: 1, bank: "111" } }));
      const open = async () => {
        const page = await office.console(office.agency);
        await sees(page, ".brand");
        await page.evaluate((hash) => (location.hash = hash), `#/household/${address}`);
        await sees(page, ".edit form");
        return page;
      };
      const correct = async (page, name, value) => {
        await page.locator(`.edit input[name=${name}]`).fill(value);
        await page.locator(".edit button").click();
        await sees(page, ".edit .note");
      };
      const early = trigger && (await open());
      await correct(await open(), "bank", "999");
      const second = early || (await open());
      await sees(second, ".who dd", /^999$/);
      await correct(second, "members", "4");
      assert.deepEqual((await detailsOf(office, address)).bank, "999");
    });

    // In the control the clerk clicks "Next person".
    test(`${kind}: the next phone does not get the last person's bank account`, async (t) => {
      const office = await new Office(t).install();
      const { desk } = office;
      const { node, page } = await office.switchOn("second", office.agency);
      await office.makeKey(page);
      const enrol = async (details) => {
        for (const [name, value] of Object.entries(details)) await desk.locator(`.enrol input[name=${name}]`).fill(value);
        await desk.locator(".enrol button.main").click();
        await sees(desk, ".voucher .note.good");
      };
      await click(desk, /^Enrol$/);
      const [field, { key }] = [desk.getByLabel("The phone’s public key"), newKey(office, "first")];
      await field.fill(key);
      await enrol({ name: "Tea stall", members: "0", bank: "111" });
      if (!trigger) await click(desk, "Next person");
      await office.scan(page.locator("svg.qr"), desk, "Scan its code");
      await until(async () => ![key, ""].includes(await field.inputValue()));
      await enrol({ name: "Amal", members: "3" });
      const details = await detailsOf(office, office.rig.run("key address --key second/key"));
      assert.deepEqual([details.name, details.bank], ["Amal", ""]);
      await node.stop();
    });
  }
});
