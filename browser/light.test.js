// The wallet's page on a light wallet.

import { test } from "node:test";
import { PHONE, Rig, sees, shot, tap, until } from "./rig.js";

const TODAY = Math.floor(Date.now() / 1000) - 3 * 3600;

test("light wallets trade with a full node and without, and the page says what was checked", async (t) => {
  const rig = new Rig(t);
  rig.forge([1, 2, 3].map((account) => `${TODAY},all,0,${account},5000,1`), [1, 2, 3]);
  const light = { side: null, flags: ["--light"] };
  const stall = await rig.phone(2, light);
  const resident = await rig.phone(1, { ...light, peers: [stall] });
  const [till, purse] = await Promise.all([rig.open(stall.link), rig.open(resident.link)]);
  await sees(till, "#notices", "Go near a full phone");

  const ledger = await rig.ledger();
  const gateway = await rig.phone(3, { peers: [ledger, stall, resident] });
  await Promise.all([stall.ready(), resident.ready()]);
  await Promise.all([till, purse].map((page) => sees(page, ".part.final", "50.00")));
  await sees(till, ".kind", /light wallet.*A full phone is in reach/);
  await ledger.stop();

  const sell = async (amount) => {
    await till.getByLabel("How much?").fill(amount);
    await tap(till, "Show my code");
    await till.locator(".qr").waitFor();
    await tap(purse, /^Pay$/);
    await purse.getByLabel("Or paste a code").fill(await till.locator(".request").innerText());
    await tap(purse, "Next");
    await purse.locator("button.sign:enabled").tap();
    await sees(purse, ".banner.paid", amount);
    await sees(till, ".banner.accept", amount);
  };
  await tap(till, "Get paid");
  await sell("3.00");
  await sees(till, ".checks .passed", "Checked by a full phone");
  await shot(till, "light-checked");

  await gateway.stop();
  await until(async () => !(await stall.call("wallet")).light.full_node_in_reach);
  await tap(purse, "Done");
  await sees(purse, ".kind", "No full phone is in reach");
  await tap(till, "Next customer");
  await sell("12.50");
  await sees(till, ".checks .unchecked", /No full phone has checked.*minutes? ago/);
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
