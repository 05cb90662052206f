// Being paid: the amount, its QR code, and the limit on provisional money.

import { call } from "../common/api.js";
import { h, show, svg } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { explain, money, t } from "../common/text.js";
import { amountForm, heading, person, to } from "./parts.js";
import { oneAtATime, randomKey, recall, remember, state } from "./state.js";

// The standard asks for four blank modules around a code.
const MARGIN = 4;

/** A payment that is dated further than this from a request may be anybody's. */
export const STALE_S = 15 * 60;
const MOST_SHOWN = 1000;

let justOpened = null;

function open(amount) {
  justOpened = randomKey();
  location.replace(to("till", { amount, key: justOpened, at: Math.floor(Date.now() / 1000) }));
}

/**
 * A payment that has been on the screen answers no further request, and no order is a retry of it. The node cannot know
 * that.
 */
export function noteShown(id) {
  const shown = recall("shown", []);
  if (!shown.includes(id)) remember("shown", [...shown, id].slice(-MOST_SHOWN));
}

export const wasShown = (id) => recall("shown", []).includes(id);

export function request() {
  return [
    heading(t("request")),
    amountForm({ label: t("how-much"), action: [icon("code"), t("show-code")], done: open }),
    h("button", { onclick: () => open(null) }, t("any-amount")),
    h("a.button", { href: to("limit") }, t("limit-is", { limit: money(state.wallet.limit) })),
  ];
}

/** Shows the code until a payment comes, and then the answer. The node says which payments may answer this request. */
export function till({ amount, key, at }, { watch, left }) {
  if (!key) return open(amount);
  const path = `requests/${encodeURIComponent(key)}`;
  const [code, paid, others, copy] = [h("div.stack"), h("div.stack"), h("div.stack", { role: "status" }), h("div.stack")];
  const showPaid = (isKnown) => show(paid, isKnown ? note("plain", "wait", t("not-paid-yet")) : note("care", "unknown", t("advice-unknown")));
  const isAsked = (payment) => !amount || payment.amount === Number(amount);
  // A restart makes the node forget the request, and the customer may have paid before it was opened again.
  let [hasOpened, mayHaveMissed] = [false, key !== justOpened];
  justOpened = null;
  const paymentsAtFirst = state.wallet.payments;
  const loseTrack = () => {
    mayHaveMissed ||= !hasOpened;
    showPaid(false);
  };

  const refresh = oneAtATime(async () => {
    // A tab that nobody is looking at must not take the payment that another is waiting for.
    if (document.hidden) return;
    const { was_open: wasOpen, node_started: started, arrivals } = await call(`${path}?with_earlier=${mayHaveMissed}`, { method: "PUT" });
    // A customer who has paid her before needs no code, and may be quicker than the node is to open the request.
    const wasOvertaken = !mayHaveMissed && arrivals.length === 0 && state.wallet.payments > paymentsAtFirst;
    if ((hasOpened && !wasOpen) || wasOvertaken) {
      mayHaveMissed = true;
      refresh();
    }
    hasOpened = true;
    const shown = new Set(recall("shown", []));
    const unseen = arrivals.filter(({ id }) => !shown.has(id));
    const doubt = (payment) => {
      if (!payment.is_new) return "maybe-old";
      return payment.time < started ? "dated" : null;
    };
    const judge = (payment) => to("payment", { id: payment.id, asked: amount ?? 0, doubt: doubt(payment) });
    const answer = unseen.find((payment) => payment.is_new && isAsked(payment));
    if (answer && !left.aborted) {
      await call(`${path}/answer`, { method: "PUT", body: { id: answer.id } });
      if (!left.aborted) location.replace(judge(answer));
      return;
    }
    // Another amount may be a short payment, or somebody else's that has only now got here. The code stays up.
    const mayMatter = unseen.filter((payment) => payment.is_new || (isAsked(payment) && payment.time > Number(at) - STALE_S));
    const other = (payment) => note("care", "warning", t(payment.is_new ? "other-amount-came" : "maybe-old-came", { amount: money(payment.amount) }));
    show(others, mayMatter.slice(-2).reverse().map((payment) => h("a.plain", { href: judge(payment) }, other(payment))));
    showPaid(!state.trouble && !mayMatter.some(isAsked));
    if (!code.querySelector(".qr")) await draw(code, copy, amount);
  }, left, loseTrack);
  watch(() => (state.trouble ? loseTrack() : refresh()));
  document.addEventListener("visibilitychange", refresh, { signal: left });
  return [
    heading(t("request")),
    h("div.row.asking", {}, person(state.wallet.address), amount && h("p.total", {}, money(Number(amount)))),
    code,
    paid,
    others,
    copy,
  ];
}

async function draw(code, copy, amount) {
  try {
    const { text, size, path } = await call(amount ? `request?amount=${Number(amount)}` : "request");
    const viewBox = `${-MARGIN} ${-MARGIN} ${size + 2 * MARGIN} ${size + 2 * MARGIN}`;
    show(code, svg("svg.qr", { viewBox, role: "img", "aria-label": t("code") }, svg("path", { d: path })));
    const onclick = async ({ currentTarget: button }) => {
      await navigator.clipboard.writeText(text);
      show(button, icon("yes"), t("copied"));
    };
    show(copy, navigator.clipboard && h("button", { onclick }, icon("copy"), t("copy")), h("p.code.soft.request", {}, text));
  } catch (error) {
    show(code, note("bad", "warning", explain(error)));
  }
}

export function limit() {
  const done = (cents) => call("wallet/limit", { method: "PUT", body: { limit: cents } }).then(() => history.back(), explain);
  return [
    heading(t("limit")),
    note("plain", "provisional", t("limit-means")),
    state.wallet.money?.lost > 0 && note("care", "warning", t("limit-lost", { lost: money(state.wallet.money.lost) })),
    amountForm({ label: t("limit-asks"), action: t("save"), cents: state.wallet.limit, least: 0, done }),
  ];
}

/** How much provisional money she holds and has lost, against her limit. A tap changes the limit. */
export function gauge({ at_risk: held, lost }, most) {
  const isOver = held > most;
  const filled = isOver ? 100 : (100 * held) / (most || 1);
  return h(`a.gauge.${isOver ? "care" : "good"}`, { href: to("limit") },
    icon(isOver ? "warning" : "yes"),
    h("span.grow", {},
      t(isOver ? "check-over-limit" : "check-within-limit", { held: money(held), limit: money(most) }),
      lost > 0 && h("div.soft", {}, t("check-lost", { lost: money(lost) })),
      h("progress", { max: 100, value: filled, "aria-hidden": "true" }),
    ),
  );
}
