// The wallet's main paths, as a resident and a stallholder take them.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readdirSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { describe, test } from "node:test";
import { PHONE, Rig, codeOn, sees, shot, tap, until } from "./rig.js";

const TODAY = Math.floor(Date.now() / 1000) - 3 * 3600;
const GRANTS = [1, 2, 3].map((account) => `${TODAY},all,0,${account},5000,1`);

const paymentsMade = async (phone) => (await phone.call("history?direction=out")).payments;

/** A resident, and a stall that she is near. With a ledger, their grants are final. */
async function market(t, { withLedger = false, flags } = {}) {
  const rig = new Rig(t, flags);
  rig.forge(GRANTS, [1, 2, 3]);
  const ledger = withLedger && (await rig.ledger());
  const stall = await rig.phone(2, { peers: ledger ? [ledger] : [] });
  const resident = await rig.phone(1, { peers: [stall] });
  await Promise.all([stall.ready(), resident.ready()]);
  if (ledger) await until(async () => (await resident.call("status")).provisional === 0);
  return { rig, stall, resident, ledger };
}

async function ask(page, amount) {
  await tap(page, "Get paid");
  await page.getByLabel("How much?").fill(amount);
  await tap(page, "Show my code");
  await page.locator(".qr").waitFor();
}

async function toConfirm(page, payee, amount) {
  await tap(page, /^Pay$/);
  await page.getByLabel("Or paste a code").fill(payee.address);
  await tap(page, "Next");
  await page.getByLabel("How much?").fill(amount);
  await tap(page, "Next");
  await page.locator("button.sign:enabled").waitFor();
}

