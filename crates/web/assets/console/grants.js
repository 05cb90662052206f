// The agency mints, and pays a file of grants: a dry run first, and then a progress bar.

import { call, request } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { count, explain, money, t, toCents } from "../common/text.js";
import { attempt, card, field, state, table } from "./parts.js";

const MOST_FAULTS = 200;

export function grants(_, watch) {
  const reserve = h("output.reserve");
  watch(() => show(reserve, state.node.money && money(state.node.money.reserve)));
  return h("div.pair", {}, card("grants", t("pay-grants"), grantsForm()), card("mint", t("reserve"), reserve, mintForm()));
}

function mintForm() {
  const [amount, name] = [h("input", { inputmode: "decimal", placeholder: "0.00", dir: "ltr", required: true }), h("input", { required: true })];
  const outcome = h("div.stack", { role: "alert" });
  const onsubmit = attempt(outcome, async () => {
    const cents = toCents(amount.value);
    if (!cents) return note("bad", "warning", t("problem-bad-amount"));
    if (!confirm(t("mint-confirm", { amount: money(cents) }))) return null;
    const minted = await call("mints", { body: { name: name.value, amount: cents } });
    const done = t(minted.new ? "minted" : "minted-before", { amount: money(cents) });
    if (!minted.saved) return note("care", "warning", `${done} ${t("mint-unsaved")}`);
    return note(minted.new ? "good" : "care", "yes", done);
  });
  return h("form.stack", { onsubmit }, field(t("mint-amount"), amount), field(t("mint-name"), name, t("mint-name-means")), h("button", {}, t("mint")), outcome);
}

function grantsForm() {
  const [programme, file] = [h("input", { required: true }), h("input", { type: "file", accept: ".csv,text/csv", required: true })];
  const outcome = h("div.stack", { role: "status" });
  const onsubmit = attempt(outcome, async () => {
    // What is paid must be what was checked, whatever happens to the form or the file afterwards.
    const [terms, body] = [new URLSearchParams({ programme: programme.value }), new Uint8Array(await file.files[0].arrayBuffer())];
    const plan = await (await request(`grants/check?${terms}`, { body })).json();
    return dryRun(plan, () => request(`grants?${terms}&skip_faults=${plan.faults.length > 0}`, { body }));
  });
  const fields = [field(t("programme"), programme, t("programme-means")), field(t("file"), file, t("file-means"))];
  return [h("form.stack", { onsubmit, oninput: () => show(outcome) }, fields, h("button", {}, t("check"))), outcome];
}

function dryRun({ due, paid, reserve, faults }, start) {
  const tile = (kind, name, figure, below) => h(`div.tile.${kind}`, {}, h("b", {}, t(name)), h("output", {}, count(figure)), h("span.soft", {}, below));
  const fault = ({ line, code, first_line }) => [count(line), t(`fault-${code}`, { line: first_line ?? 0 })];
  const outcome = h("div.stack");
  const onclick = ({ currentTarget }) => {
    currentTarget.remove();
    pay(start, outcome);
  };
  const verdict = () => {
    if (due.cents > reserve) return note("bad", "warning", t("short", { amount: money(due.cents - reserve) }));
    if (!due.grants) return note("good", "yes", t("nothing-due"));
    return h("button.main", { onclick }, t(faults.length ? "pay-sound" : "pay-all", { amount: money(due.cents) }));
  };
  return [
    h("div.tiles", {}, tile("unclaimed", "due", due.grants, money(due.cents)), tile("settled", "paid-before", paid.grants, money(paid.cents)), tile("faults", "faults", faults.length, t("faults-means"))),
    faults.length > 0 && table(["line#", "fault"], faults.slice(0, MOST_FAULTS).map(fault)),
    faults.length > MOST_FAULTS && h("p.soft", {}, t("more-faults")),
    verdict(),
    outcome,
  ];
}

async function pay(start, outcome) {
  const bar = (name, value, max) => field(t(`progress-${name}`, { done: value, due: max }), h("progress", { value, max }));
  show(outcome, h("progress"));
  let last = {};
  try {
    const reader = (await start()).body.pipeThrough(new TextDecoderStream()).getReader();
    for (let rest = "", read; !(read = await reader.read()).done; ) {
      const lines = (rest + read.value).split("\n");
      rest = lines.pop();
      if (!lines.length) continue;
      last = JSON.parse(lines.at(-1));
      show(outcome, bar("signed", last.signed, last.due), bar("saved", Math.max(0, last.signed - last.unsaved), last.due));
    }
  } catch (error) {
    last.problem = error;
  }
  if (last.done) return outcome.append(note("good", "yes", t("all-paid")));
  const why = last.problem?.status ? `${explain({ ...last.problem, message: last.problem.message ?? last.problem.detail })} ` : "";
  outcome.append(note("bad", "warning", why + t("interrupted")));
}
