// Phones with no radio. Each sees the other's real screen, as a film that Chromium takes for its camera.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { PHONE, Rig, codeOn, sees, shot, tap, until } from "./rig.js";

const TODAY = Math.floor(Date.now() / 1000) - 3 * 3600;
/** A frame is filmed only if the page has shown it for so long. */
const LEGIBLE_MS = 100;

/** Light wallets that have had their grants, and are then cut off from everything, each other included. */
async function apart(t, accounts) {
  const flags = ["--use-fake-ui-for-media-stream", "--use-fake-device-for-media-stream"];
  const rig = new Rig(t, flags);
  rig.film = join(rig.dir, "camera.y4m");
  flags.push(`--use-file-for-fake-video-capture=${rig.film}`);
  rig.forge([...accounts, 9].map((account) => `${TODAY},all,0,${account},5000,1`), [...accounts, 9]);
  const phones = await Promise.all(accounts.map((account) => rig.phone(account, { side: null, flags: ["--light"] })));
  const ledger = await rig.ledger();
  const gateway = await rig.phone(9, { peers: [ledger, ...phones] });
  for (const phone of phones) await until(async () => (await phone.call("wallet")).money?.final === 5000);
  await Promise.all([gateway.stop(), ledger.stop()]);
  for (const phone of phones) await until(async () => (await phone.call("wallet")).peers === 0);
  return [rig, ...phones];
}

/**
 * Points the camera at a page, until each frame that is to be seen there has been filmed.
 * A screenshot can take longer than a frame is shown, so each frame is held in its place meanwhile.
 */
async function film(rig, page, count = 1) {
  const frames = await page.evaluateHandle(() => new Map());
  const seenAll = ([frames, count]) => {
    const code = document.querySelector(".qr");
    if (code && code === frames.lastSeen) frames.set(code.innerHTML, code.cloneNode(true));
    frames.lastSeen = code;
    return frames.size === count;
  };
  await page.waitForFunction(seenAll, [frames, count], { polling: LEGIBLE_MS });
  const pictures = [];
  for (let at = 0; at < count; at++) {
    const place = await frames.evaluateHandle((frames, at) => {
      const place = document.querySelector(".qr").parentNode;
      place.replaceChildren([...frames.values()][at]);
      return Object.assign(place, { replaceChildren() {} });
    }, at);
    pictures.push(await stillPicture(page));
    await place.evaluate((place) => delete place.replaceChildren);
  }
  await rig.writeFilm(rig.film, pictures);
}

/** A screenshot of a page that has finished drawing. */
async function stillPicture(page) {
  let last = await page.screenshot();
  return until(async () => {
    const before = last;
    last = await page.screenshot();
    return last.equals(before) && last;
  });
}

