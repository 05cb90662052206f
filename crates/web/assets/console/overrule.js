// Ending the agency's wait for its own latest blocks. With staff, the command cannot.

import { call } from "../common/api.js";
import { h } from "../common/dom.js";
import { note } from "../common/icons.js";
import { t } from "../common/text.js";
import { explain } from "./parts.js";

/**
 * @param {{can_overrule: boolean, may_sign: boolean, waits_for: ?string}} status
 * @returns {Element | false}
 */
export function overruleOffer(status) {
  const wait = status.may_sign ? "income" : status.waits_for;
  const onclick = () => {
    if (confirm(t("agency-overrule-confirm"))) call("wallet/overrule", { body: { confirm: true, wait } }).catch((error) => alert(explain(error)));
  };
  return status.can_overrule && h("div.row.overrule", { "data-wait": wait }, note("care", "wait", t("notice-waiting")), h("button.small", { onclick }, t("agency-overrule")));
}
