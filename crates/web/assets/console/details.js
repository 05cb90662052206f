// A household's details: the fields that ask for them, and how they are shown.

import { h } from "../common/dom.js";
import { count, t } from "../common/text.js";
import { field, person } from "./parts.js";

/** @typedef {{name: string, id_number: string, phone: string, place: string, members: number, bank: string, lost_phone: boolean}} Details */
/** @typedef {{address: string, shared_account: ?string, kiosk: string, time: number, status: string, doubt: ?string, twin: ?string, erased: boolean, details: Details}} Household */

/** @type {("name" | "id_number" | "phone" | "place" | "members" | "bank")[]} */
const NAMES = ["name", "id_number", "phone", "place", "members", "bank"];

/**
 * The fields, and a function that reads them.
 * @param {Partial<Details>} details
 * @returns {[HTMLFieldSetElement, () => Omit<Details, "lost_phone">]}
 */
export function detailFields(details) {
  const inputs = NAMES.map((name) => {
    const kind = name === "members" ? { type: "number", min: 0, max: 100 } : { maxlength: 200, dir: "auto" };
    // A kiosk's browser must not remember the people before.
    return h("input", { ...kind, name, value: details[name], autocomplete: "off", required: name === "name" || name === "members" });
  });
  const fields = NAMES.map((name, at) => field(t(`detail-${name}`), inputs[at], ["members", "bank"].includes(name) && t(`detail-${name}-means`)));
  const read = () => {
    const [name, id_number, phone, place, members, bank] = inputs.map((input) => input.value);
    return { name, id_number, phone, place, members: Number(members), bank };
  };
  return [h("fieldset.fields", {}, fields), read];
}

/** @param {{address: string, details: Details}} household */
export const householdLink = ({ address, details }) => h("a", { href: `#/household/${address}` }, h("bdi", {}, details.name || t("erased-household")));

/** @param {Household} household */
export function detailList(household) {
  const { details } = household;
  /** @param {(typeof NAMES)[number]} name */
  const shown = (name) => (name === "name" ? householdLink(household) : h("bdi", {}, name === "members" ? count(details.members) : details[name]));
  const given = NAMES.filter((name) => (household.erased ? name === "name" : details[name] !== ""));
  return h("div.stack.branch", {}, person(household.shared_account ?? household.address, false), h("dl", {}, given.map((name) => [h("dt", {}, t(`detail-${name}`)), h("dd", {}, shown(name))])));
}
