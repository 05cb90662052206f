// The README's first command, and all that a visitor can then do on the simulator's page.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { PHONE, Rig, shot, until } from "./rig.js";

const DESK = { viewport: { width: 1280, height: 720 } };

// Fluent puts invisible marks of direction around each value in a text.
const words = (text) => new RegExp(text.replaceAll(" ", "[ \u2068\u2069]+"));
const button = (page, name) => page.getByRole("button", { name, exact: true });
const sees = (page, selector, text) => page.locator(selector, { hasText: words(text) }).first().waitFor();
const counts = (page, selector, number) => until(async () => (await page.locator(selector).count()) === number);
const look = (page) => page.evaluate(async () => (await import("/assets/common/api.js")).call("mesh"));
/** How many nodes outside the ledger judge one of the two payments: full nodes, the cheat's phones and its payee. */
const judges = ({ nodes, spend }, side, valley) =>
  nodes.filter((node, at) => node.valley && (!valley || node.valley === valley) && (!node.light || node.address === nodes[spend.payments[side].phone].address || at === spend.payments[side].payee)).length;
/** Waits until each valley believes its own payment of a new double spend. */
async function seesTheSplit(page) {
  await until(async () => (await look(page)).spend.stage === "staged");
  const mesh = await look(page);
  await counts(page, ".node.side-a:not(.is-final)", judges(mesh, 0, 1));
  await counts(page, ".node.side-b:not(.is-final)", judges(mesh, 1, 2));
}
/** Twelve accounts were granted 50.00 each. */
const showsTheConsole = async (page) => {
  await sees(page, "body", "600.00");
  assert.equal(await page.title(), "Kestrel console");
};

/** Chooses a node, and opens its own page. */
async function visit(page, name) {
  await button(page, name).click();
  await sees(page, "#chosen h2", name);
  const [opened] = await Promise.all([page.context().waitForEvent("page"), page.getByRole("link", { name: /^Open the/ }).click()]);
  return opened;
}

test("the story leaves a mesh to play with", async (t) => {
  const rig = new Rig(t);
  const sim = rig.spawn("sim --stay --out run", ["ignore", "pipe", "pipe"]);
  let [printed, complaints] = ["", ""];
  sim.stderr.on("data", (text) => (complaints += text));
  for await (const line of createInterface(sim.stdout)) {
    printed += `${line}\n`;
    if (line.startsWith("Ctrl-C")) break;
  }
  assert.match(printed, /14 of 14 devices hold proof[^]*The check[^]*The map/, printed + complaints);
  const [map, ...others] = printed.match(/http:\S+/g);
  const page = await rig.open(map, DESK);

  await t.test("the map shows every node, and is locked without its token", async () => {
    await sees(page, "#agreement", "All 5 running full nodes agree");
    await counts(page, ".node", 15);
    await counts(page, ".node.light", 10);
    await shot(page, "sim-calm");
    assert.equal((await fetch(new URL("/v1/double-spend", map), { method: "POST" })).status, 401);
    await sees(await rig.open(new URL("/", map).href, DESK), "#notices", "This page is locked");
  });

  await t.test("the printed links open two wallets and the console", async () => {
    assert.equal(others.length, 3);
    assert.match(printed, /The ledger's console +http/);
    for (const link of others.slice(0, 2)) await (await rig.open(link)).getByRole("link", { name: "Get paid" }).waitFor();
    await showsTheConsole(await rig.open(others[2], DESK));
  });

  await t.test("a link is cut and healed, by mouse or by keyboard", async () => {
    const uplink = (verb) => page.getByRole("button", { name: words(`${verb} the link.*Gateway 1.*Ledger`) });
    await uplink("Cut").click();
    await counts(page, ".link.cut", 1);
    await uplink("Heal").press("Enter");
    await counts(page, ".link.cut", 0);
  });

  await t.test("a killed phone misses a double spend, and agreement spreads when the links return", async () => {
    await button(page, "Stage a double spend").click();
    await seesTheSplit(page);
    await counts(page, ".node.has-proof", 0);
    await sees(page, "#agreement", "3 different views");
    await button(page, "Asha").click();
    await shot(page, "sim-split");

    const { nodes, links, spend } = await look(page);
    const lower = spend.payments[0].id < spend.payments[1].id ? 0 : 1;
    const onRidge = links.filter(({ ends: [a, b] }) => nodes[a].valley !== nodes[b].valley).flatMap(({ ends }) => ends);
    const loser = spend.payments[1 - lower].payee;
    const victim = nodes.find(
      ({ role, valley }, node) => role === "phone" && valley === nodes[loser].valley && node !== loser && !onRidge.includes(node),
    );
    // Nobody knows this cheat yet, so the payee who will lose is told to hand over the goods.
    const stall = await rig.open(nodes[loser].page);
    await stall.locator(`.history a[href$="${spend.payments[1 - lower].id}"]`).tap();
    await sees(stall, ".banner.accept", "Hand it over");
    await stall.close();
    await button(page, victim.person).click();
    await button(page, "Kill").click();
    await counts(page, ".node.down", 1);
    await assert.rejects(fetch(victim.page));

    const winners = `.node.side-${"ab"[lower]}`;
    await button(page, "Heal the ridge").click();
    await page.locator(".node.has-proof").nth(1).waitFor();
    await shot(page, "sim-spreading");
    await counts(page, ".node.has-proof:not(.light)", 4);
    await counts(page, winners, judges({ nodes, spend }, lower));
    await counts(page, ".node.is-final", 0);
    await shot(page, "sim-agreed");

    await page.getByRole("checkbox", { checked: true }).click();
    await until(async () => !(await look(page)).slow);
    await button(page, "Restart").click();
    await button(page, "Heal the uplinks").click();
    await counts(page, `${winners}.is-final`, judges({ nodes, spend }, lower) + 1);
    await sees(page, "#agreement", "All 5 running full nodes agree");
    await sees(page, "#spend", `never judge it: ${nodes.length - judges({ nodes, spend }, lower) - 1}`);
    await shot(page, "sim-final");

    const wallet = await visit(page, nodes[loser].person);
    await sees(wallet, "body", "Rejected");
    await wallet.close();
  });

  await t.test("the ledger's console opens from the map", async () => {
    const console = await visit(page, "Ledger");
    await showsTheConsole(console);
    const code = await page.locator(".node", { hasText: "Victor" }).locator(".kind").first().textContent();
    await sees(console, ".person", code);
    await console.close();
  });

  await t.test("it can be staged again, and fits a phone, right to left", async () => {
    const small = await rig.open(map, { ...PHONE, locale: "ar" });
    await small.locator("#spend button").tap();
    await counts(small, ".node.is-final", 0);
    await seesTheSplit(small);
    await sees(small, "#spend .note", "انكشف");
    await shot(small, "sim-arabic");
  });

  await t.test("Ctrl-C ends every node, and leaves the record as it was judged", async () => {
    sim.kill("SIGINT");
    assert.deepEqual(await once(sim, "exit"), [0, null]);
    for (const link of others) await assert.rejects(fetch(link));
    await sees(page, "#notices", "not answering");
    assert.equal(complaints, "");
    rig.run("sim --check run");
  });
});
