// What an independent test found on the pages of the notice, and of a payment that has no date.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { NARROW } from "./market.js";
import { Office, agree, click } from "./office.js";
import { Node, sees, until } from "./rig.js";

const NETWORK = "--network net/network.json";
const LAST_DAY = new Date(Date.now() + 30 * 86_400_000).toISOString().slice(0, 10);

/** An agency that has sent its first notice. */
async function noticed(t) {
  const office = await new Office(t).install();
  await office.agency.ready();
  office.rig.run("notice --currency KES --time-zone UTC --data net/agency");
  return office;
}

async function enrolled({ rig, agency }, name) {
  rig.run(`key new --key ${name}.key`);
  const voucher = rig.run(`enrol ${rig.run(`key public --key ${name}.key`)} --data net/agency`);
  rig.run(`key accept ${voucher} ${NETWORK} --key ${name}.key`);
  const phone = await new Node(rig, `node ${NETWORK} --key ${name}.key --light`, name).start([agency]);
  await phone.ready();
  return phone;
}

describe("the notice's pages", () => {
  test("a notice stays text in each language, and a long word wraps", async (t) => {
    const office = await noticed(t);
    const phone = await enrolled(office, "phone");
    const page = await office.rig.open(phone.link, NARROW);
    const shows = async (text) => {
      office.rig.run(`notice --text ${text} --data net/agency`);
      await sees(page, ".agency-notice", text);
      return page.evaluate(() => document.documentElement.scrollWidth);
    };
    for (const [count, language] of ["Français", "العربية", "English"].entries()) {
      await click(page, language);
      assert.equal(await shows(`<i>{amount}$&amp;${count}</i>`), NARROW.viewport.width);
    }
    const width = await shows("https://relief.example.org/programmes/2027/distribution_points");
    assert.equal(width, NARROW.viewport.width);
  });

  test("a page that was opened earlier keeps another officer's last day", async (t) => {
    const { rig, agency, desk } = await noticed(t);
    const lastDayAfterSending = async (text) => {
      await desk.getByLabel(/^Message/).fill(text);
      agree(desk);
      await click(desk, "Send the notice");
      await sees(desk, ".present-notice, .next-notice .note.bad", new RegExp(`${text}|changed`));
      return (await agency.call("notice")).notice.last_selling_day;
    };
    await click(desk, /^Notice$/);
    assert.equal(await lastDayAfterSending("Rice on Friday"), null);
    rig.run(`notice --last-selling-day ${LAST_DAY} --data net/agency`);
    await sees(desk, ".present-notice", /selling/i);
    const lastDay = await lastDayAfterSending("Rice on Monday");
    assert.equal(lastDay, LAST_DAY);
  });

  test("a page replaces another officer's new message only once it has said so", async (t) => {
    const { rig, agency, desk } = await noticed(t);
    await click(desk, /^Notice$/);
    await desk.getByLabel(/^Message/).fill("Rice");
    rig.run("notice --text Lentils --data net/agency");
    await click(desk, "Send the notice");
    await sees(desk, ".next-notice .note.bad", "Nothing was sent");
    assert.equal((await agency.call("notice")).notice.text, "Lentils");
    agree(desk);
    await click(desk, "Send the notice");
    await sees(desk, ".present-notice", "Rice");
  });

  test("an inheritance shows no date of its payer's", async (t) => {
    const office = await noticed(t);
    const [old, heir] = await Promise.all(["old", "heir"].map((name) => enrolled(office, name)));
    office.rig.run("mint 10000 --name appeal --data net/agency");
    await office.agency.pay(old, 5000);
    await until(async () => (await old.call("wallet")).money.final === 5000);
    const pageOf = async (phone) => {
      const page = await office.rig.open(phone.link, NARROW);
      await page.locator(".history a", { hasText: "50.00" }).click();
      await sees(page, ".banner", "50.00");
      return page.locator("body").innerText();
    };
    assert.doesNotMatch(await pageOf(old), /1969|1970/);
    office.rig.run(`close ${old.address} --heir ${heir.address} --data net/agency`);
    const text = await pageOf(heir);
    assert.doesNotMatch(text, /1969|1970/);
  });
});
