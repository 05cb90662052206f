// One payment. To its payee this screen says whether to hand over the goods, and to its payer how far it has got.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { ago, dateOf, explain, money, payersDateOf, t, when } from "../common/text.js";
import { debtNotices, nextStep } from "./debts.js";
import { lossChoices } from "./losses.js";
import { orderOf, update } from "./orders.js";
import { dueNote } from "./paid-ahead.js";
import { givenName, heading, ignoreDoubleTap, movedBy, person, reason, recovery, stage, stageOf, to } from "./parts.js";
import { toConfirm } from "./pay.js";
import { refundChoices } from "./refund.js";
import { gauge, noteShown } from "./request.js";
import { servePayment } from "./serving.js";
import { oneAtATime, remember, SILENCE_MS, state } from "./state.js";
import { fetchSale } from "./till.js";

const ADVICE_ICONS = { accept: "yes", wait: "wait", risky: "warning", refuse: "no" };
const TRACK = ["sending", "saved", "provisional", "final"];
const RECHECK_MS = 1000;

/**
 * A payment, and the unfinished sale that it is for. If two customers have paid one code, that sale is only the first one's.
 * @param {string} id
 */
async function fetchWithSale(id) {
  const now = await call(`history/${encodeURIComponent(id)}`);
  const sale = now.unfinished_sale;
  if (!sale || now.counted_for) return { now, sale };
  const { advice, payments } = await fetchSale(sale);
  const isPaidByOthers = advice && !payments.some((counted) => counted.id === now.id);
  return { now, sale: isPaidByOthers ? undefined : sale };
}

/** `order` is the key of the order that made the payment, and `repeat` says that the payer's last tap did not. */
export function payment({ id = "", order, repeat }, screen) {
  const [live, offer, naming] = [h("div.stack", { "aria-live": "polite" }), h("div.stack.withheld"), h("div.stack")];
  const choices = h("div.stack.loss", { hidden: true });
  const refunding = h("div.stack.refund", { hidden: true });
  // Another purchase from a till has a request of its own.
  const mayRepeat = Boolean(order) && !orderOf(order)?.request;
  if (order) ignoreDoubleTap(document.querySelector("main"));
  const ask = async () => {
    const { now, sale } = await fetchWithSale(id);
    const hasAnswer = !sale && !now.refund && !isSettledIncome(now) && !screen.left.aborted;
    return { now, sale, serving: hasAnswer ? await servePayment(now) : null };
  };
  const refresh = follow(screen, live, ask, ({ now, sale, serving }) => {
    if (sale && now.amount >= Number(sale.amount)) {
      location.replace(toSale(sale));
      return false;
    }
    if (sale) show(live, partOf(sale, now));
    else if (now.repays) show(live, noPurchase(now, "repayment", now.repays));
    else if (now.refunds && now.direction === "in") show(live, noPurchase(now, "refund", now.refunds));
    else if (now.refund) show(live, banner("earlier", "out", t("refunded"), now), wordsOf(now));
    else show(live, now.direction === "in" ? received(now, serving) : sent(now, repeat, mayRepeat));
    noteShown(now.id);
    // Only once: a later try of the same order, from another tab, is unanswered again.
    if (order && orderOf(order)) update({ key: order }, { isSeen: true });
    order = null;
    claimOffer(offer, now, refresh);
    lossChoices(choices, now, refresh, screen.left);
    refundChoices(refunding, now, screen.left);
    if (!naming.firstChild && now.with !== state.wallet.agency) show(naming, nameForm(now.with, refresh));
    return now.direction === "in" && (now.can_flip || now.withheld || (!now.refund && !["accept", "earlier", null].includes(now.advice)));
  });
  return [
    heading(t("payment")),
    live,
    debtNotices(screen, id),
    choices,
    offer,
    h("a.button.main", { href: to("") }, t("done")),
    refunding,
    naming,
  ];
}

/**
 * Keeps an answer of the node's on the screen, and takes it off while the node is silent. Returns a function that asks again.
 * @template Answer
 * @param {{watch: (draw: () => void) => void, left: AbortSignal}} screen
 * @param {HTMLElement} live
 * @param {() => Promise<Answer>} ask
 * @param {(answer: Answer) => boolean} draw It says whether the answer can change with no event.
 * @returns {() => void}
 */
