// The wallet's page on a light wallet.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { TODAY, buy, lightPair, openRoad } from "./market.js";
import { PHONE, Rig, sees, shot, tap, until } from "./rig.js";

test("light wallets trade with a full node and without, and the page says what was checked", async (t) => {
  const { rig, stall, resident } = await lightPair(t);
  const [till, purse] = await Promise.all([rig.open(stall.link), rig.open(resident.link)]);
  await sees(till, "#notices", "Go near a kiosk that can reach the agency");

  const { ledger, gateway } = await openRoad(rig, [stall, resident]);
  await Promise.all([till, purse].map((page) => sees(page, ".part.final", "50.00")));
  await sees(till, ".kind", /light wallet.*An agency-approved phone is in reach/);
  await ledger.stop();

  const sell = async (amount) => {
    await buy(till, purse, amount);
    await sees(purse, ".banner.paid", amount);
    await sees(till, ".banner.accept", amount);
  };
  await sell("3.00");
  await sees(till, ".checks .passed", "Checked by an agency-approved phone");
  await shot(till, "light-checked");

  await gateway.stop();
  await until(async () => !(await stall.call("wallet")).light.full_node_in_reach);
  await tap(purse, "Done");
  await sees(purse, ".kind", "No agency-approved phone is in reach");
  await sell("12.50");
  await sees(till, ".checks .unchecked", /No agency-approved phone has checked.*minutes? ago/);
  await sees(till, ".checks .good", /Backed by final money: .?12\.50/);
  await shot(till, "light-unchecked");

  const arabic = await rig.open(stall.link, { ...PHONE, locale: "ar" });
  await sees(arabic, ".kind", "محفظة خفيفة");
  await shot(arabic, "light-home-ar");
  await arabic.locator(".history a").first().tap();
  await sees(arabic, ".checks .unchecked", "لم يتحقق");
  await shot(arabic, "light-unchecked-ar");

  await tap(till, "Back");
  await sees(till, ".part.provisional", "15.50");
  await shot(till, "light-home");
  await Promise.all([ledger.start(), gateway.start([ledger, stall, resident])]);
  await sees(till, ".part.final", "65.50");
  await sees(purse, ".track [aria-current]", "Final");
});

test("with only an uncertified full node in reach, the page does not say that payments are checked", async (t) => {
  const rig = new Rig(t);
  rig.forge([`${TODAY},all,0,2,5000,1`], [1, 2, 3], [3]);
  const uncertified = await rig.phone(1);
  const stall = await rig.phone(2, { side: null, flags: ["--light"], peers: [uncertified] });
  await stall.overrule();
  const [till, arabic] = await Promise.all([rig.open(stall.link), rig.open(stall.link, { ...PHONE, locale: "ar" })]);
  await sees(till, ".kind", /They are not being checked.*has not approved it/);
  await sees(till, "#notices", "Go near an agency-approved phone");
  await sees(arabic, ".kind", "الهيئة لم تعتمده");
  await shot(arabic, "light-uncertified-ar");

  const certified = await rig.phone(3, { peers: [stall] });
  await sees(till, ".kind", "checks the payments that you get");
  await stall.ready();
  await certified.stop();
  await sees(till, ".kind", "They are not being checked");
  await shot(till, "light-uncertified");
});

test("a payment whose check fails is left unclaimed, and the stall can take it after a warning", async (t) => {
  // Account 1 gives money to 3, and then signs two different payments with one sequence number.
  const rig = new Rig(t);
  const rows = ["all,0,1,5000,1", "all,1,3,3000,1", "east,1,4,1,0", "west,1,4,2,0"];
  rig.forge(rows.map((row) => `${TODAY},${row}`), [2, 3, 4]);
  const mule = await rig.phone(3, { side: "east" });
  const certified = await rig.phone(4, { side: "west", peers: [mule] });
  const stall = await rig.phone(2, { side: null, flags: ["--light"], peers: [certified] });
  await stall.overrule();
  await Promise.all([mule.ready(), certified.ready(), stall.ready()]);
  for (const cents of [500, 700]) await mule.pay(stall, cents);
  await until(async () => (await stall.call("history")).payments.filter((payment) => payment.withheld).length === 2);

  const till = await rig.open(stall.link);
  await sees(till, ".history .why", "not in your money yet");
  await sees(till, ".balance .total", "0.00");
  await till.locator(".history a", { hasText: "5.00" }).tap();
  await sees(till, ".banner.risky");
  await sees(till, ".checks .failed", "does not confirm the money");
  await sees(till, ".withheld .note.care", "you can still lose it");
  await shot(till, "light-withheld");
  await tap(till, "Take it anyway");
  await till.locator(".withheld button").waitFor({ state: "detached" });
  await sees(till, ".banner.risky");
  await tap(till, "Done");
  await sees(till, ".part.provisional", "5.00");
  await sees(till, ".history .why", "not in your money yet");
  assert.equal(await till.locator(".history .why", { hasText: "not in your money yet" }).count(), 1);

  const arabic = await rig.open(stall.link, { ...PHONE, locale: "ar" });
  await arabic.locator(".history a", { hasText: "لم تُضَف إلى مالك" }).tap();
  await sees(arabic, ".checks .failed", "لم يؤكد هذا المال");
  await sees(arabic, ".withheld .note.care", "فقد تخسرها");
  await shot(arabic, "light-withheld-ar");
  await tap(arabic, "استلمها رغم ذلك");
  await sees(till, ".part.provisional", "12.00");
});

