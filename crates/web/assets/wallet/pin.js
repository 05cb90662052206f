// Setting, changing and removing the PIN.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { digits, labelled, pinInput } from "../common/pin.js";
import { explain, t } from "../common/text.js";
import { heading, to } from "./parts.js";

/**
 * The screen that sets, changes or removes the PIN. The first run ends here.
 * @param {{first?: string, forgot?: string}} parameters
 */
export function pin({ first, forgot }) {
  const place = h("div.stack");
  call("wallet/pin").then(
    ({ set }) => show(place, pinForm(set, Boolean(forgot))),
    (error) => show(place, note("bad", "warning", explain(error))),
  );
  return [
    first ? [note("good", "yes", t("joined")), h("h1", {}, t("pin-title"))] : heading(t("pin-title")),
    h("p", {}, t("pin-means")),
    place,
    first && h("a.button", { href: to("") }, t("pin-not-now")),
  ];
}

/**
 * @param {boolean} isSet
 * @param {boolean} isForgotten
 */
function pinForm(isSet, isForgotten) {
  const [present, fresh, again, complaint] = [pinInput(), pinInput(), pinInput(), h("div.stack", { role: "alert" })];
  const phrase = h("input", { autocomplete: "off", autocapitalize: "none", spellcheck: "false", dir: "ltr", required: true });
  /** @param {?string} pin */
  const save = (pin) =>
    call("wallet/pin", { method: "PUT", body: { pin, ...(isSet && isForgotten ? { phrase: phrase.value } : { present: digits(present) }) } }).then(
      () => {
        sessionStorage.setItem("news", pin === null ? "pin-is-removed" : "pin-is-saved");
        location.replace(to(""));
      },
      (error) => show(complaint, note("bad", "warning", explain(error))),
    );
  /** @param {Event} event */
  const onsubmit = (event) => {
    event.preventDefault();
    if (digits(fresh) === digits(again)) save(digits(fresh));
    else show(complaint, note("bad", "warning", t("pin-differs")));
  };
  const authority = isForgotten ? phrase : present;
  return h("form.stack", { onsubmit },
    isSet && labelled(t(isForgotten ? "pin-phrase" : "pin-present"), authority),
    labelled(t("pin-new"), fresh),
    labelled(t("pin-again"), again),
    complaint,
    h("button.main", {}, icon("final"), t("pin-save")),
    isSet && h("button", { type: "button", onclick: () => authority.reportValidity() && save(null) }, t("pin-remove")),
    isSet && !isForgotten && h("a.soft", { href: to("pin", { forgot: 1 }) }, t("pin-forgot")),
  );
}
