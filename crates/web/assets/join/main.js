// The first run: make or restore a key, and swap codes with a kiosk. The wallet then takes over at the same address.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { face, icon, note, shorten } from "../common/icons.js";
import { qrCode, scanner } from "../common/qr.js";
import { explain, languageButtons, loadTexts, t } from "../common/text.js";

/** @typedef {{address: string, text: string, restored: boolean}} Key */
/** @typedef {{gateway: boolean, key: ?Key}} Progress */
/** @typedef {{words: string[], asked: number[]}} Phrase */
/** @typedef {(left: AbortSignal) => unknown[]} Screen */

const LOOK_EVERY_MS = 500;
// No keyboard may learn or correct the words.
const PRIVATE = { autocomplete: "off", autocapitalize: "none", autocorrect: "off", spellcheck: "false", dir: "ltr", required: true };

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const complaint = h("div.stack", { role: "alert" });
let leaving = new AbortController();
let isGateway = false;

/** @param {Screen} screen */
function open(screen) {
  leaving.abort();
  leaving = new AbortController();
  show(complaint);
  main.replaceChildren(h("div.stack.screen", {}, screen(leaving.signal)));
  scrollTo(0, 0);
}

/** @param {any} error */
function complain(error) {
  if (error.code === "other-step") location.reload();
  show(complaint, note("bad", "warning", explain(error)));
}

/** @type {(step: () => Promise<unknown>) => (event: Event) => void} */
const handler = (step) => (event) => {
  event.preventDefault();
  step().catch(complain);
};

/** @type {(title: string, back?: Screen) => Element} */
const heading = (title, back) =>
  h("header.row", {}, back && h("button.button.back", { "aria-label": t("back"), onclick: () => open(back) }, icon("back")), h("h1.grow", {}, title));

/** @param {Progress} progress */
function resume({ gateway, key }) {
  isGateway = gateway;
  open(key ? (left) => showCode(key, left) : welcome);
}

function welcome() {
  const make = async () => {
    const phrase = await call("join/key", { method: "POST" });
    open(() => writeDown(phrase));
  };
  return [
    h("header.row", {}, h("h1.grow", {}, t("welcome")), languageButtons()),
    h("p", {}, t(isGateway ? "welcome-kiosk" : "welcome-means")),
    h("button.button.main.huge", { onclick: handler(make) }, icon("phone"), t(isGateway ? "new-kiosk" : "new-wallet")),
    h("button", { onclick: () => open(restore) }, t("have-words")),
    complaint,
  ];
}

/** @param {Phrase} phrase */
function writeDown(phrase) {
  return [
    heading(t("write-title"), welcome),
    h("p", {}, t("write-means")),
    h("ol.phrase", { translate: "no" }, phrase.words.map((word, at) => h("li", {}, h("span", {}, String(at + 1)), word))),
    note("care", "warning", t("write-secret")),
    h("button.main", { onclick: () => open(() => checkWords(phrase)) }, t("written")),
  ];
}

/** @param {Phrase} phrase */
function checkWords(phrase) {
  const inputs = phrase.asked.map(() => h("input", PRIVATE));
  const onsubmit = handler(async () => resume(await call("join/confirm", { body: { words: inputs.map((input) => input.value) } })));
  const fields = phrase.asked.map((number, at) => h("label.stack", {}, h("b", {}, t("word-number", { number })), inputs[at]));
  return [
    heading(t("check-title"), () => writeDown(phrase)),
    h("form.stack", { onsubmit }, h("p", {}, t("check-means")), fields, complaint, h("button.main", {}, t("next"))),
  ];
}

function restore() {
  const words = h("textarea", { ...PRIVATE, rows: 7 });
  const onsubmit = handler(async () => resume(await call("join/restore", { body: { text: words.value } })));
  return [
    heading(t("restore-title"), welcome),
    note("care", "warning", t("restore-warning")),
    h("form.stack", { onsubmit }, h("label.stack", {}, h("b", {}, t("restore-words")), words), complaint, h("button.main", {}, t("restore"))),
  ];
}

/**
 * @param {Key} key
 * @param {AbortSignal} left
 */
function showCode(key, left) {
  return [
    heading(t(isGateway ? "show-agency" : "show-kiosk")),
    key.restored && note("plain", "wait", t("restore-asking")),
    h("p.row.person", {}, face(key.address), h("bdi", {}, shorten(key.address))),
    // Capitals make a smaller code.
    qrCode([key.text.toUpperCase()], left),
    h("button.main", { onclick: () => open((left) => scanAnswer(key, left)) }, icon("scan"), t("scan-answer")),
    h("details", {}, h("summary", {}, t("as-text")), h("p.code.soft.application", {}, key.text)),
    h("button", { onclick: () => open(() => startAgain(key)) }, t("start-again")),
    complaint,
  ];
}

/** @param {Key} key */
function startAgain(key) {
  return [
    heading(t("start-again"), (left) => showCode(key, left)),
    note("care", "warning", t("start-again-means")),
    complaint,
    h("button", { onclick: handler(async () => resume(await call("join/key", { method: "DELETE" }))) }, t("start-again-confirm")),
  ];
}

/**
 * @param {Key} key
 * @param {AbortSignal} left
 */
function scanAnswer(key, left) {
  /** @param {string} text */
  const take = async (text) => {
    await call("join/accept", { body: { text } });
    open(() => [note("good", "yes", t("starting"))]);
  };
  const pasted = h("textarea.code", { ...PRIVATE, rows: 3 });
  const form = h("form.stack", { onsubmit: handler(() => take(pasted.value)) }, h("label.stack", {}, h("b", {}, t("paste-answer")), pasted), h("button", {}, t("next")));
  return [heading(t("scan-answer"), (left) => showCode(key, left)), scanner({ left, take, complain }), complaint, form];
}

await loadTexts("join");
// A peer may give a restored key its voucher at any moment, so the page keeps asking whether the wallet has started.
for (let isOpen = false; ; await new Promise((resume) => setTimeout(resume, LOOK_EVERY_MS))) {
  try {
    const progress = await call("join");
    if (!isOpen) resume(progress);
    isOpen = true;
  } catch (/** @type {any} */ error) {
    if (error.status === 404) break;
    if (!isOpen) show(main, note("bad", "alone", explain(error)));
  }
}
history.replaceState(null, "", isGateway ? "/console" : "/#/pin?first=1");
location.reload();
