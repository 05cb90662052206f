// "Hand it over" is said once for a payment. A screen asks the node before it shows that or "Risky", and the node records it.
//
// This browser keeps a short record of its own, for a node that has gone back to an old disk.

import { call } from "../common/api.js";
import { randomKey, recall, remember } from "./state.js";

/** @typedef {{advice: string, time: ?number}} ServedBefore */
/** @typedef {{advice: ?string, earlier: ?ServedBefore}} Serving */
/** @typedef {{id: string, sale: string, screen?: string} & ServedBefore} Shown `sale` is the key of a request, or else the payment's id. */

const MOST_SHOWN = 1000;

/**
 * The key under which this tab asks. It lasts while the tab stays on one sale, and across a reload. It is in the tab's
 * storage only while no page is loaded, so a duplicate of the tab gets none.
 * @type {?{sale: string, key: string}}
 */
let screen = null;
addEventListener("pagehide", () => sessionStorage.setItem("screen", JSON.stringify(screen)));
addEventListener("pageshow", takeScreen);
// By the time that this runs, the address may have come back.
addEventListener("hashchange", ({ newURL }) => dropScreenIfLeft(newURL.replace(/^[^#]*/, "")));
takeScreen();

function takeScreen() {
  screen ??= JSON.parse(sessionStorage.getItem("screen") ?? "null");
  sessionStorage.removeItem("screen");
  dropScreenIfLeft(location.hash);
}

/** @param {string} hash */
function dropScreenIfLeft(hash) {
  const parameters = new URLSearchParams(hash.split("?")[1]);
  const isNewLink = hash.startsWith("#token");
  if (!isNewLink && (parameters.get("key") ?? parameters.get("id")) !== screen?.sale) screen = null;
}

/** @param {string} sale */
function keyFor(sale) {
  if (screen?.sale !== sale) screen = { sale, key: randomKey() };
  return screen.key;
}

/** @type {(advice: ?string) => boolean} */
const mayHandOver = (advice) => advice === "accept" || advice === "risky";

/**
 * What to show for a request, whose advice was `advice` a moment ago.
 * @param {{key: string, amount?: string}} request
 * @param {{advice: ?string, payments: {id: string}[]}} sale
 * @returns {Promise<Serving>}
 */
export async function serveRequest({ key, amount }, { advice, payments }) {
  if (!mayHandOver(advice)) return { advice, earlier: null };
  const body = { screen: keyFor(key), amount: amount ? Number(amount) : null };
  const serving = await call(`requests/${encodeURIComponent(key)}/served`, { method: "PUT", body });
  return withOwnRecord(serving, payments.map(({ id }) => id), key, body.screen);
}

/**
 * The same for one payment. `sale` is the key of the request beside which it is pointed out.
 * @param {{id: string, advice: ?string}} payment
 * @param {string} [sale]
 * @returns {Promise<Serving>}
 */
export async function servePayment({ id, advice }, sale = id) {
  if (!mayHandOver(advice)) return { advice, earlier: null };
  const body = { screen: keyFor(sale), at_best_risky: advice === "risky" };
  const serving = await call(`history/${encodeURIComponent(id)}/served`, { method: "PUT", body });
  return withOwnRecord(serving, [id], id, body.screen);
}

/** @type {() => Shown[]} */
const allShown = () => recall("answers-shown", []);

/**
 * @param {Serving} serving
 * @param {string[]} ids
 * @param {string} sale
 * @param {string} key
 * @returns {Serving}
 */
function withOwnRecord(serving, ids, sale, key) {
  if (!serving.advice || !mayHandOver(serving.advice)) return serving;
  const others = allShown().filter((shown) => ids.includes(shown.id) && shown.screen && shown.screen !== key);
  const forgotten = others.find(({ advice }) => advice === "accept") ?? others[0];
  const earlier = serving.earlier ?? forgotten ?? null;
  if (!earlier) {
    for (const id of ids) note({ id, sale, screen: key, advice: serving.advice, time: Math.floor(Date.now() / 1000) });
  }
  return { advice: serving.advice, earlier };
}

/** @param {Shown} shown */
function note(shown) {
  const all = allShown();
  const isSame = (/** @type {Shown} */ other) => other.id === shown.id && other.sale === shown.sale;
  const held = all.find(isSame);
  if (held && (held.advice === "accept" || held.advice === shown.advice || shown.advice === "wait")) return;
  remember("answers-shown", [...all.filter((other) => !isSame(other)), shown].slice(-MOST_SHOWN));
}

/**
 * A sale has counted a payment, and has no answer yet.
 * @param {string} sale
 * @param {string} id
 */
export const noteWaiting = (sale, id) => note({ id, sale, advice: "wait", time: null });

/** @param {string} sale */
export const wasAnswered = (sale) => allShown().some((shown) => shown.sale === sale && shown.screen);

/**
 * The payments with which an unfinished sale has waited. A node that has lost its disk no longer knows that it counted them.
 * @param {string} sale
 */
export const waitedWith = (sale) => (wasAnswered(sale) ? [] : allShown().filter((shown) => shown.sale === sale).map(({ id }) => id));
