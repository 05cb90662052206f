// One payment. To its payee this screen says whether to hand over the goods, and to its payer how far it has got.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { ago, explain, money, t, when } from "../common/text.js";
import { orderOf, update } from "./orders.js";
import { heading, person, reason, recovery, stage, to } from "./parts.js";
import { toConfirm } from "./pay.js";
import { gauge, noteShown, STALE_S } from "./request.js";
import { oneAtATime, recall, remember, SILENCE_MS, state } from "./state.js";

const ADVICE_ICONS = { accept: "yes", wait: "wait", risky: "warning", refuse: "no" };
const TRACK = ["sending", "saved", "provisional", "final"];
const RECHECK_MS = 1000;

/**
 * `asked` is given when this screen answers a request: the amount, or 0 for any. `doubt` is then `maybe-old` or `dated`,
 * if there is one. `order` is the key of the order that made the payment, and `repeat` says that her last tap did not.
 */
export function payment({ id = "", asked, doubt, order, repeat }, { watch, left }) {
  const [live, offer, naming] = [h("div.stack", { "aria-live": "polite" }), h("div.stack.withheld"), h("div.stack")];
  const request = asked && { asked: Number(asked), opened: Date.now() / 1000, doubt };
  const showUnknown = () => show(live, banner("wait", "unknown", t("advice-unknown")));
  let canChange = false;
  const refresh = oneAtATime(async () => {
    const silence = setTimeout(showUnknown, SILENCE_MS);
    const now = await call(`history/${encodeURIComponent(id)}`).finally(() => clearTimeout(silence));
    if (state.trouble || left.aborted) return;
    canChange = now.direction === "in" && (now.can_flip || now.withheld || now.advice !== "accept");
    show(live, now.direction === "in" ? received(now, request) : sent(now, repeat));
    noteShown(now.id);
    // Only once: a later try of the same order, from another tab, is unanswered again.
    if (order && orderOf(order)) update({ key: order }, { isSeen: true });
    order = null;
    // The offer is drawn once, so that a refresh leaves its complaint on the screen.
    if (!now.withheld) show(offer);
    else if (!offer.firstChild) show(offer, claimOffer(now, refresh));
    if (!naming.firstChild && !asked && now.with !== state.wallet.agency) show(naming, nameForm(now.with, refresh));
  }, left, (error) => (state.trouble ? showUnknown() : show(live, note("bad", "warning", explain(error)))));
  // A green answer must not outlive the node that would have taken it back.
  watch(() => (state.trouble ? showUnknown() : refresh()));
  // News of a cheat further back changes the answer, though no payment of hers has changed.
  const timer = setInterval(() => canChange && !state.trouble && !document.hidden && refresh(), RECHECK_MS);
  left.addEventListener("abort", () => clearInterval(timer));
  return [
    heading(t("payment")),
    live,
    offer,
    asked ? h("a.button.main", { href: to("request") }, icon("code"), t("next-customer")) : h("a.button.main", { href: to("") }, t("done")),
    naming,
  ];
}

