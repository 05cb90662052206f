// A stall and her customer, and the steps of a sale.

import { PHONE, Rig, codeOn, tap, until } from "./rig.js";

export const TODAY = Math.floor(Date.now() / 1000) - 3 * 3600;
export const GRANTS = [1, 2, 3].map((account) => `${TODAY},all,0,${account},5000,1`);
export const NARROW = { ...PHONE, viewport: { width: 320, height: 640 } };
export const LIGHT = { side: null, flags: ["--light"] };

export const headline = async (page) => (await page.locator(".banner h2").allInnerTexts()).join();

/** A resident and a stall that have no link, with a gateway between them. */
export async function market(t, kind = {}) {
  const rig = new Rig(t);
  rig.forge(GRANTS, [1, 2, 3], [3]);
  const gateway = await rig.phone(3, { peers: [await rig.ledger()] });
  const stall = await rig.phone(2, { ...kind, peers: [gateway] });
  const resident = await rig.phone(1, { ...kind, peers: [gateway] });
  await Promise.all([stall.ready(), resident.ready()]);
  await until(async () => (await resident.call("wallet")).money.balance === 5000);
  return { rig, gateway, stall, resident, till: await rig.open(stall.link, NARROW) };
}

/** A stall and a resident on empty light wallets, with a link between them. */
export async function lightPair(t) {
  const rig = new Rig(t);
  rig.forge(GRANTS, [1, 2, 3]);
  const stall = await rig.phone(2, LIGHT);
  return { rig, stall, resident: await rig.phone(1, { ...LIGHT, peers: [stall] }) };
}

/** Starts the ledger and a gateway, and waits until these phones have caught up there. */
export async function openRoad(rig, phones) {
  const ledger = await rig.ledger();
  const gateway = await rig.phone(3, { peers: [ledger, ...phones] });
  await Promise.all(phones.map((phone) => phone.ready()));
  return { ledger, gateway };
}

/** Returns the text of the code. */
export async function ask(till, amount) {
  await tap(till, /Get paid|Next customer/);
  await till.getByLabel("How much?").fill(amount);
  await tap(till, "Show my code");
  return codeOn(till);
}

export async function paste(purse, code) {
  await tap(purse, /^Pay$/);
  await purse.getByLabel("Or paste a code").fill(code);
  await tap(purse, "Next");
}

/** The stall asks for an amount, and the resident pays it. */
export async function buy(till, purse, amount) {
  await paste(purse, await ask(till, amount));
  await purse.locator("button.sign:enabled").tap();
}
