// Paying: whom, how much, and a last look before anything is signed.

import { Problem, call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { withPin } from "../common/pin.js";
import { explain, money, t, when } from "../common/text.js";
import { sellingEnded } from "./notice.js";
import { draft, forget, hasTriedRequest, orderOf, outcome, sign, unanswered, update } from "./orders.js";
import { amountForm, ARM_MS, faceOf, heading, nameOf, person, to } from "./parts.js";
import { noteShown, wasShown } from "./request.js";
import { oneAtATime, state } from "./state.js";

const RECENT_S = 10 * 60;
// The same order again is taken for a retry of an unanswered one, unless that was paid longer ago than this.
const RETRY_WITHIN_MS = 12 * 3600_000;
// A call that got no answer may still reach the node for this long.
const IN_FLIGHT_MS = 60_000;

export function choosePayee() {
  const input = h("input.code", { autocomplete: "off", autocapitalize: "none", spellcheck: "false", placeholder: "kes1…" });
  const [complaint, past] = [h("div.stack", { role: "alert" }), h("section.stack")];
  const onsubmit = (event) => {
    event.preventDefault();
    takeRequest(input.value).catch((error) => show(complaint, note("bad", "warning", explain(error))));
  };
  const tile = ({ with: payee }) => h("li", {}, h("a", { href: to("amount", { to: payee }) }, faceOf(payee), h("bdi", {}, nameOf(payee))));
  call("payees").then((payees) => payees.length && show(past, h("h2", {}, t("past-payees")), h("ul.payees", {}, payees.map(tile))), () => {});
  return [
    heading(t("pay")),
    h("a.button.main.huge", { href: to("scan") }, icon("scan"), t("scan")),
    past,
    h("form.stack", { onsubmit }, h("label.stack", {}, h("b", {}, t("paste")), input), complaint, h("button", {}, t("next"))),
  ];
}

/** Goes on from the text of a request, or throws. */
export async function takeRequest(text) {
  const asked = await call("request/read", { body: { text } });
  if (asked.is_own) throw ownCode();
  // A larger number has been rounded on its way here.
  if (asked.amount > Number.MAX_SAFE_INTEGER) throw new Problem({ status: 422, code: "too-large" });
  if (asked.left === 0) return location.replace(toPaidRequest(asked.payments.at(-1)));
  location.replace(asked.left ? toConfirm(asked.to, asked.left, asked.request) : to("amount", { to: asked.to, request: asked.request }));
}

const ownCode = () => new Problem({ status: 422, code: "own-code" });

/** The screen that says that a request is paid already, by this payment. */
const toPaidRequest = (id) => to("payment", { id, repeat: 1 });

/** `whole` is the key of the order that this is to be a part of. */
export function amount({ to: payee = "", request, whole }) {
  const done = async (cents) => {
    const has = state.wallet.money;
    if (has && cents > has.shown) return t("too-much", { balance: money(has.shown) });
    // If the node does not answer, the next screen asks again.
    const asked = request ? await readPayee(payee, request).catch(() => ({})) : {};
    if (asked.left > 0 && cents > asked.left) return t("request-left", { amount: money(asked.left) });
    location.replace(toConfirm(payee, cents, request, orderOf(whole)?.words));
  };
  return [heading(t("pay"), to("pay")), person(payee), amountForm({ label: t("how-much"), action: t("next"), done })];
}

/**
 * Drafts an order. Its idempotency key is the screen's address, so every tap, reload and return to it is one payment.
 * The rest stays in storage, so that another site cannot link to a payment that is one tap from signed.
 */
export const toConfirm = (payee, cents, request, words) => to("confirm", { key: draft(payee, cents, request, words).key });

/** The screen of an order's payment, which tells her what became of it. `isRepeat` says that this tap paid nothing. */
export const toOutcome = ({ key }, id, isRepeat) => to("payment", { id, order: key, repeat: isRepeat ? 1 : null });

export function confirm({ key }, { watch, left }) {
  let order = orderOf(key);
  if (!order) return location.replace(to(""));
  const [advice, complaint] = [h("div.stack", { role: "status" }), h("div.stack", { role: "alert" })];
  const button = h("button.main.sign", { disabled: true });
  const words = h("input", { value: order.words, maxlength: 100, autocomplete: "off", dir: "auto", placeholder: t("words-ask"), "aria-label": t("words-ask") });
  words.addEventListener("input", () => (order = update(order, { words: words.value.trim() })));
  const { request } = order;
  const payPart = h("a.button.grow", { href: to("amount", { to: order.to, request, whole: order.key }), hidden: true }, t("pay-part"));
  const waitingFor = new Set(["pause", "warnings"]);
  const wait = (what, isWaiting) => {
    waitingFor[isWaiting ? "add" : "delete"](what);
    button.disabled = waitingFor.size > 0;
    show(button, waitingFor.has("answer") ? [icon("sending"), t("stage-sending")] : [icon("yes"), t("pay-amount", { amount: money(order.amount) })]);
  };
  // The second tap of a double tap on the screen before must not land on "Pay".
  wait("pause", true);
  setTimeout(() => wait("pause", false), ARM_MS);

  // The unanswered orders like this one that the screen says were paid long ago. This one is a retry of any other.
  let paidLongAgo = [];
  const isOtherSale = (other) => request && other.request !== request;
  const alike = () => unanswered().filter((other) => other.key !== order.key && other.to === order.to && other.amount === order.amount && !isOtherSale(other));
  const joinRetry = () => {
    order = orderOf(order.key) ?? order;
    const retried = order.tries === 0 && alike().find((other) => !paidLongAgo.some(({ key }) => key === other.key));
    if (!retried || left.aborted) return;
    order = retried;
    history.replaceState(null, "", to("confirm", { key: order.key }));
  };
  // Whether the screen has no warning of an unchecked payee only because the node would have refused the order.
  let wasDenied = false;
  // Another screen has paid some or all of this request since the order was drafted.
  const leaveOutdated = (centsLeft, lastPayment) => {
    update(order, { isCancelled: true });
    if (!left.aborted) location.replace(centsLeft ? toConfirm(order.to, centsLeft, request, order.words) : toPaidRequest(lastPayment));
  };
  const advise = async () => {
    const old = alike().filter(({ time }) => Date.now() - time > RETRY_WITHIN_MS);
    const outcomes = await Promise.all(old.map(outcome));
    const { notes, isDenied, asked } = await warnings(order);
    paidLongAgo = old.map((other, at) => ({ ...other, id: outcomes[at].id })).filter(({ id }) => id);
    joinRetry();
    const known = order.tries > 0 && (await outcome(order).catch(() => ({})));
    const values = ({ amount: cents, time }) => ({ amount: money(cents), time: when(time / 1000) });
    // While a tap waits for its answer, its own payment must not be warned of.
    if (waitingFor.has("answer")) return wait("warnings", false);
    if (!known.id && request && order.amount > (asked.left ?? Infinity)) return leaveOutdated(asked.left, asked.payments.at(-1));
    wasDenied = isDenied;
    // A request with no amount is paid once, so she could not pay the rest.
    payPart.hidden = !request || !asked.left;
    // An order that may have been paid already is not held against the balance, which that payment has lowered.
    const has = state.wallet.money;
    const isTooMuch = Boolean(has) && order.amount > has.shown && !known;
    wait("money", isTooMuch);
    if (isTooMuch) show(advice, note("bad", "warning", t("too-much", { balance: money(has.shown) })), notes);
    else if (known.id) show(advice, note("care", "warning", t("warn-already-paid", values(order))));
    else if (known) show(advice, note("care", "unknown", t("try-again-safely")), known.isUnpaid && notes);
    else show(advice, paidLongAgo.map((other) => note("care", "warning", t("warn-paid-unanswered", values(other)))), notes);
    wait("warnings", false);
  };
  const refresh = oneAtATime(advise, left, (error) => {
    show(advice, note("care", "wait", explain(error)));
    paidLongAgo = [];
    wait("warnings", true);
  });
  watch(refresh);

  const pay = async (distinctFrom) => {
    if (waitingFor.has("answer")) return;
    wait("answer", true);
    if (distinctFrom) noteShown(distinctFrom);
    // A try that is refused for want of the PIN has ended by the time that the PIN is asked for.
    const send = (earlier) => withPin(() => sendOnce(earlier));
    const sendOnce = async (earlier) => {
      const tries = (orderOf(order.key) ?? order).tries + 1;
      order = update(order, { tries, time: Date.now(), isSeen: false, isCancelled: false, request: request ?? order.request, words: words.value.trim() });
      try {
        return await sign(order, earlier);
      } catch (error) {
        // Any other try, from this tab or another, still counts.
        if (isRefusal(error)) order = update(order, { tries: (orderOf(order.key) ?? order).tries - 1 });
        throw error;
      }
    };
    try {
      // The node forgets a denial after some minutes, and no event tells of that.
      const payee = wasDenied || request ? await readPayee(order.to, request).catch((error) => (wasDenied ? Promise.reject(error) : {})) : {};
      // This browser may have lost its orders, so a first try may still be a retry of a payment that she has not seen.
      const isKnownToHer = (id) => wasShown(id) || (payee.left < order.amount && payee.payments.includes(id)) || paidLongAgo.some((other) => other.id === id);
      joinRetry();
      const last = order.tries === 0 && (await lastAlike(order));
      joinRetry();
      if (order.tries === 0 && last && !isKnownToHer(last.id)) throw new Problem({ status: 409, earlier: last.id, paidAt: last.time });
      const before = order.tries > 0 && (await outcome(order));
      const maySign = !before.id && (!before.earlier || distinctFrom);
      if (maySign && payee.denial) throw payee.denial;
      // Only this page knows that a key has signed nothing, and so cannot be that of a payment which the node forgot.
      const isFirstTry = () => order.tries === 0 && !hasTriedRequest(order);
      const passOver = async (error) => {
        if (error.code !== "maybe-paid" || !isFirstTry() || !isKnownToHer(error.earlier)) throw error;
        // The wallet repays a rejected payment, so only she can say that this is another purchase.
        if ((await call(`payments/${error.earlier}`)).owed > 0) throw error;
        return send(error.earlier);
      };
      const { id } = before.id ? before : await send(distinctFrom).catch(passOver);
      for (const { key } of paidLongAgo) update({ key }, { isSeen: true });
      if (!left.aborted) location.replace(toOutcome(order, id, before.id));
    } catch (error) {
      if (["request-paid", "over-request"].includes(error.code)) return leaveOutdated(error.number, error.earlier);
      // Its `earlier` is a part that is paid, and no doubt about this order.
      if (error.code === "request-unread") error.earlier = undefined;
      button.hidden = advice.hidden = Boolean(error.earlier);
      const isSureUnpaid = order.tries === 0 || error.status === 422;
      if (error.earlier) show(complaint, maybePaid(order, error, () => pay(error.earlier)));
      else show(complaint, note("bad", "warning", isRefusal(error) ? `${isSureUnpaid ? t("nothing-paid") : ""} ${explain(error)}` : t("try-again-safely")));
      wait("answer", false);
    }
  };
  const cancel = () => update(order, { isCancelled: true });
  button.addEventListener("click", () => pay());
  return [
    heading(t("confirm")),
    h("section.stack.slip", {}, h("p.total", {}, money(order.amount)), icon("in"), person(order.to), h("p.code.soft", {}, order.to)),
    order.to !== state.wallet.agency && sellingEnded(watch, "buyer"),
    advice,
    complaint,
    words,
    h("div.stack.foot", {},
      button,
      h("div.row", {},
        payPart,
        h("a.button.grow", { href: to(""), onclick: cancel }, icon("no"), t("cancel")),
      ),
    ),
  ];
}

/** Whether an error shows that the call signed nothing. */
function isRefusal(error) {
  return Boolean(error.code) && !error.signed;
}

const paidTo = (payee) => call(`payees/${encodeURIComponent(payee)}`);

/** Her latest payment with an order's payee and amount, unless that was rejected or refunded. */
async function lastAlike({ to: payee, amount: cents }) {
  const { payments } = await paidTo(payee);
  const last = payments.find((payment) => payment.amount === cents);
  return last?.stage === "rejected" || last?.is_refunded ? null : last;
}

function maybePaid(order, { earlier, paidAt }, payAnyway) {
  const values = { amount: money(order.amount), time: paidAt ? when(paidAt) : "" };
  // It takes the place of "Pay", so the second tap of a double tap must not land on it either.
  const another = h("button", { disabled: true, onclick: payAnyway, "data-earlier": earlier }, t("pay-anyway", values));
  setTimeout(() => (another.disabled = false), ARM_MS);
  return [
    note("care", "warning", t(paidAt ? "maybe-paid-unseen" : "maybe-paid", values)),
    h("a.button.main", { href: toOutcome(order, earlier, true) }, t("see-earlier")),
    another,
  ];
}

/** A notice for each unanswered order, which says what the node knows of it. */
export function unansweredNotices({ watch, left }) {
  const place = h("div.stack.unanswered");
  const notice = (order, { id, isUnpaid }) => {
    if (order.isCancelled && isUnpaid) {
      if (Date.now() - order.time > IN_FLIGHT_MS && orderOf(order.key)?.isCancelled) forget(order);
      return null;
    }
    const values = { amount: money(order.amount), name: nameOf(order.to), time: when(order.time / 1000) };
    const href = id ? toOutcome(order, id) : to("confirm", { key: order.key });
    return h("a.plain", { href }, note("care", "unknown", t(id ? "notice-unanswered-paid" : "notice-unanswered", values)));
  };
  const refresh = oneAtATime(async () => {
    const orders = unanswered();
    place.hidden = orders.length === 0;
    if (!place.firstChild) show(place, orders.map((order) => !order.isCancelled && notice(order, {})));
    show(place, await Promise.all(orders.map(async (order) => notice(order, await outcome(order).catch(() => ({}))))));
  }, left);
  watch(refresh);
  addEventListener("storage", refresh, { signal: left });
  return place;
}

/** What the node knows of a payee, and of a request of hers. A payee that it has a `denial` of is refused when she taps Pay. */
async function readPayee(payee, request) {
  const text = request ? `${payee}?request=${request}` : payee;
  const asked = await call("request/read", { body: { text } }).catch((error) => (error.status === 422 ? { denial: error } : Promise.reject(error)));
  return asked.is_own ? { denial: ownCode() } : asked;
}

async function warnings({ to: payee, amount: cents, request }) {
  const [{ payments, may_flip: mayFlip, complete }, asked] = await Promise.all([paidTo(payee), readPayee(payee, request)]);
  const [last] = payments;
  // She must see how that ends before she can pay.
  const code = asked.checking_payee ? "checking-payee" : "unchecked-payee";
  if (asked.payee_checked === false) throw Object.assign(new Problem({ status: 503, code }), { isFailedCall: true });
  const isCashOut = payee === state.wallet.agency;
  // A stall may show a new code for a sale that is paid. An earlier part of this same code has a note of its own.
  const isJustPaid = ({ id, stage, time }) => stage !== "rejected" && Date.now() / 1000 - time < RECENT_S && !asked.payments?.includes(id);
  const isRepeat = payments.some((payment) => payment.amount === cents && isJustPaid(payment) && !payment.is_refunded);
  const isSending = last?.stage === "sending";
  const notes = [
    asked.payments?.length > 0 && note("plain", "saved", `${t("request-part-paid")} ${t("request-left", { amount: money(asked.left) })}`),
    last?.is_refunded && note("plain", "in", t("last-refunded", { amount: money(last.amount) })),
    !complete && note("care", "warning", t("warn-history-incomplete")),
    mayFlip && note("care", "warning", t("warn-may-flip", { amount: money(mayFlip) })),
    isSending && note("care", "warning", t("warn-still-sending", { amount: money(last.amount) })),
    isRepeat && !(isSending && last.amount === cents) && note("care", "warning", t("warn-repeat", { amount: money(cents) })),
    isCashOut && note("care", "warning", t("cashout-last-warning")),
    !last && complete && !isCashOut && note("plain", "unknown", t("new-payee")),
  ];
  return { notes, asked, isDenied: Boolean(asked.denial) };
}
