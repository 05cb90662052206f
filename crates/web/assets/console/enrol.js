// A kiosk enrols a phone: its public key comes in, and a voucher goes back.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { t } from "../common/text.js";
import { attempt, card, download, field, person } from "./parts.js";

export function enrol() {
  const key = h("textarea.code", { rows: 6, required: true, spellcheck: "false", placeholder: "kestrel-key:…" });
  const outcome = h("div.stack", { role: "status" });
  const onchange = async ({ target }) => {
    key.value = (await target.files[0]?.slice(0, 4096).text()) ?? "";
    target.value = "";
    show(outcome);
  };
  // The second of two quick clicks shows the first one's answer again, since the key is no longer new by then.
  let last = null;
  const oninput = () => {
    last = null;
    show(outcome);
  };
  const onsubmit = attempt(outcome, async () => {
    const asked = key.value;
    if (last?.asked !== asked) last = { asked, answer: await call("enrolments", { body: { key: asked } }) };
    return key.value === asked && voucher(last.answer);
  });
  const open = h("label.button", {}, t("open-file"), h("input.unseen", { type: "file", onchange }));
  const form = h("form.stack", { onsubmit, oninput }, field(t("public-key"), key, t("public-key-means")), h("div.row", {}, h("button.main.grow", {}, t("enrol")), open));
  return h("div.pair", {}, card("enrol", t("enrol-title"), h("p", {}, t("enrol-means")), form), outcome);
}

function voucher({ address, voucher, new: isNew }) {
  const text = h("textarea.code", { rows: 7, readonly: true, onfocus: ({ target }) => target.select() }, voucher);
  const save = () => download("voucher.txt", new Blob([voucher, "\n"]));
  return card(
    "voucher",
    t("voucher-title"),
    isNew ? note("good", "yes", t("enrolled")) : note("care", "warning", t("enrolled-before")),
    person(address),
    h("p.code.soft", {}, address),
    field(t("voucher"), text, t("voucher-means")),
    h("button", { onclick: save }, icon("in"), t("save-voucher")),
  );
}
