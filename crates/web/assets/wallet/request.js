// Being paid: the amount, and the limit on provisional money.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { explain, money, t } from "../common/text.js";
import { sellingEnded } from "./notice.js";
import { amountForm, heading, ignoreDoubleTap, to } from "./parts.js";
import { recall, remember, state } from "./state.js";
import { beginSale } from "./till.js";

const MOST_SHOWN = 1000;

/** A payment that has been on the screen is not pointed out again, and no order is a retry of it. */
export function noteShown(id) {
  const shown = recall("shown", []);
  if (!shown.includes(id)) remember("shown", [...shown, id].slice(-MOST_SHOWN));
}

export const wasShown = (id) => recall("shown", []).includes(id);

export function request(_, { watch }) {
  const [anyAmount, limitButton] = [h("div.stack", {}, h("button", { onclick: () => beginSale(null) }, t("any-amount"))), h("a.button", { href: to("limit") })];
  ignoreDoubleTap(anyAmount);
  watch(() => show(limitButton, t("limit-is", { limit: money(state.wallet.limit) })));
  return [
    heading(t("request")),
    sellingEnded(watch, "seller"),
    amountForm({ label: t("how-much"), action: [icon("code"), t("show-code")], done: beginSale }),
    anyAmount,
    limitButton,
  ];
}

export function limit() {
  const done = (cents) => call("wallet/limit", { method: "PUT", body: { limit: cents } }).then(() => history.back(), explain);
  return [
    heading(t("limit")),
    note("plain", "provisional", t("limit-means")),
    state.wallet.money?.lost > 0 && note("care", "warning", t("limit-lost", { lost: money(state.wallet.money.lost) })),
    state.wallet.money?.may_have_lost > 0 && note("care", "warning", t("limit-may-have-lost", { lost: money(state.wallet.money.may_have_lost) })),
    amountForm({ label: t("limit-asks"), action: t("save"), cents: state.wallet.limit, least: 0, done }),
  ];
}

/** How much provisional money she holds and has lost, against her limit. A tap changes the limit. */
export function gauge({ at_risk: held, lost, may_have_lost: mayHaveLost }, most) {
  const isOver = held > most;
  const filled = isOver ? 100 : (100 * held) / (most || 1);
  return h(`a.gauge.${isOver ? "care" : "good"}`, { href: to("limit") },
    icon(isOver ? "warning" : "yes"),
    h("span.grow", {},
      t(isOver ? "check-over-limit" : "check-within-limit", { held: money(held), limit: money(most) }),
      lost > 0 && h("div.soft", {}, t("check-lost", { lost: money(lost) })),
      mayHaveLost > 0 && h("div.soft", {}, t("check-may-have-lost", { lost: money(mayHaveLost) })),
      h("progress", { max: 100, value: filled, "aria-hidden": "true" }),
    ),
  );
}
