// The agency's console shows how its kiosks are, names the accounts that it asks about, and erases a household.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { Office, agree, click, nameStaff, saved, shots } from "./office.js";
import { sees, until } from "./rig.js";

/** Enrols a new key at a node's desk, and returns its address. */
async function enrol(office, node, key, household) {
  office.rig.run(`key new --key ${key}.key`);
  const { address } = await node.call("enrolments", { key: office.rig.run(`key public --key ${key}.key`), household: { members: 1, ...household } });
  await until(() => office.agency.call(`accounts/${address}`));
  return address;
}

describe("the register", { concurrency: 3 }, () => {
  test("the kiosks' page fetches a list, and tells a silent kiosk from one that is in touch", async (t) => {
    const office = await new Office(t).install();
    const { desk } = office;
    const [market, hilltop] = [await office.kiosk("Market", 5), await office.kiosk("Hilltop", 5)];
    await enrol(office, market.node, "amal", { name: "Amal Haddad" });
    await sees(desk, ".health tr", /Hilltop.*In touch.*\d+\.\d+\.\d+.*GB/s);
    await sees(desk, ".health tr", /Market.*In touch.*GB1$/s);
    await hilltop.node.stop();
    await click(desk, "Fetch their lists now");
    await click(desk, "Households");
    await sees(desk, ".search td", "Amal Haddad");
    await click(desk, "Kiosks");
    await until(async () => (await office.agency.call("kiosks")).some(({ contact }) => !contact.in_touch));
    await sees(desk, ".health tbody tr:first-child", /Hilltop.*ago/s);
    await sees(desk, ".health tr", /Market.*In touch.*GB0$/s);
    await shots(desk, "console-kiosk-health");
    await sees(market.page, ".brand");
    await click(market.page, /^Enrol$/);
    await sees(market.page, ".list p", "Nobody has been enrolled since");

    agree(desk);
    await click(desk.locator(".kiosks tr", { hasText: "Market" }), "Stop it");
    await sees(market.page, ".terms .note.bad", "has been stopped");
  });

  test("an officer and an approver see names for a closing, and for the rows that are paid again", async (t) => {
    const office = await new Office(t).install();
    const { desk, agency } = office;
    const amal = await enrol(office, agency, "amal", { name: "Amal <b>Haddad", place: "Ndori" });
    const badr = await enrol(office, agency, "badr", { name: "Badr", place: "Ford" });
    await office.mint("1000", "Tranche A");
    await sees(desk, ".mint .note", "Minted");
    await office.checkRound("May", "20", "0");
    await click(desk, /^Pay .?40\.00/);
    await sees(desk, ".grants .note.good", "All are paid");
    const other = await nameStaff(office);

    await office.checkRound("Rations", "20", "0");
    await desk.locator(".grants tr", { hasText: "Badr" }).getByRole("checkbox").check();
    await desk.locator(".grants form", { has: desk.getByRole("checkbox") }).getByRole("button").click();
    await click(desk, /^Pay .*20\.00/);
    await click(other.locator(".proposal", { hasText: "Rations" }), "Check it first");
    await sees(other, ".proposal .confirmed", /pays them twice.*Badr.*Ford.*20\.00/s);
    await sees(other, ".proposal tr", /another programme has paid.*Amal <b>Haddad/s);
    await shots(other, "console-approve-round");
    await click(other, "Decline");

    await click(desk, "Close accounts");
    await desk.locator("input[name=account]").fill(amal);
    await desk.locator("input[name=heir]").fill(badr);
    await desk.locator(".close select").selectOption("other");
    const asked = desk.waitForEvent("dialog").then(async (dialog) => [dialog.message(), await dialog.accept()][0]);
    await desk.locator(".close button").click();
    assert.match(await asked, /Amal <b>Haddad, Ndori \(kes1.*Badr, Ford \(kes1/s);
    await sees(other, ".proposal", /Amal <b>Haddad.*Ndori.*Badr.*Ford.*Somebody else/s);
    await click(other, /^Approve$/);
    await sees(desk, ".closings tr", /Amal <b>Haddad.*Badr.*Closed/s);
    await click(desk.locator(".closings"), /Badr/);
    await sees(desk, ".who dd", "Badr");
  });

  test("two people erase a household, its kiosk confirms, and it is asked about when it enrols again", async (t) => {
    const office = await new Office(t).install();
    const { desk } = office;
    const kiosk = await office.kiosk("Market", 5);
    await enrol(office, kiosk.node, "first", { name: "Zzyzx Quux", id_number: "918273645" });
    await click(kiosk.page, /^Enrol$/);
    await office.carryList(kiosk.page);
    const other = await nameStaff(office);
    await click(desk, "Households");
    await click(desk, "Zzyzx Quux");
    agree(desk);
    await click(desk, "Erase for good");
    await sees(desk, ".erase .note.care", "waits for an approver");
    await sees(other, ".proposal", /Erasing.*Zzyzx Quux/s);
    await click(other, /^Approve$/);
    await sees(other, ".proposals .note.good", "are erased");
    await sees(desk, ".who dd", "An erased household");
    assert.doesNotMatch(await desk.locator("main").innerText(), /Zzyzx|918273645/);
    assert.doesNotMatch(String((await saved(other, "The whole log")).buffer), /Zzyzx/);
    await shots(desk, "console-erased");

    await click(desk, "Households");
    await sees(desk, ".erasures .note.good", "Every kiosk has confirmed");
    await enrol(office, kiosk.node, "second", { name: "Z. Quux", id_number: "918 273 645" });
    await click(desk, "Kiosks");
    await click(desk, "Fetch their lists now");
    await click(desk, "Households");
    await sees(desk, ".doubt", /whose details were erased.*Z\. Quux.*An erased household/s);
    for (const [language, words] of [["Français", /ménage effacé/], ["العربية", /مُحيت/]]) {
      await click(desk, language);
      await sees(desk, ".doubt dd", words);
    }
  });
});