export function follow({ watch, left }, live, ask, draw) {
  const showUnknown = () => show(live, banner("wait", "unknown", t("advice-unknown")));
  let canChange = false;
  const refresh = oneAtATime(async () => {
    // The node records an answer as shown, so a tab that nobody is looking at must not ask.
    if (document.hidden) return showUnknown();
    const silence = setTimeout(showUnknown, SILENCE_MS);
    const answer = await ask().finally(() => clearTimeout(silence));
    if (!state.trouble && !left.aborted) canChange = draw(answer);
  }, left, (error) => (state.trouble ? showUnknown() : show(live, note("bad", "warning", explain(error)))));
  // A green answer must not outlive the node that would have taken it back.
  watch(() => (state.trouble ? showUnknown() : refresh()));
  // News of a cheat further back changes the answer, though no payment of hers has changed.
  const timer = setInterval(() => canChange && !state.trouble && !document.hidden && refresh(), RECHECK_MS);
  left.addEventListener("abort", () => clearInterval(timer));
  document.addEventListener("visibilitychange", () => document.hidden || refresh(), { signal: left });
  return refresh;
}

/**
 * The advice on a payment or a sale. If another screen has shown an answer, only the owner knows whether she has served it.
 * @param {any} payment
 * @param {import("./serving.js").Serving} serving
 */
export function answerOn(payment, { advice, earlier }) {
  const isKnown = earlier && earlier.time !== null;
  const told = earlier && note("care", "warning", isKnown ? t(`served-${earlier.advice}`, { time: when(earlier.time) }) : t("served-maybe"));
  if (advice === "earlier") return receivedEarlier(payment);
  if (earlier && advice === "accept") return [banner("earlier", "wait", t(earlier.advice === "risky" ? "once-risky-sale" : "earlier-sale"), payment), told];
  return [banner(advice, ADVICE_ICONS[advice], t(`advice-${advice}`), payment), isKnown && told];
}

/**
 * Whether a payment is final and in the balance, and came before this disk listed it. It is safe, but buys nothing now.
 * @param {{advice: ?string, stage: string, claimed: boolean, check: ?string}} payment
 */
export const isEarlierIncome = (payment) => payment.advice === "earlier" || (payment.stage === "final" && payment.claimed && payment.check === "maybe-claimed");

const isGrant = (payment) => payment.stage === "final" && payment.with === state.wallet.agency;

/** Whether it is shown with no advice. */
const isSettledIncome = (payment) => !state.wallet.equivocation && (isGrant(payment) || isEarlierIncome(payment) || payment.due_at !== null);

const receivedEarlier = (payment) => [banner("earlier", "wait", t("received-earlier"), payment), note("plain", "in", t("received-earlier-means"))];

/** @type {(sale: {key: string, amount: ?number}) => string} */
const toSale = ({ amount, key }) => to("sale", { amount, key });

/** @type {(sale: {key: string, amount: ?number}, payment: any) => any[]} */
const partOf = (sale, payment) => [
  banner("wait", "wait", t("unfinished-sale"), payment),
  h("a.button", { href: toSale(sale) }, t("see-sale")),
  reasons(payment),
];

function received(payment, serving) {
  if (serving) return [answerOn(payment, serving), reasons(payment)];
  if (payment.due_at !== null) return [banner("earlier", "wait", t("grant"), payment), dueNote(payment)];
  return [isGrant(payment) ? banner("paid", "in", t("grant"), payment) : receivedEarlier(payment), wordsOf(payment), meaning(payment)];
}

/**
 * What stands under the answer for a payment to the owner.
 * @param {any} payment
 */
export function reasons(payment) {
  // A repayment has no checks of its own. It stands here in place of a rejected part of a sale.
  if (payment.repays && payment.stage !== "rejected") return [h("p", {}, t("repayment")), meaning(payment)];
  if (payment.refund) return note("plain", "out", t("refunded-means"));
  const { money: has, limit } = state.wallet;
  const check = (isGood, good, bad) => h(`li.${isGood ? "good" : "care"}`, {}, icon(isGood ? "yes" : "warning"), t(isGood ? good : bad));
  const checks = [
    payment.after_last_day && h("li.care", {}, icon("warning"), t("check-after-last-day")),
    check(payment.saved, "check-saved", "check-unsaved"),
    funds(payment),
    origin(payment, has),
    replay(payment),
    payment.finality_wait && finalityWait(payment.finality_wait),
    payment.can_flip && payment.verdict === "applied" && !payment.payer_forked && cover(payment),
    payment.lacks_a_sale && h("li.care", {}, icon("warning"), t("check-lacks-a-sale")),
    payment.can_flip && has && !payment.lacks_a_sale && h("li.bare", {}, gauge({ ...has, at_risk: Math.max(has.at_risk, movedBy(payment)) }, limit)),
  ];
  return [
    wordsOf(payment),
    payment.stage === "rejected" ? rejection(payment) : [h("ul.checks", {}, checks), meaning(payment)],
  ];
}

