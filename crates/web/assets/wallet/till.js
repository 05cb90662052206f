// One sale: its code, and then the answer. The node decides which payments count towards it.

import { call, returnHere } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { picture } from "../common/qr.js";
import { explain, money, t } from "../common/text.js";
import { sellingEnded } from "./notice.js";
import { heading, ignoreDoubleTap, person, to } from "./parts.js";
import { answerOn, claimOffer, follow, markOf, reasons } from "./payment.js";
import { noteShown, wasShown } from "./request.js";
import { noteWaiting, servePayment, serveRequest, waitedWith, wasAnswered } from "./serving.js";
import { oneAtATime, randomKey, state } from "./state.js";

/** @typedef {{watch: (draw: () => void) => void, left: AbortSignal}} Screen */
/** @typedef {{key: string, amount?: string}} Request */
/** @typedef {{id: string, amount: number, advice: string, withheld: boolean, can_flip: boolean, served: ?object, counted_for: ?string, note: ?{request: ?string}}} Payment */
/** @typedef {{id: string, amount: number, is_new: boolean, came_after_a_start: boolean, payment: Payment}} Arrival */
/** @typedef {{payments: Payment[], paid: number, advice: ?string, arrivals: Arrival[], unchecked?: {id: string, amount: number, is_for_earlier_request: boolean}[]}} Sale */

const MOST_POINTED_OUT = 3;

/** @param {Request} request */
const pathOf = ({ key }) => `requests/${encodeURIComponent(key)}`;

/** @type {(request: Request) => Promise<Sale>} */
export const fetchSale = (request) => call(`${pathOf(request)}?will_serve=true${request.amount ? `&amount=${Number(request.amount)}` : ""}`, { method: "PUT" });

/** @param {?(number | string)} amount */
export const beginSale = (amount) => location.replace(to("till", { amount, key: randomKey() }));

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
  if (!wasAnswered(key)) returnUntil(left);
  const [code, progress, others, copy] = [h("div.stack"), h("div.stack"), h("div.stack", { role: "status" }), h("div.stack")];
  const showUnknown = () => show(progress, note("care", "unknown", t("advice-unknown")));
  /** @param {Arrival} arrival */
  const pointTo = (arrival) => {
    const isOtherAmount = arrival.is_new && amount && arrival.amount !== Number(amount);
    const kind = isOtherAmount ? "other-amount" : whyUncounted(arrival);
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
    const { payments, paid, advice, arrivals, unchecked = [] } = await fetchSale(request);
    const uncounted = advice ? [] : waitedWith(key).filter((id) => !payments.some((payment) => payment.id === id));
    const unlisted = uncounted.filter((id) => !arrivals.some((arrival) => arrival.id === id));
    const forgotten = await Promise.all(unlisted.map((id) => call(`history/${encodeURIComponent(id)}`).catch(() => null)));
    if (left.aborted) return;
    if (advice) return location.replace(to("sale", { amount, key }));
    for (const { id } of payments) noteWaiting(key, id);
    const unseen = arrivals.filter(({ id, is_new: isNew, payment }) => isNew || !(payment.served || wasShown(id)) || uncounted.includes(id));
    const { waits_for: waitsFor } = state.wallet ?? { waits_for: "" };
    const unjudged = unchecked.filter(({ id }) => !wasShown(id) || uncounted.includes(id));
    show(
      others,
      unjudged.slice(-MOST_POINTED_OUT).reverse().map(({ amount: cents, is_for_earlier_request: isEarlier }) =>
        note("care", "wait", t(isEarlier ? "other-sale-came" : "unchecked-came", { amount: money(cents) }))),
      unjudged.length > 0 && waitsFor === "neighbours" && h("a.button", { href: to("code", { amount, key }) }, icon("code"), t("code-question-offer")),
      unseen.slice(-MOST_POINTED_OUT).reverse().map(pointTo),
      forgotten.filter(Boolean).map(pointToForgotten),
    );
    const mayBeForThis = [...unseen, ...unjudged.filter((arrival) => !arrival.is_for_earlier_request)];
    const mayBePaid = uncounted.length > 0 || mayBeForThis.some((arrival) => !amount || arrival.amount === Number(amount));
    if (state.trouble) showUnknown();
    else if (paid > 0) show(progress, note("care", "wait", t("paid-in-part", { paid: money(paid), missing: money(Number(amount) - paid) })));
    else show(progress, !mayBePaid && note("plain", "wait", t("not-paid-yet")));
    if (code.querySelector(".qr")) return;
    // A payment that comes in these seconds cannot be told from one that an old disk has forgotten.
    if (waitsFor === "answers") show(code, note("plain", "wait", t("code-soon")));
    else await drawCode(code, copy, request);
  }, left, showUnknown);
  watch(() => (state.trouble ? showUnknown() : refresh()));
  document.addEventListener("visibilitychange", refresh, { signal: left });
  const { address } = state.wallet ?? { address: "" };
  const scan = h("a.button", { href: to("scan", { only: 1, amount, key }) }, icon("scan"), t("code-scan-offer"));
  return [heading(t("request")), sellingEnded(watch, "seller"), h("div.row.asking", {}, person(address), amount && h("p.total", {}, money(Number(amount)))), code, progress, others, scan, copy];
}

