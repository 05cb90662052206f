// Being paid: the amount, its QR code, and the limit on provisional money.

import { call } from "../common/api.js";
import { h, show, svg } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { explain, money, t } from "../common/text.js";
import { amountForm, heading, person, to } from "./parts.js";
import { oneAtATime, state } from "./state.js";

// The standard asks for four blank modules around a code.
const MARGIN = 4;

// Only a payment that arrives from now on can answer a request.
const open = (amount) => location.replace(to("till", { amount, from: state.wallet.payments }));

export function request() {
  return [
    heading(t("request")),
    amountForm({ label: t("how-much"), action: [icon("code"), t("show-code")], done: open }),
    h("button", { onclick: () => open(null) }, t("any-amount")),
    h("a.button", { href: to("limit") }, t("limit-is", { limit: money(state.wallet.limit) })),
  ];
}

/** Shows the code until a payment comes, and then the answer. */
export function till({ amount, from }, { watch, left }) {
  const [code, others, copy] = [h("div.stack"), h("div.stack", { role: "status" }), h("div.stack")];
  const wasLight = Boolean(state.wallet.light);
  watch(oneAtATime(async () => {
    // A phone that changes its kind numbers its payments afresh.
    if (Boolean(state.wallet.light) !== wasLight) return open(amount);
    if (!code.querySelector(".qr")) await draw(code, copy, amount);
    const { payments } = await call("history?direction=in&limit=20").catch(() => ({ payments: [] }));
    const fresh = payments.filter(({ number }) => number >= Number(from));
    const judge = ({ id }) => to("payment", { id, asked: amount ?? 0 });
    const answer = fresh.findLast((payment) => !amount || payment.amount === Number(amount));
    if (answer && !left.aborted) location.replace(judge(answer));
    // Another amount may be a short payment, or somebody else's that has only now got here. The code stays up.
    const other = (payment) => note("care", "warning", t("other-amount-came", { amount: money(payment.amount) }));
    show(others, fresh.slice(0, 2).map((payment) => h("a.plain", { href: judge(payment) }, other(payment))));
  }));
  return [
    heading(t("request")),
    h("div.row.asking", {}, person(state.wallet.address), amount && h("p.total", {}, money(Number(amount)))),
    code,
    note("plain", "wait", t("not-paid-yet")),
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
