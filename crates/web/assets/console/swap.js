// Swapping codes with a phone or a kiosk: by the camera, or as text for one that is far away.

import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { qrCode, scanner } from "../common/qr.js";
import { t } from "../common/text.js";
import { download, explain, field, state } from "./parts.js";

const LONGEST_TEXT = 16_384;

/**
 * A box for a text that starts with `prefix`, which a scan or a file can fill.
 * @param {string} label
 * @param {string} prefix
 * @returns {[Element[], HTMLTextAreaElement]}
 */
export function codeField(label, prefix) {
  const text = h("textarea.code", { rows: 2, required: true, spellcheck: "false", placeholder: `${prefix}:…` });
  const [camera, complaint] = [h("div.stack.camera"), h("div.stack", { role: "alert" })];
  let filming = new AbortController();
  const stop = () => {
    filming.abort();
    camera.replaceChildren();
    show(complaint);
  };
  /** @param {string} value */
  const fill = (value) => {
    stop();
    text.value = value;
    text.dispatchEvent(new Event("input", { bubbles: true }));
  };
  /** @param {string} seen */
  const take = async (seen) => {
    if (seen.toLowerCase().startsWith(`${prefix}:`)) fill(seen.toLowerCase());
    else show(complaint, note("care", "warning", t("other-code")));
  };
  const scan = () => {
    stop();
    filming = new AbortController();
    const left = AbortSignal.any([state.left, filming.signal]);
    camera.append(...scanner({ left, take, complain: (error) => show(complaint, note("bad", "warning", explain(error))) }));
  };
  /** @param {{target: HTMLInputElement}} event */
  const onchange = async ({ target }) => {
    fill((await target.files?.[0]?.slice(0, LONGEST_TEXT).text()) ?? "");
    target.value = "";
  };
  const open = h("label.button", {}, t("open-file"), h("input.unseen", { type: "file", onchange }));
  const buttons = h("div.row", {}, h("button.grow", { type: "button", onclick: scan }, icon("scan"), t("scan-code")), open);
  return [[buttons, camera, complaint, field(label, text)], text];
}

/**
 * A text for the other side to scan, copy, or get as a file.
 * @param {string} label
 * @param {string} text
 * @param {string} fileName
 * @param {string} code What the QR code says, if there is a shorter form.
 */
export function codeToGive(label, text, fileName, code = text) {
  const box = h("textarea.code", { rows: 2, readonly: true, onfocus: () => box.select() }, text);
  const save = () => download(fileName, new Blob([text, "\n"]));
  // Capitals make a smaller code.
  return [qrCode([code.toUpperCase()], state.left), field(label, box), h("button", { type: "button", onclick: save }, icon("in"), t("save-voucher"))];
}