/**
 * Why the answer waits for the payment to become final, and for how long at most.
 * @param {{ledger_in_reach: boolean, seconds_left: number}} wait
 */
function finalityWait({ ledger_in_reach, seconds_left }) {
  const why = ledger_in_reach ? "check-finality" : "check-finality-cut-off";
  return h("li.care.finality", {}, icon("wait"), t(why, { seconds: seconds_left }));
}

/**
 * Whether the payer's money is proved, is only confirmed by a certified node, or is still waited for.
 * @param {{shown: string, confirmed: ?number, can_flip: boolean}} payment
 */
function funds({ shown, confirmed, can_flip }) {
  if (shown === "waiting") return h("li.care.waiting", {}, icon("wait"), t("check-waiting"));
  if (confirmed !== null) return h("li.plain.confirmed", {}, icon("provisional"), t("check-confirmed"));
  return can_flip && state.wallet.light && h("li.good.proved", {}, icon("yes"), t("check-proved"));
}

/** What is known against the payer, or against those whose money she is spending. */
function origin(payment, isCaughtUp) {
  const warn = (text, picture = "warning") => h("li.care", {}, icon(picture), t(text));
  // Nothing that its payer does can undo a final payment.
  if (payment.payer_forked) return payment.can_flip && warn(`check-payer-${payment.payer_standing}`);
  if (payment.origin !== "clean") return warn(`check-origin-${payment.origin}`);
  return isCaughtUp ? h("li.good", {}, icon("yes"), t("check-never-forked")) : warn("check-behind", "wait");
}

/** What a light wallet could and could not check. It cannot see for itself that the payer has since spent the money. */
function replay({ check, proof_time: time, can_flip, verdict, payer_forked }) {
  const line = (tone, picture, text) => h(`li.${tone}.${check}`, {}, icon(picture), text);
  if (check === "pending" || check === "delayed") return line("plain", "wait", t(`check-${check}`));
  if (["failed", "unanswered", "maybe-claimed"].includes(check)) return line("care", "warning", t(`check-${check}`));
  if (!check || !can_flip || verdict !== "applied" || payer_forked) return null;
  if (check === "passed") return line("good", "yes", t("check-passed"));
  const age = time === null ? t("check-proof-undated") : t("check-proof-age", { age: ago(time) });
  const unchecked = line("plain", "unknown", `${t("check-unchecked")} ${age}`);
  return [check === "outdated" && line("care", "warning", t("check-outdated")), unchecked];
}

/** Fills `offer` if the wallet has left a risky payment unclaimed. Its owner may claim it all the same, after a warning. */
export function claimOffer(offer, payment, refresh) {
  const id = payment?.withheld ? payment.id : "";
  // The offer is drawn once, so that a refresh leaves its complaint on the screen.
  if (offer.dataset.id === id) return;
  offer.dataset.id = id;
  show(offer);
  if (!id) return;
  const complaint = h("div.stack", { role: "alert" });
  const onclick = async ({ currentTarget: button }) => {
    button.disabled = true;
    try {
      await call(`history/${encodeURIComponent(id)}/claim`, { method: "POST" });
    } catch (error) {
      show(complaint, note("bad", "warning", explain(error)));
    }
    button.disabled = false;
    refresh();
  };
  show(
    offer,
    note("plain", "wait", `${t("withheld")} ${t("withheld-until")}`),
    note("care", "warning", t("claim-warning")),
    complaint,
    h("button", { onclick }, t("claim-anyway")),
  );
}

/** How much of it the payer's settled money covers. */
function cover({ covered, amount }) {
  const isWhole = covered === amount;
  return h(`li.${isWhole ? "good" : "plain"}`, {}, icon(isWhole ? "yes" : "provisional"), t("check-covered", { covered: money(covered) }));
}

const payAnother = ({ with: payee, amount }) =>
  h("button", { onclick: () => location.assign(toConfirm(payee, amount)) }, t("pay-anyway", { amount: money(amount) }));

