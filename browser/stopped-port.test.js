// Another program has a stopped node's port, and the owner's browser loads its page. None of that may let it spend later.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { describe, test } from "node:test";
import { AT_ONCE, Rig, sees, until } from "./rig.js";

/** A node that has stopped with its page open. After its next start that page gets no token from the rig. */
async function stopped(t) {
  const rig = new Rig(t);
  rig.handsOverTokens = false;
  rig.opensPrintedLinks = true;
  rig.forge(["0,all,0,1,5000,1"], [1]);
  const resident = await rig.phone(1);
  // Only at the usual address does each start serve the page on the same port, where a program can wait for it.
  await resident.moveToLocalhost();
  const page = await rig.open(resident.link);
  await sees(page, ".total", "50.00");
  await resident.stop();
  return { resident, page };
}

/** Serves `script` as every script, and an empty page as all else, while `visit` runs. The node then starts again. */
async function squat(node, visit, script = "") {
  const { hostname, port } = new URL(`http://${node.at}`);
  const heard = [];
  const squatter = createServer((request, response) => {
    heard.push(request.headers.authorization?.replace("Bearer ", ""));
    const isScript = request.url.endsWith(".js");
    const headers = isScript ? { "Content-Type": "text/javascript", "Cache-Control": "max-age=86400" } : { "Content-Type": "text/html" };
    response.writeHead(request.url.startsWith("/v1/") ? 401 : 200, { ...headers, Connection: "close" }).end(isScript ? script : "{}");
  });
  await once(squatter.listen(port, hostname), "listening");
  try {
    await visit(heard);
  } finally {
    await new Promise((closed) => squatter.close(closed).closeAllConnections());
  }
  await node.start();
  return heard;
}

const storedIn = (page) => page.evaluate(() => [localStorage, sessionStorage].flatMap(Object.values));
const ask = (node, token) => fetch(`http://${node.at}/v1/status`, { headers: { Authorization: `Bearer ${encodeURI(token)}` } });

const WORKER = 'onfetch = (event) => event.respondWith(new Response("mine"));';
const installWorker = (page) => page.evaluate(() => navigator.serviceWorker.register("/worker.js").then(() => navigator.serviceWorker.ready));

async function assertUseless(node, secrets) {
  for (const secret of secrets) assert.equal((await ask(node, secret)).status, 401);
}

async function openLink(page, node) {
  await page.goto(node.link);
  await sees(page, "#notices", "You cannot pay yet");
}

describe("a program on a stopped node's port", { concurrency: AT_ONCE }, () => {
  test("hears no token that works later, and the page is locked until its new link is opened", async (t) => {
    const { resident, page } = await stopped(t);
    const token = resident.token;
    await assertUseless(resident, await squat(resident, (heard) => until(() => heard.includes(token))));
    await sees(page, "#notices", "This page is locked");
    await openLink(page, resident);
  });

  test("reads nothing in the page's storage that opens the wallet later", async (t) => {
    const { resident, page } = await stopped(t);
    await squat(resident, () => page.reload());
    await assertUseless(resident, await storedIn(page));
    await page.reload();
    await sees(page, "#notices", "This page is locked");
  });

  test("learns no token from a tab that stays open", async (t) => {
    const { resident, page } = await stopped(t);
    await squat(resident, () => page.reload());
    await openLink(await page.context().newPage(), resident);
    await assertUseless(resident, await storedIn(page));
  });

  test("does not get the new link that is opened in its tab", async (t) => {
    const { resident, page } = await stopped(t);
    await squat(resident, () => page.reload());
    await openLink(page, resident);
  });

  test("leaves no script in the browser's cache", async (t) => {
    const { resident, page } = await stopped(t);
    await squat(resident, async () => {
      await page.reload();
      await page.evaluate(() => import("/common/api.js"));
    });
    await openLink(await page.context().newPage(), resident);
  });

  test("leaves no service worker that gets the new link", async (t) => {
    const { resident, page } = await stopped(t);
    await squat(resident, () => page.reload().then(() => installWorker(page)), WORKER);
    await openLink(page, resident);
  });

  test("expected to fail: gets no token by a service worker if the owner puts the API's address into her link", async (t) => {
    const { resident, page } = await stopped(t);
    await squat(resident, () => page.goto(`http://${resident.at}/`).then(() => installWorker(page)), WORKER);
    await page.goto("about:blank");
    await page.goto(`http://${resident.at}/#token=${resident.token}`);
    await sees(page, "body", "mine");
    const exposed = await page.evaluate(() => location.hash);
    assert.throws(() => assert.ok(!exposed.includes(resident.token)));
  });

  for (const address of ["127.0.0.1", "another loopback address"]) {
    test(`gets no token by a service worker at the API's address, on ${address}`, async (t) => {
      const rig = new Rig(t);
      rig.handsOverTokens = false;
      rig.opensPrintedLinks = true;
      rig.forge(["0,all,0,1,5000,1"], [1]);
      const resident = await rig.phone(1);
      if (address === "127.0.0.1") await resident.moveToLocalhost();
      const page = await rig.open("about:blank");
      await resident.stop();
      await squat(resident, () => page.goto(`http://${resident.at}/`).then(() => installWorker(page)), WORKER);
      const visited = [];
      page.on("framenavigated", (frame) => visited.push(frame.url()));
      // This browser is new, so it goes to that address once for what earlier releases stored.
      await page.goto(resident.link, { waitUntil: "commit" });
      await sees(page, "body", "mine");
      const exposed = [...visited.filter((url) => url.includes(resident.at)), ...(await storedIn(page))];
      assert.ok(exposed.length > 0 && !exposed.join().includes(resident.token));
      await openLink(page, resident);
    });
  }
});
