// What a stall's page says while she waits for a payment to become final.

import { test } from "node:test";
import { buy, lightPair, openRoad } from "./market.js";
import { PHONE, sees, shot } from "./rig.js";

test("while a sale waits, the page says why and for how long at most, in each language", async (t) => {
  const { rig, stall, resident } = await lightPair(t);
  const { ledger } = await openRoad(rig, [stall, resident]);
  const purse = await rig.open(resident.link);
  const pages = await Promise.all(["en-GB", "fr", "ar"].map((locale) => rig.open(stall.link, { ...PHONE, locale })));
  const [till] = pages;
  await sees(purse, ".part.final", "50.00");
  const allSee = (...texts) => Promise.all(pages.map((page, at) => sees(page, ".checks .finality", texts[at])));

  // The ledger stays in reach, and can sign nothing.
  for (const notary of rig.notaries) notary.kill("SIGKILL");
  await buy(till, purse, "3.00");
  await Promise.all(pages.slice(1).map((page) => page.locator(".history a").first().filter({ hasText: /3[.,٫]00|٣/ }).tap()));
  await allSee(/make it final.*\W[1-6]0\W+seconds at most/, /rende définitif.*\W[1-6]0\W+secondes au plus/, /نهائية.*([1-6]0|[١-٦]٠).*على الأكثر/);
  await shot(till, "waiting-for-finality");

  await ledger.stop();
  await allSee(/has just dropped.*\W[1-6]0\W+more seconds/, /vient d’être coupée.*\W[1-6]0\W+secondes/, /انقطع الاتصال.*([1-6]0|[١-٦]٠)/);
  // Only one screen is told to hand over, and any of the three could be first.
  for (const page of pages.slice(1)) await page.close();
  await sees(till, ".checks .finality", /\W10\W+more seconds/);
  await sees(till, ".banner.accept, .banner.risky", "3.00");
});