function received(payment, request) {
  const { money: has, limit } = state.wallet;
  // A send names no request. So one for another amount, or an old one that has only now got here, may be anybody's.
  const doubts = !request ? [] : [
    request.asked > 0 && payment.amount !== request.asked && t("check-other-amount", { asked: money(request.asked) }),
    request.doubt === "maybe-old" && t("check-maybe-old"),
    (request.doubt || Math.abs(request.opened - payment.time) > STALE_S) && t("check-old", { time: when(payment.time) }),
  ].filter(Boolean);
  const advice = payment.advice === "accept" && doubts.length ? "risky" : payment.advice;
  const check = (isGood, good, bad) => h(`li.${isGood ? "good" : "care"}`, {}, icon(isGood ? "yes" : "warning"), t(isGood ? good : bad));
  const checks = [
    doubts.map((doubt) => h("li.care", {}, icon("warning"), doubt)),
    check(payment.saved, "check-saved", "check-unsaved"),
    payment.verdict === "waiting" && h("li.care", {}, icon("wait"), t("check-waiting")),
    origin(payment, has),
    replay(payment),
    payment.can_flip && payment.verdict === "applied" && !payment.payer_forked && cover(payment),
    payment.can_flip && has && h("li.bare", {}, gauge({ ...has, at_risk: Math.max(has.at_risk, payment.moved) }, limit)),
  ];
  return [
    banner(advice, ADVICE_ICONS[advice], t(`advice-${advice}`), payment),
    payment.stage === "rejected" ? rejection(payment) : [h("ul.checks", {}, checks), meaning(payment)],
  ];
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

/** The wallet has left a risky payment unclaimed. Its owner may claim it all the same, after a warning. */
function claimOffer({ id }, refresh) {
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
  return [
    note("plain", "wait", `${t("withheld")} ${t("withheld-until")}`),
    note("care", "warning", t("claim-warning")),
    complaint,
    h("button", { onclick }, t("claim-anyway")),
  ];
}

/** How much of it the payer's settled money covers. */
function cover({ covered, amount }) {
  const isWhole = covered === amount;
  return h(`li.${isWhole ? "good" : "plain"}`, {}, icon(isWhole ? "yes" : "provisional"), t("check-covered", { covered: money(covered) }));
}

/** Paying the whole amount again would pay the recovered part twice. */
function payAgain({ with: payee, amount, moved }) {
  if (!moved || !Number.isSafeInteger(amount)) return h("a.button", { href: to("amount", { to: payee }) }, t("pay-again"));
  return h("button", { onclick: () => location.assign(toConfirm(payee, amount - moved)) }, t("pay-rest", { amount: money(amount - moved) }));
}

const payAnother = ({ with: payee, amount }) =>
  h("button", { onclick: () => location.assign(toConfirm(payee, amount)) }, t("pay-anyway", { amount: money(amount) }));

function sent(payment, isRepeat) {
  const reached = TRACK.indexOf(payment.stage);
  const step = (name, place) => h(`li.${place <= reached ? "reached" : "ahead"}`, { "aria-current": place === reached && "step" }, icon(name), t(`stage-${name}`));
  // To its payer, a payment that is saved is paid. It must not look like the payee's answer, which she alone can give.
  const headline = { sending: ["wait", "sending", t("stage-sending")], rejected: ["refuse", "no", t("stage-rejected")] };
  const isWaiting = payment.verdict === "waiting";
  // A light wallet seldom learns whether the payee has collected it.
  const whyUnsaved = ["alone", "no-room"].includes(state.wallet.unsaved) ? `sending-${state.wallet.unsaved}` : "sending";
  const meanings = { sending: whyUnsaved, saved: state.wallet.light ? "saved-light" : "saved" };
  const means = isWaiting ? "waiting" : (meanings[payment.stage] ?? payment.stage);
  return [
    banner(...(headline[payment.stage] ?? (isWaiting ? ["wait", "wait", t("advice-wait")] : ["paid", "saved", t(isRepeat ? "paid-before" : "paid")])), payment),
    isRepeat && note("care", "warning", t("nothing-paid-now", { time: when(payment.time) })),
    payment.stage === "rejected" ? rejection(payment) : [h("ol.track", {}, TRACK.map(step)), h("p", {}, t(`means-${means}`))],
    payment.stage === "rejected" && payment.direction === "out" && payAgain(payment),
    isRepeat && payment.stage !== "rejected" && payAnother(payment),
  ];
}

function banner(tone, picture, words, payment) {
  return h(`section.banner.${tone}`, {},
    h("h2", {}, icon(picture), words),
    payment && [
      h("p.total", {}, money(payment.amount)),
      payment.direction === "out" && h("time", {}, when(payment.time)),
      // Both phones show the same four letters, so that payer and payee can see that they mean one payment.
      h("div.row.party", {}, person(payment.with), h("span.code.mark", { title: t("mark") }, `#${payment.id.slice(-4).toUpperCase()}`)),
    ],
  );
}

const meaning = (payment) => h("p.meaning", {}, stage(payment.stage), h("span.soft", {}, t(payment.can_flip ? "can-flip-until-final" : "means-final")));

const rejection = (payment) => [
  h("p.meaning", {}, payment.direction === "in" && stage("rejected"), h("b", {}, reason(payment))),
  note(payment.moved > 0 ? "good" : "plain", payment.moved > 0 ? "in" : "no", recovery(payment)),
  payment.can_flip ? note("care", "provisional", t(`rejected-can-flip-${payment.direction}`)) : note("plain", "final", t("cannot-flip")),
];

function nameForm(address, refresh) {
  const input = h("input", { value: recall("names", {})[address], maxlength: 24, autocomplete: "off" });
  input.addEventListener("input", () => {
    remember("names", { ...recall("names", {}), [address]: input.value.trim() || undefined });
    refresh();
  });
  return [h("label.stack", {}, h("b", {}, t("name-them")), input), h("p.code.soft", {}, address)];
}
