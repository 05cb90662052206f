// The PIN: asking for it when a payment needs it, and setting it.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { explain, t } from "../common/text.js";
import { heading, to } from "./parts.js";

const pinInput = () => h("input.amount", { type: "password", inputmode: "numeric", autocomplete: "off", dir: "ltr", maxlength: 12, required: true });

/** @type {(label: string, control: Element) => HTMLElement} */
const labelled = (label, control) => h("label.stack", {}, h("b", {}, label), control);

/**
 * Arabic and Persian digits are digits too.
 * @param {HTMLInputElement} input
 */
const digits = (input) => input.value.replace(/[٠-٩۰-۹]/g, (digit) => String(digit.charCodeAt(0) % 16));

/**
 * Makes a call that pays. If that needs the PIN, it asks the owner, and calls again unless she cancels.
 * @template T
 * @param {() => Promise<T>} pay
 * @returns {Promise<T>}
 */
export async function withPin(pay) {
  try {
    return await pay();
  } catch (/** @type {any} */ error) {
    if (error.code !== "pin-needed" || !(await unlock())) throw error;
    return pay();
  }
}

/** @returns {Promise<boolean>} Whether the wallet is now unlocked. */
function unlock() {
  const [input, complaint, button] = [pinInput(), h("div.stack", { role: "alert" }), h("button.main", {}, t("ok"))];
  /** @param {Event} event */
  const onsubmit = async (event) => {
    event.preventDefault();
    button.disabled = true;
    try {
      await call("wallet/unlock", { body: { pin: digits(input) } });
      dialog.close("unlocked");
    } catch (error) {
      input.value = "";
      show(complaint, note("bad", "warning", explain(error)));
    }
    button.disabled = false;
  };
  const cancel = h("button", { type: "button", onclick: () => dialog.close() }, t("cancel"));
  const forgot = h("a.soft", { href: to("pin", { forgot: 1 }) }, t("pin-forgot"));
  const dialog = h("dialog.pin", {}, h("form.stack", { onsubmit }, labelled(t("pin-ask"), input), complaint, button, cancel, forgot));
  // An order must not be paid from a screen that has been left.
  addEventListener("hashchange", () => dialog.close(), { once: true });
  document.body.append(dialog);
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.addEventListener("close", () => {
      dialog.remove();
      resolve(dialog.returnValue === "unlocked");
    });
  });
}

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
      () => location.replace(to("")),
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