test("the page says whether a payment is proved, confirmed or still waiting", async (t) => {
  // Account 1 has been paid at the end of a chain that is too long for any proof.
  const rig = new Rig(t);
  const rows = ["all,0,1,500,1", "all,0,2,500,1", "all,0,4,9000,1", ...Array(3000).fill("east,4,5,1,0"), "east,4,1,3000,1"];
  writeFileSync(join(rig.dir, "trace.csv"), ["time,side,payer,payee,amount,received", ...rows.map((row) => `${TODAY},${row}`), ""].join("\n"));
  rig.run("forge trace.csv net --keys 1,2,3 --certify 3 --settled-all");
  const kiosk = await rig.phone(3, { side: "east" });
  const stall = await rig.phone(2, { side: null, flags: ["--light"], peers: [kiosk] });
  const resident = await rig.phone(1, { side: null, flags: ["--light"], peers: [kiosk, stall] });
  for (const wallet of [stall, resident]) await wallet.overrule();
  await Promise.all([stall.ready(), resident.ready()]);
  const [till, purse] = await Promise.all([rig.open(stall.link), rig.open(resident.link)]);
  await sees(purse, ".balance .total", "35.00");
  await sees(purse, ".balance", /30\.00.? of this is confirmed, but not proved/);

  const sell = async (cents, advice, funds, words) => {
    await resident.pay(stall, cents);
    await till.locator(".history a", { hasText: `${cents / 100}.00` }).tap();
    await sees(till, `.banner.${advice}`);
    await sees(till, `.checks .${funds}`, words);
    await shot(till, `light-${funds}`);
    await till.goBack();
  };
  await sell(400, "accept", "proved", "Proved:");
  await sell(700, "accept", "confirmed", "Confirmed:");
  await kiosk.stop();
  await sell(900, "wait", "waiting", "Still waiting:");
});

for (const isChainLost of [true, false]) {
  test(`confirmed money is ${isChainLost ? "shown apart once the gateway lacks its chain" : "in the total while the gateway has its chain"}`, async (t) => {
    // The money has come by way of account 1, whose chain is too long for a light wallet to prove.
    const rig = new Rig(t);
    const rows = ["all,0,1,5000,1", "all,0,2,5000,1", ...Array(3000).fill("east,1,4,1,0"), "east,1,5,700,1", "east,5,2,700,0"];
    rig.forge(rows.map((row) => `${TODAY},${row}`), [2, 3], [3]);
    const kiosk = await rig.phone(3, { side: "east" });
    const stall = await rig.phone(2, { side: null, flags: ["--light"], peers: [kiosk] });
    await stall.overrule();
    const money = async () => (await stall.call("wallet")).money ?? {};
    await until(async () => (await money()).confirmed === 700);
    const till = await rig.open(stall.link);
    await sees(till, ".balance .total", "57.00");
    assert.equal((await money()).undelivered, 0);

    await kiosk.stop();
    await rig.phone(3, { side: isChainLost ? "all" : "east", peers: [await rig.ledger(), stall] });
    await until(async () => (await money())[isChainLost ? "undelivered" : "final"] === (isChainLost ? 700 : 5700));
    await sees(till, ".balance .total", isChainLost ? "50.00" : "57.00");
    const { shown, undelivered } = await money();
    assert.deepEqual([shown, undelivered], [5700, isChainLost ? 700 : 0]);
    if (isChainLost) await sees(till, ".balance .note.care", /7\.00.*confirmed in another place/);
  });
}

test("a stale balance is called the last known amount", async (t) => {
  const rig = new Rig(t);
  rig.forge([`${TODAY},all,0,2,5000,1`], [2, 3]);
  const stall = await rig.phone(2, { side: null, flags: ["--light"], peers: [await rig.phone(3)] });
  await stall.overrule();
  const till = await rig.open(stall.link);
  await sees(till, ".part.provisional", "50.00");
  assert.doesNotMatch(await till.locator(".balance h1").innerText(), /Last known/);
  // The state is staged. crates/kestrel/tests/light_attacks/eclipse.rs has a real relay that keeps answers back.
  await till.route("**/v1/changes*", async (route) => {
    const news = await (await route.fetch()).json();
    news.wallet.money.stale = true;
    await route.fulfill({ json: news });
  });
  await sees(till, ".balance h1", "Last known amount");
  await sees(till, ".balance .total", "50.00");
  await till.unrouteAll({ behavior: "ignoreErrors" });
});
