// One sale: its code, and then the answer. The node decides which payments count towards it.

import { call, returnHere } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { picture } from "../common/qr.js";
import { explain, money, t } from "../common/text.js";
import { heading, ignoreDoubleTap, person, to } from "./parts.js";
import { adviceBanner, claimOffer, earlierSale, follow, markOf, reasons } from "./payment.js";
import { noteShown, wasShown } from "./request.js";
import { oneAtATime, randomKey, state } from "./state.js";
import { begin, finish, isLastAnswer, noteAnswer, noteName, noteRisky, noteWaiting, shownBefore, unfinished, waitedWith, wasAcceptedAlone } from "./unfinished.js";

/** @typedef {{watch: (draw: () => void) => void, left: AbortSignal}} Screen */
/** @typedef {{key: string, amount?: string}} Request */
/** @typedef {{id: string, amount: number, advice: string, withheld: boolean, can_flip: boolean}} Payment */
/** @typedef {{id: string, amount: number, is_new: boolean, payment: Payment}} Arrival */
/** @typedef {{payments: Payment[], paid: number, advice: ?string, arrivals: Arrival[]}} Sale */

const MOST_POINTED_OUT = 3;

/** @param {Request} request */
const pathOf = ({ key }) => `requests/${encodeURIComponent(key)}`;

/** @type {(request: Request) => Promise<Sale>} */
export const fetchSale = (request) => call(pathOf(request) + (request.amount ? `?amount=${Number(request.amount)}` : ""), { method: "PUT" });

/** @param {?(number | string)} amount */
export function beginSale(amount) {
  const key = randomKey();
  begin(key, amount);
  serve(key);
  location.replace(to("till", { amount, key }));
}

/**
 * `isShared` says that another tab may finish it first, and `answer` is set once this one has.
 * @returns {?{key: string, shownBefore: string[], isShared: boolean, answer?: string}}
 */
const currentSale = () => JSON.parse(sessionStorage.getItem("sale") ?? "null");

/**
 * Makes an unpaid or unfinished request this tab's current sale.
 * @param {string} key
 */
function serve(key) {
  if (currentSale()?.key === key) return;
  sessionStorage.setItem("sale", JSON.stringify({ key, shownBefore: shownBefore(key), isShared: Boolean(unfinished(key)) }));
}

export const endSale = () => sessionStorage.removeItem("sale");

/**
 * Whether another tab or the history has answered a sale, or this one has moved on to another customer. So it has if it showed one of
 * these payments before the sale began, which a node on an old disk cannot know.
 * @param {string} key
 * @param {Payment[]} payments
 */
function isEarlier(key, payments) {
  const current = currentSale();
  if (current?.key !== key || payments.every(({ id }) => wasAcceptedAlone(id))) return true;
  if (current.isShared && !unfinished(key) && !isLastAnswer(current.answer)) return true;
  return payments.some(({ id }) => current.shownBefore.includes(id));
}

/** @param {AbortSignal} left */
function returnUntil(left) {
  returnHere(true);
  left.addEventListener("abort", () => returnHere(false));
}

/**
 * Shows the code until it is paid.
 * @param {Request} request
 * @param {Screen} screen
 */
export function till(request, { watch, left }) {
  const { key, amount } = request;
  if (!key) return beginSale(amount ?? null);
  // A served sale comes here if the node has lost its payment.
  if (unfinished(key)) returnUntil(left);
  const [code, progress, others, copy] = [h("div.stack"), h("div.stack"), h("div.stack", { role: "status" }), h("div.stack")];
  const showUnknown = () => show(progress, note("care", "unknown", t("advice-unknown")));
  /** @param {Arrival} arrival */
  const pointTo = (arrival) => {
    const kind = !arrival.is_new ? "maybe-old" : amount && arrival.amount !== Number(amount) ? "other-amount" : "unnamed";
    const isUndecided = !arrival.is_new && arrival.payment.advice === "wait";
    const words = t(`${isUndecided ? "undecided" : kind}-came`, { amount: money(arrival.amount) });
    return h("a.plain", { href: to("arrival", { amount, key, id: arrival.id }) }, note("care", "warning", words));
  };
  /** @param {Payment} payment */
  const pointToForgotten = ({ id, amount: cents }) =>
    h("a.plain", { href: to("payment", { id }) }, note("care", "warning", t("maybe-old-came", { amount: money(cents) })));
  const refresh = oneAtATime(async () => {
    // A payment that is counted is not pointed out again, so a tab that nobody is looking at must not ask.
    if (document.hidden) return;
    const { payments, paid, advice, arrivals } = await fetchSale(request);
    const uncounted = advice ? [] : waitedWith(key).filter((id) => !payments.some((payment) => payment.id === id));
    const unlisted = uncounted.filter((id) => !arrivals.some((arrival) => arrival.id === id));
    const forgotten = await Promise.all(unlisted.map((id) => call(`history/${encodeURIComponent(id)}`).catch(() => null)));
    if (left.aborted) return;
    if (advice) return location.replace(to("sale", { amount, key }));
    serve(key);
    for (const { id } of payments) noteWaiting(key, id);
    const unseen = arrivals.filter(({ id, is_new: isNew }) => isNew || !wasShown(id) || uncounted.includes(id));
    show(others, unseen.slice(-MOST_POINTED_OUT).reverse().map(pointTo), forgotten.filter(Boolean).map(pointToForgotten));
    const mayBePaid = uncounted.length > 0 || unseen.some((arrival) => !amount || arrival.amount === Number(amount));
    if (state.trouble) showUnknown();
    else if (paid > 0) show(progress, note("care", "wait", t("paid-in-part", { paid: money(paid), missing: money(Number(amount) - paid) })));
    else show(progress, !mayBePaid && note("plain", "wait", t("not-paid-yet")));
    if (!code.querySelector(".qr")) await drawCode(code, copy, request);
  }, left, showUnknown);
  watch(() => (state.trouble ? showUnknown() : refresh()));
  document.addEventListener("visibilitychange", refresh, { signal: left });
  const { address } = state.wallet ?? { address: "" };
  const scan = h("a.button", { href: to("scan", { only: 1, amount, key }) }, icon("scan"), t("code-scan-offer"));
  return [heading(t("request")), h("div.row.asking", {}, person(address), amount && h("p.total", {}, money(Number(amount)))), code, progress, others, scan, copy];
}

