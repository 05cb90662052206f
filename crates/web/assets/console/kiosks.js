// The agency's kiosks: how each is, and certifying, naming and stopping them.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { ago, count, day, t, when } from "../common/text.js";
import { close } from "./closings.js";
import { attempt, card, field, person, stage, state, table, tile } from "./parts.js";
import { codeField, codeToGive } from "./swap.js";

/** @typedef {{address: string, name: string, quota: ?number, ends: ?number, last_list: ?number, households: number, certificate: ?string}} Kiosk */
/** @typedef {{time: number, in_touch: boolean, version: string, backlog: number, free_bytes: ?number, unfetched: number}} Contact */
/** @typedef {{kiosk: Kiosk, enrolled: number, account: string, contact: ?Contact}} Listed */

const LOW_DISK_BYTES = 2e9;

/**
 * @param {string[]} _parts
 * @param {(draw: () => unknown) => void} watch
 */
export function kiosks(_parts, watch) {
  const [list, outcome, answer] = [h("div.stack"), h("div.stack", { role: "status" }), h("div.stack", { role: "status" })];
  const health = h("div.stack");
  watch(async () => {
    const all = /** @type {Listed[]} */ (await call("kiosks"));
    const rows = all.map((listed) => row(listed, outcome));
    show(list, rows.length ? table(["kiosk", "status", "enrolled#", "records#", "last-list", "actions"], rows) : h("p.soft", {}, t("no-kiosks")));
    show(health, healthList(all.filter(({ account }) => account !== "closed")));
  });
  const fetching = h("div.stack", { role: "status" });
  const onclick = attempt(fetching, async () => {
    await call("enrolments/fetch", { method: "POST" });
    return state.node.halt === "no-uplink" ? note("care", "alone", t("health-no-uplink")) : note("plain", "sending", t("lists-fetching"));
  });
  return [
    card("health", t("health-title"), health, h("p.soft", {}, t("health-means")), h("button", { onclick }, t("lists-fetch")), fetching),
    card("kiosks", t("tab-kiosks"), list, h("p.soft", {}, t("kiosks-mean")), outcome),
    h("div.pair", {}, card("certify", t("certify-title"), certifyForm(answer)), answer),
  ];
}

/** @param {Kiosk} kiosk */
const title = ({ name, address }) => [h("b", {}, h("bdi", {}, name)), person(address, false)];

/** @param {?Contact} contact */
const isLowOnDisk = (contact) => (contact?.free_bytes ?? Infinity) < LOW_DISK_BYTES;

/**
 * Those that need attention come first, and each group is in the order of its names.
 * @param {Listed[]} open
 */
function healthList(open) {
  const [silent, inTouch] = [open.filter(({ contact }) => !contact?.in_touch), open.filter(({ contact }) => contact?.in_touch)];
  const [low, well] = [inTouch.filter(({ contact }) => isLowOnDisk(contact)), inTouch.filter(({ contact }) => !isLowOnDisk(contact))];
  return open.length > 0 && [
    state.node.halt === "no-uplink" && note("care", "alone", t("health-no-uplink")),
    h("div.tiles", {}, tile("settled", "health-in-touch", count(inTouch.length)), tile("faults", "health-silent", count(silent.length))),
    table(["kiosk", "contact", "backlog#", "version", "free-disk#", "unfetched#"], [...silent, ...low, ...well].map(healthRow)),
  ];
}

/** @param {Listed} listed */
function healthRow({ kiosk, contact }) {
  if (!contact) return [title(kiosk), stage("sending", t("kiosk-unknown")), "–", "–", "–", "–"];
  const heard = contact.in_touch ? stage("final", t("health-in-touch")) : [stage("rejected", ago(contact.time)), h("div.soft", {}, when(contact.time))];
  const disk = contact.free_bytes === null ? "–" : t("gigabytes", { count: count(Math.floor(contact.free_bytes / 1e8) / 10) });
  return [title(kiosk), heard, count(contact.backlog), h("bdi", {}, contact.version), isLowOnDisk(contact) ? stage("rejected", disk) : disk, count(contact.unfetched)];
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
    title(kiosk),
    condition(listed),
    kiosk.quota ? `${count(enrolled)} / ${count(kiosk.quota)}` : "–",
    count(kiosk.households),
    kiosk.last_list ? when(kiosk.last_list) : "–",
    h("div.row", {}, action("rename", rename), account !== "closed" && certificate && action("certificate-show", async () => certificateCard({ certificate })), account === "open" && action("kiosk-stop", () => close(kiosk.address, state.node.agency, undefined, true))),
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
