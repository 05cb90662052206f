// Asking for the PIN when a call needs it.

import { callOnce } from "./api.js";
import { h, show } from "./dom.js";
import { note } from "./icons.js";
import { explain, t } from "./text.js";

export const pinInput = () => h("input.amount", { type: "password", inputmode: "numeric", autocomplete: "off", dir: "ltr", maxlength: 12, required: true });

/** @type {(label: string, control: Element) => HTMLElement} */
export const labelled = (label, control) => h("label.stack", {}, h("b", {}, label), control);

/**
 * Arabic and Persian digits are digits too.
 * @param {HTMLInputElement} input
 */
export const digits = (input) => input.value.replace(/[٠-٩۰-۹]/g, (digit) => String(digit.charCodeAt(0) % 16));

/**
 * Makes a call. If that needs the PIN, it asks the owner, and calls again unless she cancels.
 * @template T
 * @param {() => Promise<T>} send
 * @returns {Promise<T>}
 */
export async function withPin(send) {
  try {
    return await send();
  } catch (/** @type {any} */ error) {
    if (error.code !== "pin-needed" || !(await unlock(error.order))) throw error;
    return send();
  }
}

/**
 * @param {string} order
 * @returns {Promise<boolean>} Whether that order is now unlocked.
 */
function unlock(order) {
  const [input, complaint, button] = [pinInput(), h("div.stack", { role: "alert" }), h("button.main", {}, t("ok"))];
  /** @param {Event} event */
  const onsubmit = async (event) => {
    event.preventDefault();
    button.disabled = true;
    try {
      await callOnce("wallet/unlock", { body: { pin: digits(input), order } });
      dialog.close("unlocked");
    } catch (error) {
      input.value = "";
      show(complaint, note("bad", "warning", explain(error)));
    }
    button.disabled = false;
  };
  const cancel = h("button", { type: "button", onclick: () => dialog.close() }, t("cancel"));
  const forgot = h("a.soft", { href: "/#/pin?forgot=1" }, t("pin-forgot"));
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
