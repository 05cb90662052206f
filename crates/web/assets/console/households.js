// The agency's register: looking somebody up, reading kiosks' lists, and deciding about duplicates.

import { call, request } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { count, t, when } from "../common/text.js";
import { close } from "./closings.js";
import { detailList, householdLink } from "./details.js";
import { erasuresCard } from "./erasure.js";
import { attempt, card, explain, field, listed, person, table, tile } from "./parts.js";

/** @typedef {import("./details.js").Household} Household */
/** @typedef {{household: Household, twin: ?Household, replacement: ?{account: string, heir: string}}} Doubtful */

const MOST_SHOWN = 50;

/**
 * @param {string[]} _parts
 * @param {(draw: () => unknown) => void} watch
 */
export function households(_parts, watch) {
  const [tally, found, doubts, decided] = [h("div.tiles"), h("div.stack"), h("div.stack"), h("div.stack", { role: "status" })];
  const search = h("input", { type: "search", dir: "auto", autocomplete: "off", maxlength: 200 });
  const draw = async () => {
    const asked = search.value;
    const answer = /** @type {?{tally: Record<string, number>, found: Household[], doubtful: Doubtful[]}} */ (await listed(`households?${new URLSearchParams({ find: asked })}`));
    if (!answer || asked !== search.value) return;
    const { households, people, stalls, doubtful } = answer.tally;
    show(tally, tile("settled", "tally-households", count(households)), tile("unclaimed", "tally-people", count(people)), tile("reserve", "tally-stalls", count(stalls)), tile("faults", "tally-doubtful", count(doubtful)));
    show(found, results(answer.found, asked));
    show(doubts, doubtful ? answer.doubtful.map((/** @type {Doubtful} */ it) => doubt(it, decided, draw)) : note("good", "yes", t("no-doubtful")));
  };
  watch(draw);
  // The next refresh tells of a failure.
  search.addEventListener("input", () => draw().catch(() => {}));
  return [
    card("register", t("register"), tally),
    h("div.pair", {}, card("search", t("find-title"), field(t("find"), search, t("find-means")), found), importCard(draw)),
    card("doubts", t("doubtful"), h("p.soft", {}, t("doubtful-means")), decided, doubts),
    erasuresCard(watch),
  ];
}

/**
 * @param {Household[]} found
 * @param {string} asked
 */
function results(found, asked) {
  const address = asked.trim().toLowerCase();
  if (!found.length) return /^kes1\w{50,}$/.test(address) ? h("a.button", { href: `#/household/${address}` }, t("open-account")) : h("p.soft", {}, t("none-found"));
  /** @param {Household} household */
  const row = (household) => [householdLink(household), h("bdi", {}, household.details.place), h("bdi", {}, household.details.id_number), t(`status-${household.status}`)];
  return [table(["name", "place", "id", "status"], found.map(row)), asked && found.length >= MOST_SHOWN && h("p.soft", {}, t("more-found"))];
}

/** @param {() => Promise<void>} draw */
function importCard(draw) {
  const [files, outcome] = [h("input", { type: "file", multiple: true, required: true }), h("div.stack", { role: "status" })];
  const onsubmit = attempt(outcome, async () => {
    const notes = [];
    for (const file of files.files) {
      show(outcome, notes, h("progress", { value: notes.length, max: files.files.length }));
      try {
        const { added, doubtful, known, damaged } = await (await request("households", { body: file })).json();
        notes.push(note(doubtful ? "care" : "good", "yes", t("imported", { file: file.name, added, doubtful, known })));
        if (damaged) notes.push(note("care", "warning", t("imported-damaged", { damaged })));
      } catch (error) {
        notes.push(note("bad", "warning", `${file.name}: ${explain(error)}`));
      }
    }
    await draw();
    show(outcome);
    return notes;
  });
  return card("import", t("import-title"), h("form.stack", { onsubmit }, field(t("import-files"), files, t("import-means")), h("button", {}, t("import")), outcome));
}

/**
 * @param {Doubtful} doubtful
 * @param {Element} outcome
 * @param {() => Promise<void>} draw
 */
function doubt({ household, twin, replacement }, outcome, draw) {
  /** @type {(label: string, work: () => Promise<unknown>) => Element} */
  const choice = (label, work) => h("button.small", { onclick: attempt(outcome, () => work().finally(draw)) }, t(label));
  /** @param {boolean} pay */
  const decide = (pay) => async () => {
    await call(`households/${household.address}/decision`, { body: { pay, twin: household.twin ?? "", status: household.status } });
    return note("good", "yes", t(pay ? "decided-pay" : "decided-exclude", { name: household.details.name }));
  };
  /** @param {Household} record */
  const side = (record) => h("div.stack", {},
    replacement && h("b", {}, t(record.address === replacement.account ? "earlier-record" : "later-record")),
    detailList(record),
    h("span.soft", {}, t("enrolled-at", { time: when(record.time) })),
  );
  if (household.doubt === "erased-key") {
    const seen = async () => void (await call(`households/${household.address}/decision`, { body: { pay: false } }));
    const where = h("div.row", {}, person(household.kiosk), h("span.soft", {}, t("enrolled-at", { time: when(household.time) })));
    return h("section.stack.doubt", {}, note("care", "warning", t("doubt-erased-key")), householdLink(household), where, h("div.row.choices", {}, choice("choice-seen", seen)));
  }
  const isClosed = [household, twin].some((record) => record?.doubt === "shared-phone" || record?.status === "replaced");
  return h("section.stack.doubt", {},
    note("care", "warning", [t(`doubt-${household.doubt}`), replacement && !isClosed && household.details.lost_phone ? ` ${t("doubt-says-lost")}` : ""]),
    h("div.pair", {}, side(household), twin && side(twin)),
    h("div.row.choices", {},
      replacement && choice(isClosed ? "choice-same" : "choice-replace", () => close(replacement.account, replacement.heir, true)),
      choice(twin ? "choice-different" : "choice-pay", decide(true)),
      choice("choice-exclude", decide(false)),
    ),
  );
}
