// The agency's kiosks: certifying, naming and stopping them.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { count, day, t, when } from "../common/text.js";
import { close } from "./closings.js";
import { attempt, card, field, person, stage, state, table } from "./parts.js";
import { codeField, codeToGive } from "./swap.js";

/** @typedef {{address: string, name: string, quota: ?number, ends: ?number, last_list: ?number, households: number, certificate: ?string}} Kiosk */
/** @typedef {{kiosk: Kiosk, enrolled: number, account: string}} Listed */

/**
 * @param {string[]} _parts
 * @param {(draw: () => unknown) => void} watch
 */
export function kiosks(_parts, watch) {
  const [list, outcome, answer] = [h("div.stack"), h("div.stack", { role: "status" }), h("div.stack", { role: "status" })];
  watch(async () => {
    const rows = (await call("kiosks")).map((/** @type {Listed} */ listed) => row(listed, outcome));
    show(list, rows.length ? table(["kiosk", "status", "enrolled#", "records#", "last-list", "actions"], rows) : h("p.soft", {}, t("no-kiosks")));
  });
  return [
    card("kiosks", t("tab-kiosks"), list, h("p.soft", {}, t("kiosks-mean")), outcome),
    h("div.pair", {}, card("certify", t("certify-title"), certifyForm(answer)), answer),
  ];
}

/**
 * @param {Listed} listed
 * @param {Element} outcome
 */
function row(listed, outcome) {
  const { kiosk, enrolled, account } = listed;
  const { certificate } = kiosk;
  const rename = async () => {
    const name = prompt(t("kiosk-name"), kiosk.name);
    if (name) await call(`kiosks/${kiosk.address}`, { method: "PUT", body: { name } });
  };
  /** @type {(label: string, work: () => Promise<unknown>) => Element} */
  const action = (label, work) => h("button.small", { onclick: attempt(outcome, work) }, t(label));
  return [
    [h("b", {}, h("bdi", {}, kiosk.name)), person(kiosk.address)],
    condition(listed),
    kiosk.quota ? `${count(enrolled)} / ${count(kiosk.quota)}` : "–",
    count(kiosk.households),
    kiosk.last_list ? when(kiosk.last_list) : "–",
    h("div.row", {}, action("rename", rename), account !== "closed" && certificate && action("certificate-show", async () => certificateCard({ certificate })), account === "open" && action("kiosk-stop", () => close(kiosk.address, state.node.agency))),
  ];
}

/** @param {Listed} listed */
function condition({ kiosk: { quota, ends }, enrolled, account }) {
  if (account === "closed") return stage("rejected", t("closing-closed"));
  if (quota && enrolled > quota) return stage("rejected", t("kiosk-over-quota"));
  if (ends && ends <= state.node.now) return stage("rejected", t("kiosk-ended"));
  if (account === "unknown") return stage("sending", t("kiosk-unknown"));
  return ends ? stage("saved", t("kiosk-until", { ends: day(ends) })) : t("terms-none");
}

/** @param {Element} outcome */
function certifyForm(outcome) {
  const [keyField, key] = codeField(t("kiosk-key"), "kestrel-key");
  const name = h("input", { required: true, maxlength: 200, dir: "auto" });
  const quota = h("input", { type: "number", min: 1, max: 10_000_000, value: 10_000, required: true });
  const days = h("input", { type: "number", min: 1, max: 36_500, value: 365, required: true });
  const onsubmit = attempt(outcome, async () => certificateCard(await call("kiosks", { body: { key: key.value, name: name.value, quota: Number(quota.value), days: Number(days.value) } })));
  const fields = [field(t("kiosk-name"), name), field(t("kiosk-quota"), quota, t("kiosk-quota-means")), field(t("kiosk-days"), days)];
  return h("form.stack", { onsubmit, oninput: () => show(outcome) }, h("p.soft", {}, t("certify-means")), keyField, fields, h("button.main", {}, t("certify")));
}

/** @param {{certificate: string}} answer */
export function certificateCard({ certificate }) {
  return card("certificate", t("certificate-title"), codeToGive(t("certificate"), certificate, "certificate.txt"), note("plain", "near", t("certificate-means")));
}