function sent(payment, isRepeat, mayRepeat) {
  const reached = TRACK.indexOf(payment.stage);
  const step = (name, place) => h(`li.${place <= reached ? "reached" : "ahead"}`, { "aria-current": place === reached && "step" }, icon(name), t(`stage-${name}`));
  // To its payer, a payment that is saved is paid. It must not look like the payee's answer, which she alone can give.
  const headline = { sending: ["wait", "sending", t("stage-sending")], rejected: ["refuse", "no", t("stage-rejected")] };
  const isWaiting = payment.shown === "waiting";
  // A light wallet seldom learns whether the payee has collected it.
  const whyUnsaved = ["alone", "no-room"].includes(state.wallet.unsaved) ? `sending-${state.wallet.unsaved}` : "sending";
  const meanings = { sending: whyUnsaved, saved: state.wallet.light ? "saved-light" : "saved" };
  const means = isWaiting ? "waiting" : (meanings[payment.stage] ?? payment.stage);
  return [
    banner(...(headline[payment.stage] ?? (isWaiting ? ["wait", "wait", t("advice-wait")] : ["paid", "saved", t(payment.refunds ? "refund" : isRepeat ? "paid-before" : "paid")])), payment),
    wordsOf(payment),
    isRepeat && note("care", "warning", t("nothing-paid-now", { time: when(payment.time) })),
    payment.stage === "rejected" ? rejection(payment) : [h("ol.track", {}, TRACK.map(step)), h("p", {}, t(`means-${means}`))],
    payment.direction === "out" && payment.stage !== "rejected" && h("a.button", { href: to("code", { id: payment.id }) }, icon("code"), t("code-payment-offer")),
    isRepeat && mayRepeat && payment.stage !== "rejected" && payAnother(payment),
  ];
}

/** A repayment or a refund buys nothing, so it must never look like an answer to a request. */
const noPurchase = (payment, kind, earlier) => [
  banner(...(payment.stage === "rejected" ? ["refuse", "no"] : ["paid", payment.direction]), t(kind), payment),
  h("p", {}, t(`${kind}-${payment.direction}`)),
  payment.stage === "rejected" ? rejection(payment) : meaning(payment),
  h("a.button", { href: to("payment", { id: earlier }) }, t("see-earlier")),
];

export function banner(tone, picture, words, payment) {
  return h(`section.banner.${tone}`, {},
    h("h2", {}, icon(picture), words),
    payment && [
      h("p.total", {}, money(payment.amount)),
      Boolean(dateOf(payment)) && h("time", {}, dateOf(payment)),
      Boolean(payersDateOf(payment)) && h("p.payers-date", {}, payersDateOf(payment)),
      h("div.row.party", {}, person(payment.with), markOf(payment)),
    ],
  );
}

/**
 * Both phones show the same four letters, so that payer and payee can see that they mean one payment.
 * @param {{id: string}} payment
 */
export const markOf = ({ id }) => h("span.code.mark", { title: t("mark") }, `#${id.slice(-4).toUpperCase()}`);

/**
 * A payer can write anything, so the words are set apart from the wallet's own.
 * @param {{direction: string, note: ?{words: string}}} payment
 */
function wordsOf(payment) {
  if (!payment.note?.words) return null;
  return h("p.words", {}, h("span.soft", {}, t(`words-${payment.direction}`)), h("bdi", {}, payment.note.words));
}

const meaning = (payment) => h("p.meaning", {}, stageOf(payment), h("span.soft", {}, t(payment.can_flip ? "can-flip-until-final" : "means-final")));

const rejection = (payment) => [
  h("p.meaning", {}, payment.direction === "in" && stage("rejected"), h("b", {}, reason(payment))),
  note(...(movedBy(payment) + payment.repaid > 0 ? ["good", "in"] : ["plain", "no"]), recovery(payment)),
  nextStep(payment),
  payment.can_flip ? note("care", "provisional", t(`rejected-can-flip-${payment.direction}`)) : note("plain", "final", t("cannot-flip")),
];

function nameForm(address, refresh) {
  const input = h("input", { value: givenName(address), maxlength: 24, autocomplete: "off" });
  input.addEventListener("input", () => {
    remember(`name ${address}`, input.value.trim());
    refresh();
  });
  return [h("label.stack", {}, h("b", {}, t("name-them")), input), h("p.code.soft", {}, address)];
}