/** @param {Arrival} arrival */
function whyUncounted(arrival) {
  if (arrival.came_after_a_start) return "after-a-start";
  return arrival.is_new ? "unnamed" : "maybe-old";
}

/**
 * @param {HTMLElement} code
 * @param {HTMLElement} copy
 * @param {Request} request
 */
async function drawCode(code, copy, { key, amount }) {
  const { text, ...drawing } = await call(`request?${new URLSearchParams(amount ? { key, amount } : { key })}`);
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
  if (!wasAnswered(request.key)) returnUntil(screen.left);
  const ask = async () => {
    const now = await fetchSale(request);
    return screen.left.aborted ? { ...now, earlier: null } : { ...now, ...(await serveRequest(request, now)) };
  };
  const refresh = follow(screen, live, ask, ({ payments, paid, advice, arrivals, earlier }) => {
    if (!advice) {
      location.replace(to("till", request));
      return false;
    }
    const whole = advice === "refuse"
      ? { ...payments.at(-1), amount: payments.reduce((sum, { amount }) => sum + amount, 0) }
      : { ...(payments.filter((payment) => payment.advice !== "refuse").at(-1) ?? payments.at(-1)), amount: paid };
    const otherCustomers = arrivals.filter(({ payment }) => payment.note?.request === payments[0].counted_for);
    /** @param {Payment} payment */
    const title = (payment) => payments.length > 1 && h("h2.row.instalment", {}, h("span.grow", {}, money(payment.amount)), markOf(payment));
    show(
      live,
      answerOn(whole, { advice, earlier }),
      doubts(otherAmount(request, whole.amount)),
      otherCustomers.slice(-MOST_POINTED_OUT).map(({ id, amount }) => h("a.plain", { href: to("payment", { id }) }, note("care", "warning", t("paid-again-came", { amount: money(amount) })))),
      payments.map((payment) => [title(payment), reasons(payment)]),
    );
    // If the node loses a sale that still waits, the till must point its payments out.
    for (const { id } of payments) {
      if (advice === "wait") noteWaiting(request.key, id);
      else noteShown(id);
    }
    if (advice === "accept" || advice === "risky") returnHere(false);
    claimOffer(offer, payments.find(({ withheld }) => withheld), refresh);
    return advice !== "accept" || payments.some((payment) => payment.can_flip);
  });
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
  const ask = async () => {
    const found = (await fetchSale(request)).arrivals.find((other) => other.id === id);
    return found && !screen.left.aborted && { found, serving: await servePayment(found.payment, request.key) };
  };
  follow(screen, live, ask, (answer) => {
    if (!answer) {
      backToCode();
      return false;
    }
    const { payment, is_new: isNew } = answer.found;
    show(
      live,
      answerOn(payment, answer.serving),
      doubts(t(`check-${whyUncounted(answer.found)}`), otherAmount(request, payment.amount)),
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