/**
 * @param {HTMLElement} code
 * @param {HTMLElement} copy
 * @param {Request} request
 */
async function drawCode(code, copy, { key, amount }) {
  const { text, ...drawing } = await call(`request?${new URLSearchParams(amount ? { key, amount } : { key })}`);
  noteName(key, new URLSearchParams(text.split("?")[1]).get("request"));
  show(code, picture(drawing, t("code")));
  const button = h("button", {}, icon("copy"), t("copy"));
  button.addEventListener("click", async () => {
    await navigator.clipboard.writeText(text);
    show(button, icon("yes"), t("copied"));
  });
  show(copy, navigator.clipboard && button, h("p.code.soft.request", {}, text));
}

/**
 * Whether to hand over the goods for a request that has been paid.
 * @param {Request} request
 * @param {Screen} screen
 */
export function sale(request, screen) {
  const [live, offer] = [h("div.stack", { "aria-live": "polite" }), h("div.stack.withheld")];
  if (unfinished(request.key)) {
    serve(request.key);
    returnUntil(screen.left);
  }
  const refresh = follow(screen, live, () => fetchSale(request), (/** @type {Sale} */ { payments, paid, advice }) => {
    if (!advice) {
      location.replace(to("till", request));
      return false;
    }
    const whole = advice === "refuse"
      ? { ...payments.at(-1), amount: payments.reduce((sum, { amount }) => sum + amount, 0) }
      : { ...(payments.filter((payment) => payment.advice !== "refuse").at(-1) ?? payments.at(-1)), amount: paid };
    const isPast = advice !== "refuse" && isEarlier(request.key, payments);
    /** @param {Payment} payment */
    const title = (payment) => payments.length > 1 && h("h2.row.instalment", {}, h("span.grow", {}, money(payment.amount)), markOf(payment));
    show(
      live,
      isPast ? earlierSale({ ...whole, advice }) : adviceBanner(advice, whole),
      doubts(otherAmount(request, whole.amount)),
      payments.map((payment) => [title(payment), reasons(payment)]),
    );
    // If the node loses a sale that still waits, the till must point its payments out.
    for (const { id } of payments) {
      if (advice === "wait") noteWaiting(request.key, id);
      else noteShown(id);
    }
    if (!document.hidden && (isPast || advice === "accept" || advice === "risky")) {
      if (!isPast) {
        if (unfinished(request.key)) sessionStorage.setItem("sale", JSON.stringify({ ...currentSale(), answer: noteAnswer(request.key) }));
        noteRisky(payments.map(({ id }) => id), advice === "risky");
      }
      finish(request.key);
      returnHere(false);
    }
    claimOffer(offer, payments.find(({ withheld }) => withheld), refresh);
    return advice !== "accept" || payments.some((payment) => payment.can_flip);
  });
  document.addEventListener("visibilitychange", refresh, { signal: screen.left });
  addEventListener("storage", refresh, { signal: screen.left });
  return [heading(t("payment")), live, offer, h("a.button.main", { href: to("request") }, icon("code"), t("next-customer"))];
}

/**
 * A payment that does not count towards the request, and the button that counts it if it is new.
 * @param {Request & {id: string}} parameters
 * @param {Screen} screen
 */
export function arrival({ id, ...request }, screen) {
  const [live, complaint] = [h("div.stack", { "aria-live": "polite" }), h("div.stack", { role: "alert" })];
  const backToCode = () => location.replace(to("till", request));
  ignoreDoubleTap(live);
  const count = () =>
    call(`${pathOf(request)}/answer`, { method: "PUT", body: { id } }).then(backToCode, (error) => show(complaint, note("bad", "warning", explain(error))));
  follow(screen, live, () => fetchSale(request), (/** @type {Sale} */ { arrivals }) => {
    const found = arrivals.find((other) => other.id === id);
    if (!found) {
      backToCode();
      return false;
    }
    const { payment, is_new: isNew } = found;
    show(
      live,
      adviceBanner(payment.advice, payment),
      doubts(t(isNew ? "check-unnamed" : "check-maybe-old"), otherAmount(request, payment.amount)),
      isNew && payment.advice !== "refuse" && h("button", { onclick: count }, t("count-it")),
      reasons(payment),
    );
    noteShown(id);
    return true;
  });
  return [heading(t("payment")), complaint, live, h("button.main", { onclick: backToCode }, icon("code"), t("show-code"))];
}

/** @type {(request: Request, cents: number) => string | false} */
const otherAmount = ({ amount }, cents) => Boolean(amount) && cents !== Number(amount) && t("check-other-amount", { asked: money(Number(amount)) });

/** @param {(string | false)[]} lines */
const doubts = (...lines) => lines.some(Boolean) && h("ul.checks", {}, lines.map((line) => line && h("li.care", {}, icon("warning"), line)));
