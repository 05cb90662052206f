// The payments that this browser has drafted, and which of them may have been signed without the owner having seen it.
//
// Each order is stored under its own idempotency key, so no other order or tab overwrites it. One that was sent stays
// unanswered until its payment has been on the screen, or the owner cancels it once it is known to be unpaid.

import { callOnce } from "../common/api.js";
import { randomKey, recall, remember, state } from "./state.js";
import { saved } from "./storage.js";

const KEPT_MS = 24 * 3600_000;
// A wallet on a restored disk has forgotten which requests it has paid.
const SALES_KEPT_MS = 30 * KEPT_MS;

const nameOf = (key) => `order ${key}`;

/** `{ key, to, amount, request, words, time, tries, isSeen, isCancelled }`. `tries` counts the calls that may have signed, and `time` is the last. */
export const orderOf = (key) => recall(nameOf(key), null);

/** Stores an order, with these changes to what is stored of it. */
export function update(order, changes) {
  const updated = { ...order, ...orderOf(order.key), ...changes };
  remember(nameOf(order.key), updated);
  return updated;
}

export const forget = ({ key }) => remember(nameOf(key), null);

const isUnanswered = ({ tries, isSeen }) => tries > 0 && !isSeen;

function orders() {
  // An earlier version of the page kept one unanswered order.
  const single = recall("unanswered", null);
  if (single) {
    update(single, { tries: 1, time: Date.now() });
    remember("unanswered", null);
  }
  const names = Object.keys(localStorage).map((name) => name.split(" "));
  const keys = names.filter(([kind, , owner]) => kind === "order" && owner === state.wallet.address).map(([, key]) => key);
  return keys.map(orderOf).filter(Boolean);
}

/** Latest first. */
export const unanswered = () => orders().filter(isUnanswered).sort((a, b) => b.time - a.time);

const isTriedSale = ({ request, tries }) => Boolean(request) && tries > 0;

/** Whether this browser may have paid something towards an order's request. */
export const hasTriedRequest = ({ to, request }) => orders().some((other) => isTriedSale(other) && other.to === to && other.request === request);

/** Stores a new order. */
export function draft(to, amount, request, words) {
  orders().filter((order) => !isUnanswered(order) && Date.now() - order.time > (isTriedSale(order) ? SALES_KEPT_MS : KEPT_MS)).forEach(forget);
  return update({ key: randomKey(), to, amount, request, words, time: Date.now(), tries: 0, isSeen: false });
}

/** Calls `/v1/PATH` with an order. */
const submit = (path, { key, to, amount, request, words }, distinct_from) =>
  callOnce(path, { body: { to, amount, request, words, distinct_from }, headers: { "Idempotency-Key": key } });

/** Pays an order. It is saved first, so that it is not forgotten if the node stops before it answers. */
export async function sign(order, distinctFrom) {
  await saved();
  return submit("payments", order, distinctFrom);
}

/**
 * What became of an order, with nothing signed: `{ id }` if it was paid, `{ earlier }` if that payment may be it, or
 * `{ isUnpaid: true }`. Throws if the node cannot tell yet.
 */
export async function outcome(order) {
  try {
    return { id: (await submit("orders/find", order)).id };
  } catch (error) {
    if (error.code === "maybe-paid") return { earlier: error.earlier };
    if (error.status === 404 || ["request-paid", "over-request", "request-unread"].includes(error.code)) return { isUnpaid: true };
    throw error;
  }
}