/** Films the answer that a page shows to a code. */
async function filmReply(rig, page) {
  await page.waitForURL(/#\/reply/);
  await film(rig, page, await page.evaluate(() => JSON.parse(sessionStorage.getItem("reply")).reply.length));
}

async function ask(till, amount) {
  await till.getByLabel("How much?").fill(amount);
  await tap(till, "Show my code");
  await till.locator(".qr").waitFor();
}

test("a restarted phone catches up, pays and gets its receipt through cameras alone", async (t) => {
  const [rig, resident, stall] = await apart(t, [1, 2]);
  await resident.stop("SIGKILL");
  await resident.start();
  const [purse, till] = await Promise.all([rig.open(resident.link), rig.open(stall.link)]);
  await tap(till, "Get paid");
  await ask(till, "12.50");

  await tap(purse, "Catch up with a code");
  await film(rig, purse, (await resident.call("wallet/code")).frames.length);
  await tap(till, "Scan their payment");
  await filmReply(rig, till);
  await sees(till, "main", "It is not a payment");
  await tap(purse, "Scan their answer");
  await sees(purse, ".part.final", "50.00");
  await sees(purse, ".note.good", "Their answer has reached this phone");
  await resident.ready();

  await tap(till, "Next");
  await sees(till, ".request", "kestrel:");
  await film(rig, till);
  await tap(purse, /^Pay$/);
  await tap(purse, "Scan a code");
  await purse.locator("button.sign:enabled").tap();
  await sees(purse, "main", "no other phone is near");
  const [{ id }] = (await resident.call("history")).payments;
  await tap(purse, "Show it to them");
  const { frames } = await resident.call(`history/${id}/code`);
  assert.ok(frames.length > 1, "the code is not animated");
  await film(rig, purse, frames.length);
  await shot(purse, "code-payment");
  await tap(till, "Scan their payment");
  await filmReply(rig, till);
  await shot(till, "code-receipt");
  assert.equal((await resident.call(`payments/${id}`)).saved, false);
  await tap(purse, "Scan their receipt");
  await sees(purse, ".banner.paid", "12.50");
  assert.equal((await resident.call(`payments/${id}`)).saved, true);
  await tap(till, "Next");
  await sees(till, ".banner.accept", "12.50");
  await sees(till, ".checks .unchecked", "No agency-approved phone has checked");

  // The same code buys nothing from the next sale.
  await tap(till, "Next customer");
  await ask(till, "12.50");
  await tap(purse, "Show it to them");
  await film(rig, purse, frames.length);
  await tap(till, "Scan their payment");
  await sees(till, "main", "had that payment already");
  await tap(till, "Next");
  await sees(till, "main", "Not paid yet");
  for (const phone of [resident, stall]) assert.equal((await phone.call("status")).peers, 0);
});

test("a stall that has started with no radio is told that the money came, and its receipt catches it up", async (t) => {
  const [rig, resident, stall] = await apart(t, [1, 2]);
  await stall.stop("SIGKILL");
  await stall.start();
  const [purse, till] = await Promise.all([rig.open(resident.link), rig.open(stall.link)]);
  await tap(till, "Get paid");
  await ask(till, "6.60");
  const { id } = await resident.payCode(await codeOn(till));
  await purse.locator(".history a", { hasText: "6.60" }).tap();
  await tap(purse, "Show it to them");
  await film(rig, purse, (await resident.call(`history/${id}/code`)).frames.length);
  await tap(till, "Scan their payment");
  await filmReply(rig, till);
  await tap(till, "Next");
  await till.locator(".qr").waitFor();
  assert.doesNotMatch(await till.locator("main").innerText(), /Not paid yet/);
  await sees(till, "main .note", /6\.60.* came in.*must catch up/);

  await tap(purse, "Scan their receipt");
  await filmReply(rig, purse);
  assert.equal((await resident.call(`payments/${id}`)).saved, true);
  await tap(till, "Scan their payment");
  await tap(till, "just after this phone started");
  await tap(till, "It is this customer’s");
  await sees(till, ".banner.accept", "6.60");
});

test("a damaged, foreign or oversized code gets its own message", async (t) => {
  const [rig, resident, stall, other] = await apart(t, [1, 2, 3]);
  const { id } = await resident.payCode((await other.call("request?amount=300")).text);
  const { frames } = await resident.call(`history/${id}/code`);
  const [till, screen] = await Promise.all([rig.open(stall.link), rig.open(resident.link, PHONE)]);
  await tap(till, "Get paid");
  await ask(till, "3");
  for (const [texts, message] of [
    [["https://example.org"], "not a Kestrel payment or receipt"],
    [[(await other.call("request?amount=300")).text], "not a Kestrel payment or receipt"],
    [[frames[0].slice(0, -2)], "That code is damaged"],
    [[frames[0].replace(/1-\d+/, "1-99999")], "too much for a code"],
    [frames, "meant for another phone"],
  ]) {
    await screen.evaluate(async (texts) => {
      const { qrCode } = await import("/assets/common/qr.js");
      document.body.replaceChildren(qrCode(texts, new AbortController().signal));
    }, texts);
    await film(rig, screen, texts.length);
    await tap(till, "Scan their payment");
    await sees(till, "[role=alert]", message);
    await tap(till, "Back");
    await sees(till, "main", "Not paid yet");
  }
});

test("a camera that is busy, missing, taken away or blank at first is tried again", async (t) => {
  const [rig, resident, stall] = await apart(t, [1, 2]);
  const [purse, till] = await Promise.all([rig.open(resident.link), rig.open(stall.link)]);
  await tap(till, "Get paid");
  await ask(till, "12.50");
  await film(rig, till);
  await purse.evaluate(() => {
    const refusal = (name) => () => Promise.reject(new DOMException("no camera", name));
    const blank = async () => new MediaStream([new window.MediaStreamTrackGenerator({ kind: "video" })]);
    const takenAway = async () => {
      const canvas = document.createElement("canvas");
      const camera = canvas.captureStream();
      const filming = setInterval(() => {
        canvas.getContext("2d").fillRect(0, 0, 1, 1);
        if (!document.querySelector("video").videoWidth) return;
        camera.getTracks()[0].stop();
        clearInterval(filming);
      }, 50);
      return camera;
    };
    window.faults = [refusal("NotReadableError"), refusal("NotFoundError"), takenAway, blank];
    navigator.mediaDevices.getUserMedia = () => {
      if (window.faults.length === 1) delete navigator.mediaDevices.getUserMedia;
      return window.faults.shift()();
    };
  });
  await tap(purse, /^Pay$/);
  await tap(purse, "Scan a code");
  await sees(purse, "button.sign:enabled", "12.50");
  assert.equal(await purse.evaluate(() => window.faults.length), 0);
});
