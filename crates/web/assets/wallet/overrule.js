// The owner decides to stop waiting. She is first shown the last payment of hers that this phone knows of.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { explain, money, t, when } from "../common/text.js";
import { heading, person, to } from "./parts.js";
import { oneAtATime, state } from "./state.js";

export function overrule(_, { watch, left }) {
  const [last, complaint] = [h("section.stack.last-payment"), h("div.stack", { role: "alert" })];
  const onclick = () => {
    // A second tap would end a second wait, of which she has not been told.
    button.disabled = true;
    call("wallet/overrule", { body: { confirm: true, wait } }).then(
      () => (location.hash = to("")),
      (error) => show(complaint, note("bad", "warning", explain(error))),
    );
  };
  // An owner who may pay already waits only for her balance, which risks nothing, or else for lost warnings.
  const isForBalance = state.wallet?.may_sign === true;
  const [title, warning, confirm] = state.wallet?.money
    ? ["lost-warnings-title", "lost-warnings-warning", "lost-warnings-confirm"]
    : ["income-title", "income-warning", "income-confirm"];
  // The wallet may begin another wait before her tap arrives, so the request names the one that she has read about.
  let wait;
  const button = h("button", { hidden: true, onclick }, t(isForBalance ? confirm : "overrule-confirm"));
  // More of her history may arrive while she reads.
  watch(oneAtATime(async () => {
    show(last, describe((await call("wallet/overrule")).last_known_payment));
    button.hidden = !state.wallet.can_overrule || state.wallet.may_sign !== isForBalance;
    if (!button.hidden) wait = isForBalance ? "income" : state.wallet.waits_for;
  }, left));
  return [
    heading(t(isForBalance ? title : "overrule-title")),
    !isForBalance && last,
    isForBalance ? note("care", "wait", t(warning)) : note("bad", "warning", t("overrule-warning")),
    complaint,
    h("a.button.main", { href: to("") }, t("overrule-keep-waiting")),
    button,
  ];
}

function describe(payment) {
  if (!payment) return h("p", {}, t("overrule-no-payment"));
  return [
    h("p", {}, t("overrule-last-payment")),
    person(payment.with),
    h("p.row", {}, h("b.grow", {}, money(payment.amount)), payment.time !== null && h("time.soft", {}, when(payment.time))),
    h("p", {}, t("overrule-not-yours")),
  ];
}