/** The payment reaches the wallet, and its answer never reaches the page. */
async function payAndLoseTheAnswer(page, payee, amount) {
  await toConfirm(page, payee, amount);
  await page.route("**/v1/payments", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await page.locator("button.sign").tap();
  await sees(page, "[role=alert]", "No answer came");
}

describe("the wallet", { concurrency: 3 }, () => {
  test("a photo of a request pays once, is judged at the stall, and becomes final", async (t) => {
    const { rig, stall, resident, ledger } = await market(t, { withLedger: true });
    await ledger.stop();
    const [till, purse] = await Promise.all([rig.open(stall.link), rig.open(resident.link)]);
    await sees(purse, ".part.final", "50.00");
    assert.doesNotMatch(purse.url(), /token/);

    await ask(till, "12.5");
    await shot(till, "request");
    await tap(purse, /^Pay$/);
    await tap(purse, "Scan a code");
    await purse.locator("input[type=file]").setInputFiles({ name: "a.jpg", mimeType: "image/jpeg", buffer: await till.screenshot({ type: "jpeg", quality: 40 }) });
    await sees(purse, "button.sign:enabled", "12.50");
    await shot(purse, "confirm");
    assert.deepEqual(await paymentsMade(resident), [], "nothing is signed before she confirms");

    // Both taps get through, as they would if the first had not yet disabled the button.
    const confirmScreen = purse.url();
    await purse.locator("button.sign").evaluate((button) => [1, 2].forEach(() => button.dispatchEvent(new Event("click"))));
    await sees(purse, ".track [aria-current]", "Provisional");
    await shot(purse, "paid");
    await sees(till, ".banner.accept", "12.50");
    await sees(till, ".checks .good", /Backed by final money: .?12\.50/);
    await sees(till, ".gauge", /12\.50.* of .*100\.00/);
    await shot(till, "hand-it-over");
    assert.equal(await till.locator(".mark").innerText(), await purse.locator(".mark").innerText());
    await purse.goto(confirmScreen);
    await purse.locator("button.sign").tap();
    await purse.getByLabel("Your name for them").fill("Amina’s rice");
    assert.equal((await paymentsMade(resident)).length, 1);

    await tap(purse, "Done");
    await sees(purse, ".part.final", "37.50");
    await sees(purse, ".history li.provisional", "Amina’s rice");
    await tap(till, "Back");
    await sees(till, ".part.provisional", "12.50");
    await shot(till, "home");
    await ledger.start();
    await sees(purse, ".history li.out", "Final");
    await sees(till, ".part.final", "62.50");
    await tap(purse, /^Pay$/);
    await sees(purse, ".payees", "Amina’s rice");
    await shot(purse, "pay");
    await tap(purse, "Amina’s rice");
    await purse.getByLabel("How much?").fill("37.51");
    await tap(purse, "Next");
    await sees(purse, "[role=alert]", "You have only");
  });

  test("the live camera reads a request", async (t) => {
    const rig = new Rig(t);
    const film = join(rig.dir, "camera.y4m");
    const flags = ["--use-fake-ui-for-media-stream", "--use-fake-device-for-media-stream", `--use-file-for-fake-video-capture=${film}`];
    const { rig: filming, stall, resident } = await market(t, { flags });
    const till = await rig.open(stall.link, { viewport: { width: 480, height: 720 }, hasTouch: true });
    await ask(till, "3");
    await rig.writeFilm(film, [await till.screenshot()]);
    const purse = await filming.open(resident.link);
    await tap(purse, /^Pay$/);
    await tap(purse, "Scan a code");
    await sees(purse, "button.sign", "3.00");
  });

  test("the stall is warned of a wrong amount and of her limit, and is told nothing by a dead node", async (t) => {
    const { rig, stall, resident } = await market(t);
    const till = await rig.open(stall.link);
    await ask(till, "20");
    await resident.pay(stall, 200);
    await tap(till, "not what you asked");
    await sees(till, ".banner.risky", "2.00");
    await sees(till, ".checks", /You asked for .*20\.00/);

    await till.locator(".gauge").tap();
    await till.getByLabel("Most provisional money to hold").fill("60");
    await tap(till, "Save");
    await sees(till, ".gauge.good", /52\.00.* of .*60\.00/);
    await tap(till, "Back");
    for (const [amount, advice] of [["8", "accept"], ["0,01", "risky"]]) {
      await tap(till, /Get paid|Next customer/);
      await till.getByLabel("How much?").fill(amount);
      await tap(till, "Show my code");
      await till.locator(".qr").waitFor();
      await resident.payCode(await codeOn(till));
      await sees(till, `.banner.${advice}`);
    }
    await sees(till, ".gauge.care", "Over your limit");
    await shot(till, "over-limit");

    await stall.stop("SIGKILL");
    await sees(till, ".banner", "Cannot tell now");
    await shot(till, "no-answer");
    await stall.start();
    await sees(till, ".gauge.care", /60\.01.* of .*60\.00/);
  });

  test("a payment with no witness is sending, and one whose answer is lost is not paid twice", async (t) => {
    const { rig, stall, resident } = await market(t);
    const purse = await rig.open(resident.link);
    await payAndLoseTheAnswer(purse, stall, "4");
    await purse.goto(resident.link.split("#")[0]);
    await sees(purse, ".note", "got no answer");
    await toConfirm(purse, stall, "4");
    await purse.locator("button.sign").tap();
    await tap(purse, "Done");
    assert.equal((await paymentsMade(resident)).length, 1);

    await stall.stop();
    await toConfirm(purse, stall, "5");
    await purse.locator("button.sign").tap();
    await sees(purse, ".banner", "Sending");
    await shot(purse, "sending");
    await tap(purse, "Done");
    await toConfirm(purse, stall, "5");
    await sees(purse, ".note.care", "still sending");
    await tap(purse, "Cancel");
    await rig.phone(3, { peers: [resident] });
    await sees(purse, ".history li.out .stage", "Saved");
    await stall.start();
    await purse.locator(".history li.saved").waitFor({ state: "detached" });
  });

  test("a double spend flips on the loser's screen, and paying again comes with a warning", async (t) => {
    // Account 1 pays all that it has to 2 in the east and to 3 in the west. Each passes that on, to 4 and to 5.
    const rig = new Rig(t);
    const rows = [["east", 1, 2], ["east", 2, 4], ["west", 1, 3], ["west", 3, 5]].map((row) => `${TODAY},${row},5000,1`);
    rig.forge([GRANTS[0], ...rows], [2, 3, 4, 5]);
    const stalls = [await rig.phone(2, { side: "east" }), await rig.phone(3, { side: "west" })];
    // Until a phone has met another, it says nothing of a payment that is not final.
    const visitors = [await rig.phone(4, { side: "east", peers: [stalls[0]] }), await rig.phone(5, { side: "west", peers: [stalls[1]] })];
    await Promise.all([...stalls, ...visitors].map((phone) => phone.ready()));
    const pages = await Promise.all(stalls.map((stall) => rig.open(stall.link)));
    for (const page of pages) await sees(page, ".history li.in", "Provisional");
    await Promise.all(visitors.map((visitor) => visitor.stop()));

    const carrier = await rig.phone(4, { side: "east", peers: stalls });
    await Promise.all(stalls.map((stall) => stall.ready()));
    const isRejected = async (stall) => (await stall.call("history?stage=rejected")).payments.length === 2;
    const loser = await until(async () => ((await isRejected(stalls[0])) ? [0] : (await isRejected(stalls[1])) && [1]));
    const [lost, won] = [pages[loser[0]], pages[1 - loser[0]]];
    await sees(lost, "#flips", /Your .*50\.00.* was rejected.*you had too little. Nothing was recovered. This can still change/);
    await tap(lost, "OK");
    await sees(lost, "#flips", "The payer spent the same money twice");
    await shot(lost, "flip");
    await lost.reload();
    await tap(lost, "See it");
    await sees(lost, ".banner.refuse", "Do not hand over");
    await lost.locator(".flip").waitFor({ state: "detached" });
    await shot(lost, "rejected");

    const [{ with: payee }] = await paymentsMade(stalls[loser[0]]);
    await tap(lost, "Done");
    await tap(lost, /^Pay$/);
    await lost.getByLabel("Or paste a code").fill(`kestrel:${payee}?amount=5000`);
    await tap(lost, "Next");
    await sees(lost, ".note.care", "you will have paid twice");
    await shot(lost, "pay-again");

    await won.locator(".history li.in a").tap();
    await sees(won, ".banner.risky");
    await sees(won, ".checks .care", "This payer still owes money");
    await shot(won, "forked");
    assert.equal(await won.locator(".flip").count(), 0);

    // Whoever was paid with the winning branch's money is warned too, though her own payer is honest.
    const [side, account] = loser[0] ? ["east", 4] : ["west", 5];
    const last = await rig.open((account === 4 ? carrier : await rig.phone(account, { side, peers: stalls })).link);
    await last.locator(".history li.in a").tap();
    await sees(last, ".checks .care", "This money came from someone who still owes money");
    await sees(last, ".banner.risky");
    await shot(last, "from-a-cheat");
  });

  test("a stall sees how much of a payment is covered, and when it bounces both pages say what was recovered", async (t) => {
    // Account 1 pays its 10.00 to 2 in the east, and to 5 in the west, where the ledger is. Account 2 has 50.00 of its own.
    const rig = new Rig(t);
    rig.forge(["all,0,1,1000,1", "all,0,2,5000,1", "all,0,3,1,1", "east,1,2,1000,1", "west,1,5,1000,1"].map((row) => `${TODAY},${row}`), [2, 3, 4, 5]);
    const ledger = await rig.ledger();
    const [stall, shared] = [await rig.phone(3, { side: "east" }), await rig.phone(4, { peers: [ledger] })];
    await until(async () => (await shared.call("status")).provisional === 0);
    await ledger.stop();
    const payer = await rig.phone(2, { side: "east", peers: [stall, shared] });
    await until(async () => (await stall.call("status")).checkpoint > 0);
    await shared.stop();
    const { id } = await payer.pay(stall, 5500);
    const [till, purse] = await Promise.all([stall, payer].map((phone) => rig.open(phone.link)));
    await till.locator(".history li.in a", { hasText: "55.00" }).tap();
    await sees(till, ".banner.accept");
    await sees(till, ".checks", /Backed by final money: .?50\.00/);
    await shot(till, "partly-covered");

    await ledger.start();
    const west = await rig.phone(5, { side: "west", peers: [ledger] });
    await until(async () => (await west.call("status")).provisional === 0);
    await west.stop();
    await west.start([ledger, stall]);
    await sees(till, "#flips", /50\.00.* of it was recovered for you.*5\.00.* is missing/);
    await shot(till, "flip-recovered");
    await tap(till, "OK");
    await sees(till, ".note.good", "was recovered for you");
    await shot(till, "recovered");
    await until(async () => (await stall.call(`payments/${id}`)).final);
    await sees(till, "main .note", /They owe you .?5\.00.*tell the agency/);
    await tap(till, "Done");
    await sees(till, ".gauge", /includes .?5\.00.? that you lost/);
    await sees(till, ".part.final", "50.01");
    await sees(till, ".sum.recovered", "50.00");
    await shot(till, "home-recovered");
    await tap(till, "العربية");
    await sees(till, ".history .why", "استُرد لك");
    await shot(till, "home-recovered-arabic");
    await till.locator(".gauge").tap();
    await tap(till, "حفظ");
    await until(async () => (await stall.call("wallet")).money.lost === 0);

    await sees(purse, "#flips", /They got .?50\.00/);
    await tap(purse, "See it");
    await tap(purse, /Pay the missing .?5\.00/);
    await sees(purse, ".debt [role=alert]", "too little final money");
    await shot(purse, "debt");
    await stall.pay(payer, 2000);
    await until(async () => (await payer.call("wallet")).money.final === 2000);
    await tap(purse, /Pay the missing .?5\.00/);
    await sees(purse, ".note.good", /5\.00.* has been paid again. Nothing is owed/);
    await purse.reload();
    await sees(purse, ".note.good", "Nothing is owed");
    assert.equal(await purse.locator(".debt").count(), 0);
    await until(async () => (await stall.call("wallet")).money.final === 5001 - 2000 + 500);
    await tap(till, "English");
    await sees(till, ".history .rejected .why", "Nothing is owed");
    await till.locator(".history li.in a", { hasText: "Hand nothing over" }).tap();
    await sees(till, ".banner", "Repayment");
    await shot(till, "repayment");
  });

  test("a retry after the phone has lost its disk says that it may have been paid", async (t) => {
    const { rig, stall, resident } = await market(t);
    const purse = await rig.open(resident.link);
    await payAndLoseTheAnswer(purse, stall, "4");
    await resident.stop("SIGKILL");
    for (const name of readdirSync(join(rig.dir, resident.data))) if (name !== "api-token") rmSync(join(rig.dir, resident.data, name), { recursive: true });
    await resident.start([stall]);
    await resident.waitsThenOverrules();
    await resident.ready();
    await purse.locator("button.sign").tap();
    await sees(purse, "[role=alert]", "You may have paid this already");
    await shot(purse, "maybe-paid");
    assert.equal((await paymentsMade(resident)).length, 1);
    await tap(purse, "This is another");
    await sees(purse, ".banner", "Paid");
    assert.equal((await paymentsMade(resident)).length, 2);
  });

  test("a restored phone shows no balance and signs nothing until it has caught up", async (t) => {
    const { rig, stall, resident } = await market(t);
    for (let cents = 1; cents <= 25; cents++) await resident.pay(stall, cents);
    const phrase = rig.run("key phrase --key net/keys/1.key");
    await resident.stop("SIGKILL");
    rig.run(`key restore --network net/network.json --key found.key --peer ${stall.at}`, phrase);
    const found = await rig.phone(1, { side: null, key: "found.key" });
    const purse = await rig.open(found.link);
    await sees(purse, "#notices", "You cannot pay yet");
    assert.equal(await purse.locator(".total").innerText(), "…");
    await shot(purse, "restored");

    await found.stop();
    await found.start([stall]);
    await found.waitsThenOverrules();
    await sees(purse, ".total", "46.75");
    await purse.locator(".history li").nth(19).waitFor();
    await tap(purse, "Show older");
    await sees(purse, ".history li:last-child", "Relief agency");
    assert.equal(await purse.locator(".history li").count(), 26);
    // Neither the node nor this new browser can tell this from a retry of her forgotten 0.01. She is asked once.
    await found.ready();
    await toConfirm(purse, stall, "0.01");
    await purse.locator("button.sign").tap();
    await sees(purse, "[role=alert]", "You may have paid this already");
    assert.equal((await paymentsMade(found)).length, 25);
    await tap(purse, "This is another");
    await sees(purse, ".banner", "Paid");
    assert.equal((await stall.call(`accounts/${found.address}`)).forked, false);
  });

  test("two phones with no version in common each say which needs an update, in each language", async (t) => {
    const rig = new Rig(t);
    rig.forge(GRANTS, [1, 2]);
    const older = await rig.phone(1);
    const newer = await rig.phone(2, { peers: [older], flags: ["--pretend-version 999"] });
    for (const [phone, english, arabic] of [
      [older, "on this phone is too old", "على هذا الهاتف قديم"],
      [newer, "on a phone nearby is too old", "على هاتف قريب قديم"],
    ]) {
      const page = await rig.open(phone.link);
      await sees(page, "#notices", english);
      await tap(page, "العربية");
      await sees(page, "#notices", arabic);
    }
  });

  test("in Arabic the page runs from the right, and takes Arabic digits", async (t) => {
    const { rig, stall, resident } = await market(t);
    await stall.pay(resident, 725);
    const till = await rig.open(stall.link, { ...PHONE, viewport: { width: 320, height: 640 } });
    await tap(till, "العربية");
    await sees(till, ".history li.out", "مؤقت");
    const [pay, request] = await Promise.all(["ادفع", "استلم"].map((name) => till.getByRole("link", { name }).boundingBox()));
    assert.ok(pay.x > request.x);
    await shot(till, "home-arabic");
    await tap(till, "استلم");
    await till.getByLabel("كم المبلغ؟").fill("١٢٫٥");
    await tap(till, "اعرض رمزي");
    await sees(till, ".request", "amount=1250");
    await resident.payCode(await codeOn(till));
    await sees(till, ".banner.accept", "سلّم البضاعة");
    await shot(till, "hand-it-over-arabic");
  });

  test("another site's page cannot spend, even with the token, and a page without it is locked", async (t) => {
    const { rig, stall, resident } = await market(t);
    const site = createServer((_, answer) => answer.end("<p>Free rice")).listen(0, "127.0.0.1");
    t.after(() => site.close());
    await once(site, "listening");
    const page = await rig.open(resident.link);
    await sees(page, ".total", "50.00");
    await page.goto(`http://127.0.0.1:${site.address().port}/`);
    const outcomes = await page.evaluate(([url, token, to]) => {
      const headers = { Authorization: `Bearer ${token}`, "Idempotency-Key": "theft" };
      const order = { method: "POST", headers, body: JSON.stringify({ to, amount: 1 }), credentials: "include" };
      return Promise.allSettled(["cors", "no-cors"].map((mode) => fetch(url, { ...order, mode }))).then((all) => all.map(({ status }) => status));
    }, [`http://${resident.at}/v1/payments`, resident.token, stall.address]);
    assert.deepEqual(outcomes, ["rejected", "rejected"]);
    await page.goto(`http://${resident.at}/#/confirm?key=theft&to=${stall.address}&amount=1`);
    await sees(page, ".balance", "50.00");
    assert.deepEqual(await paymentsMade(resident), []);
    await sees(await rig.open(`http://${resident.at}/`), "#notices", "This page is locked");
  });

  test("a link with a false token does not log the owner out, and a true one replaces a stale token", async (t) => {
    const rig = new Rig(t);
    rig.forge(GRANTS, [1]);
    const resident = await rig.phone(1);
    const page = await rig.open(resident.link);
    await sees(page, ".total", "50.00");
    const arrive = async (link) => {
      await page.goto("about:blank");
      await page.goto(link);
      await sees(page, ".total", "50.00");
      assert.equal(await page.evaluate(() => sessionStorage.getItem("token")), resident.token);
    };
    for (const junk of ["x", "%0A", "%D8%B3", "y".repeat(500_000)]) await arrive(`http://${resident.at}/#token=${junk}`);
    await page.evaluate(() => sessionStorage.setItem("token", "stale"));
    await arrive(resident.link);
  });
});
