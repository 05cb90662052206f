// The agency's staff: signing in, who has which role, and the log.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { t, when } from "../common/text.js";
import { jobsCard } from "./jobs.js";
import { attempt, card, field, save, state, table, today } from "./parts.js";
import { callName, proposalsCard } from "./proposals.js";

/** @typedef {{name: string, role: string}} Member */
/** @typedef {{time: number, who: string, action: string, call: string, proposal: ?number}} LogLine */

const ROLES = ["viewer", "officer", "approver", "removed"];

const nameInput = () => h("input", { required: true, maxlength: 200, dir: "auto", autocomplete: "username" });
/** @param {boolean} required */
const newPassword = (required) => h("input", { type: "password", required, minlength: 10, maxlength: 200, autocomplete: "new-password" });
/** @param {HTMLInputElement} input */
const hashOf = async ({ value }) => (value ? (await call("staff/password", { body: { password: value } })).password_hash : null);

export function signIn() {
  const [name, password, outcome] = [nameInput(), h("input", { type: "password", required: true, autocomplete: "current-password" }), h("div.stack", { role: "alert" })];
  const onsubmit = attempt(outcome, async () => {
    sessionStorage.setItem("session", (await call("session", { body: { name: name.value, password: password.value } })).session);
    location.reload();
  });
  const form = h("form.stack", { onsubmit }, field(t("staff-name"), name), field(t("password"), password), h("button.main", {}, t("sign-in")), outcome);
  return h("div.pair", {}, card("sign-in", t("sign-in"), form), h("div"));
}

/** @param {Member} member */
export function signOutButton({ name }) {
  const onclick = () => call("session", { method: "DELETE" }).finally(() => location.reload());
  return h("button.small", { onclick }, t("sign-out", { name }));
}

/**
 * @param {string[]} _parts
 * @param {(draw: () => unknown) => void} watch
 */
export function staff(_parts, watch) {
  if (!state.session.needed) return firstStaff();
  const [people, log, saving] = [h("div.stack"), h("div.stack"), h("div.stack", { role: "status" })];
  const [waiting, showProposals] = proposalsCard();
  const [approved, showJobs] = jobsCard();
  /** @param {LogLine} line */
  const logRow = ({ time, who, action, call, proposal }) => [when(time), h("bdi", {}, who), t(`log-${action}`), [callName(call), proposal && ` #${proposal}`]];
  watch(async () => {
    const answer = await call("staff");
    showProposals(answer.proposals);
    showJobs(answer.approved);
    show(people, table(["name", "role"], answer.people.map((/** @type {Member} */ { name, role }) => [h("bdi", {}, name), t(`staff-${role}`)])));
    show(log, table(["date", "name", "action", "what"], answer.log.map(logRow)));
  });
  const onclick = attempt(saving, () => save(`log-${today()}.csv`, "export/log.csv", {}, saving));
  return [
    waiting,
    approved,
    h("div.pair", {}, card("people", t("tab-staff"), people, changeForm()), card("log", t("log"), log, h("button", { onclick }, icon("in"), t("log-save")), saving)),
  ];
}

function firstStaff() {
  const people = [1, 2].map((number) => ({ number, name: nameInput(), password: newPassword(true), again: newPassword(true) }));
  const outcome = h("div.stack", { role: "alert" });
  const onsubmit = attempt(outcome, async () => {
    if (people.some(({ password, again }) => password.value !== again.value)) return note("bad", "warning", t("passwords-differ"));
    const changes = people.map(async ({ name, password }) => ({ name: name.value, role: "approver", password_hash: await hashOf(password) }));
    await call("staff", { body: { people: await Promise.all(changes) } });
    location.reload();
  });
  const fields = people.map(({ number, name, password, again }) =>
    h("fieldset.fields", {}, field(t("approver-number", { number }), name), field(t("password"), password, t("password-means")), field(t("password-again"), again)));
  return card("first-staff", t("first-staff"), h("p", {}, t("first-staff-means")), h("form.stack", { onsubmit }, fields, h("button.main", {}, t("first-staff-save")), outcome));
}

function changeForm() {
  const [name, password, outcome] = [nameInput(), newPassword(false), h("div.stack", { role: "status" })];
  const role = h("select", {}, ROLES.map((value) => h("option", { value }, t(`staff-${value}`))));
  const onsubmit = attempt(outcome, async () => {
    const change = { name: name.value, role: role.value, password_hash: await hashOf(password) };
    password.value = "";
    await call("staff", { body: { people: [change] } });
  });
  const fields = [field(t("staff-name"), name), field(t("column-role"), role, t("roles-mean")), field(t("password"), password, t("change-password-means"))];
  return h("form.stack", { onsubmit }, fields, h("button", {}, t("change-staff")), outcome);
}
