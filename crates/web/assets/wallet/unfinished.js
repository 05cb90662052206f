// The sales for which no tab has yet said "Hand it over" or "Risky". They outlast a restart and "Next customer".
//
// The node knows which payments a sale has counted, but not what the owner has seen. A sale that is missing here is taken
// for a served one, so a loss of the browser's storage never hands goods over twice.

import { randomKey, recall, remember } from "./state.js";

/**
 * `name` is the request's name in its code, and `lastShown` the last payment on the screen before the sale began.
 * @typedef {{key: string, amount: ?(number | string), name?: ?string, lastShown?: string}} Unfinished
 */

const MOST_UNFINISHED = 1000;

/** @type {() => Unfinished[]} */
const all = () => recall("unfinished", []);

/** @type {(key: string) => Unfinished | undefined} */
export const unfinished = (key) => all().find((sale) => sale.key === key);

/**
 * @param {string} key
 * @param {?(number | string)} amount
 */
export function begin(key, amount) {
  remember("unfinished", [...all(), { key, amount, lastShown: recall("shown", []).at(-1) }].slice(-MOST_UNFINISHED));
}

/**
 * @param {string} key
 * @param {?string} name
 */
export function noteName(key, name) {
  remember("unfinished", all().map((sale) => (sale.key === key ? { ...sale, name } : sale)));
}

/** @param {string} key */
export function finish(key) {
  if (unfinished(key)) remember("unfinished", all().filter((sale) => sale.key !== key));
}

/** @type {() => {key: string, answer: string}[]} */
const answers = () => recall("answers", []);

/**
 * Records that this tab has answered a sale, and returns a name for that answer. Two tabs can do so at once, since each
 * sees the other's writes a moment late. Only the last record stays.
 * @param {string} key
 */
export function noteAnswer(key) {
  const answer = randomKey();
  remember("answers", [...answers().filter((other) => other.key !== key), { key, answer }].slice(-MOST_UNFINISHED));
  return answer;
}

/** @param {string | undefined} answer */
export const isLastAnswer = (answer) => answers().some((other) => other.answer === answer);

/**
 * The unfinished sale that a payment is for, unless that is rejected. Only an open till counts one, so its note will do.
 * @param {{counted_for: ?string, note: ?{request: ?string}, direction: string, stage: string}} payment
 * @returns {Unfinished | undefined}
 */
export function unfinishedSaleOf({ counted_for: counted, note, direction, stage }) {
  const name = counted ?? note?.request;
  if (!name || direction !== "in" || stage === "rejected") return undefined;
  return all().find((sale) => sale.name === name);
}

/**
 * The payments that were on the screen before a sale began.
 * @param {string} key
 * @returns {string[]}
 */
export function shownBefore(key) {
  const [shown, sale] = [recall("shown", []), unfinished(key)];
  return sale ? shown.slice(0, shown.indexOf(sale.lastShown) + 1) : shown;
}

/**
 * The payments with which an unfinished sale has waited. A node that has lost its disk no longer knows that it counted them.
 * @param {string} key
 * @returns {string[]}
 */
export function waitedWith(key) {
  if (!unfinished(key)) return [];
  return recall("waited", []).filter((/** @type {string} */ item) => item.startsWith(`${key} `)).map((/** @type {string} */ item) => item.slice(key.length + 1));
}

/**
 * @param {string} key
 * @param {string} id
 */
export const noteWaiting = (key, id) => addOnce("waited", `${key} ${id}`);

/**
 * Whether the history has said "Hand it over" for a payment, as it does while no note ties that to a sale.
 * @param {string} id
 */
export const wasAcceptedAlone = (id) => recall("accepted", []).includes(id);

/** @param {string} id */
export const noteAcceptedAlone = (id) => addOnce("accepted", id);

/**
 * @param {string} list
 * @param {string} item
 */
function addOnce(list, item) {
  const items = recall(list, []);
  if (!items.includes(item)) remember(list, [...items, item].slice(-MOST_UNFINISHED));
}

/**
 * Whether a payment's sale was last shown as Risky. Only the owner knows if she then handed over the goods.
 * @param {string} id
 */
export const wasLeftRisky = (id) => recall("risky", []).includes(id);

/**
 * @param {string[]} ids
 * @param {boolean} isRisky
 */
export function noteRisky(ids, isRisky) {
  const others = recall("risky", []).filter((/** @type {string} */ id) => !ids.includes(id));
  remember("risky", (isRisky ? [...others, ...ids] : others).slice(-MOST_UNFINISHED));
}
