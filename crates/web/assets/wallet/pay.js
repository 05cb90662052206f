// Paying: whom, how much, and a last look before anything is signed.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { explain, money, t } from "../common/text.js";
import { amountForm, faceOf, heading, nameOf, person, to } from "./parts.js";
import { oneAtATime, recall, remember, state } from "./state.js";

// The second tap of a double tap on the screen before must not land on "Pay".
const ARM_MS = 600;
const RECENT_S = 10 * 60;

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
  location.replace(asked.amount ? toConfirm(asked.to, asked.amount) : to("amount", { to: asked.to }));
}

export function amount({ to: payee = "" }) {
  const done = (cents) => {
    const has = state.wallet.money;
    if (has && cents > has.balance) return t("too-much", { balance: money(has.balance) });
    location.replace(toConfirm(payee, cents));
  };
  return [heading(t("pay"), to("pay")), person(payee), amountForm({ label: t("how-much"), action: t("next"), done })];
}

/**
 * Drafts an order. Its idempotency key is the screen's address, so every tap, reload and return to it is one payment.
 * The rest stays in storage, so that another site cannot link to a payment that is one tap from signed.
 */
export function toConfirm(payee, cents) {
  const last = unanswered();
  const fresh = Array.from(crypto.getRandomValues(new Uint32Array(4)), (word) => word.toString(36)).join("-");
  const draft = last?.to === payee && last.amount === cents ? last : { to: payee, amount: cents, key: fresh };
  remember("draft", draft);
  return to("confirm", { key: draft.key });
}

/** The order that was sent to the node and never answered, if there is one. It may have been signed. */
export const unanswered = () => recall("unanswered", null);

export function confirm({ key }, { watch, left }) {
  const order = [recall("draft", null), unanswered()].find((known) => known && known.key === key);
  if (!order) return location.replace(to(""));
  const payee = order.to;
  const [advice, complaint] = [h("div.stack", { role: "status" }), h("div.stack", { role: "alert" })];
  const button = h("button.main.sign", { disabled: true }, icon("yes"), t("pay-amount", { amount: money(order.amount) }));
  const waitingFor = new Set(["pause", "warnings"]);
  const wait = (what, isWaiting) => {
    waitingFor[isWaiting ? "add" : "delete"](what);
    button.disabled = waitingFor.size > 0;
  };
  setTimeout(() => wait("pause", false), ARM_MS);
  watch(oneAtATime(async () => {
    const notes = await warnings(order).catch(() => null);
    if (notes) show(advice, notes);
    wait("warnings", !notes);
  }));

  const send = (distinct_from) => call("payments", { body: { to: payee, amount: order.amount, distinct_from }, headers: { "Idempotency-Key": key } });
  const pay = async (earlier) => {
    // Only this page knows that a key has never been sent, and so cannot be that of a payment which the node forgot.
    const isFirstTry = !order.wasSent;
    order.wasSent = true;
    if (recall("draft", null)?.key === key) remember("draft", order);
    remember("unanswered", order);
    wait("answer", true);
    try {
      const { id } = await send(earlier).catch((error) => (error.earlier && isFirstTry ? send(error.earlier) : Promise.reject(error)));
      remember("unanswered", null);
      if (!left.aborted) location.replace(to("payment", { id }));
    } catch (error) {
      // A refusal that has a name is one that signed nothing. After an earlier try, "not ready" leaves that try open.
      if (error.code && (isFirstTry || error.status !== 503)) remember("unanswered", null);
      button.hidden = advice.hidden = Boolean(error.earlier);
      if (error.earlier) return show(complaint, maybePaid(order, error.earlier, () => pay(error.earlier)));
      show(complaint, note("bad", "warning", error.code ? `${isFirstTry ? t("nothing-paid") : ""} ${explain(error)}` : t("try-again-safely")));
      wait("answer", false);
    }
  };
  button.addEventListener("click", () => pay());
  return [
    heading(t("confirm")),
    h("section.stack.slip", {}, h("p.total", {}, money(order.amount)), icon("in"), person(payee), h("p.code.soft", {}, payee)),
    advice,
    complaint,
    h("div.stack.foot", {}, button, h("a.button", { href: to("") }, icon("no"), t("cancel"))),
  ];
}

const maybePaid = ({ amount: cents }, earlier, payAnyway) => [
  note("care", "warning", t("maybe-paid", { amount: money(cents) })),
  h("a.button.main", { href: to("payment", { id: earlier }) }, t("see-earlier")),
  h("button", { onclick: payAnyway }, t("pay-anyway", { amount: money(cents) })),
];

async function warnings({ to: payee, amount: cents, key }) {
  const made = async (filter) => (await call(`history?direction=out&${new URLSearchParams(filter)}`)).payments;
  const [[last], rejected] = await Promise.all([made({ with: payee, limit: 1 }), made({ with: payee, stage: "rejected" })]);
  const mayReturn = rejected.find((payment) => payment.can_flip);
  const isRepeat = last?.amount === cents && last.stage !== "rejected" && Date.now() / 1000 - last.time < RECENT_S;
  if (unanswered()?.key === key) return note("care", "unknown", t("try-again-safely"));
  return [
    mayReturn && note("care", "warning", t("warn-may-flip", { amount: money(mayReturn.amount) })),
    last?.stage === "sending"
      ? note("care", "warning", t("warn-still-sending", { amount: money(last.amount) }))
      : isRepeat && note("care", "warning", t("warn-repeat", { amount: money(cents) })),
    !last && note("plain", "unknown", t("new-payee")),
  ];
}
