// Pieces that several screens use.

import { h, show } from "../common/dom.js";
import { face, icon, note, shorten } from "../common/icons.js";
import { explain, money, t, toCents } from "../common/text.js";
import { recall, state } from "./state.js";

/** The second tap of a double tap comes within this time. */
export const ARM_MS = 600;

/**
 * Makes the buttons in an element ignore taps for a moment, since they have appeared under a finger.
 * @param {HTMLElement} element
 */
export function ignoreDoubleTap(element) {
  element.classList.add("unarmed");
  setTimeout(() => element.classList.remove("unarmed"), ARM_MS);
}

/** Gives a tap to the link or button that the finger came down on. A browser gives it to whatever has moved there since. */
export function followTouches() {
  let touched = null;
  addEventListener("pointerdown", ({ pointerType, target }) => (touched = pointerType === "touch" ? target.closest("a[href], button") : null), true);
  // What she has touched on one screen must not act on the next.
  for (const name of ["pointercancel", "hashchange"]) addEventListener(name, () => (touched = null), true);
  addEventListener("click", (event) => {
    const meant = touched;
    touched = null;
    if (event.pointerType !== "touch" || !meant || meant.contains(event.target)) return;
    // A link that was drawn again still leads to the same place, but a button that has gone must not act.
    if (!meant.isConnected && !meant.href) return;
    event.preventDefault();
    event.stopPropagation();
    meant.click();
  }, true);
}

/** The address of a screen. */
export function to(screen, parameters = {}) {
  const given = Object.entries(parameters).filter(([, value]) => value != null);
  return `#/${screen}${given.length ? `?${new URLSearchParams(given)}` : ""}`;
}

export const heading = (title, back = to("")) =>
  h("header.row", {}, h("a.button.back", { href: back, "aria-label": t("back") }, icon("back")), h("h1", {}, title));

export const stage = (name) => h(`span.stage.${name}`, {}, icon(name), t(`stage-${name}`));

/**
 * A closed account's phone does not hear how its unsettled payments end.
 * @param {{stage: string, verdict: ?string}} payment
 */
export function stageOf(payment) {
  const isUnknown = payment.verdict === null && state.wallet.standing === "closed";
  return isUnknown ? h("span.stage.sending", {}, icon("warning"), t("stage-unknown")) : stage(payment.stage);
}

/** What the owner calls an account. A name never comes from a request, where anybody could claim any. */
export function nameOf(address) {
  return address === state.wallet.agency ? t("agency") : givenName(address) || shorten(address);
}

/** Each name is stored by itself, so that one browser does not overwrite another's. Earlier releases stored them together. */
export const givenName = (address) => recall(`name ${address}`, null) ?? recall("names", {})[address];

export const faceOf = (address) => (address === state.wallet.agency ? h("span.face.agency", {}, icon("agency")) : face(address));

export const person = (address) => h("p.row.person", {}, faceOf(address), h("bdi", {}, nameOf(address)));

/** Why a payment was rejected. */
export const reason = (payment) => t(`why-${payment.shown}-${payment.direction}`);

/**
 * The cents that a payment has moved, by its proof or else by a certified node's word.
 * @param {{moved: number, confirmed: ?number}} payment
 */
export const movedBy = ({ moved, confirmed }) => confirmed ?? moved;

/** How much of a rejected payment reached its payee all the same. */
export function recovery(payment) {
  const [{ direction, amount, owed, repaid, repaid_withheld: withheld }, moved] = [payment, movedBy(payment)];
  if (payment.loss === "waived" && owed === 0) return t("nothing-owed");
  if (repaid > 0) {
    const since = withheld > 0
      ? t("repaid-withheld", { withheld: money(withheld), missing: money(owed + withheld) })
      : t(owed > 0 ? "repaid-in-part" : "repaid-in-full", { repaid: money(repaid), owed: money(owed) });
    return moved > 0 ? `${t("recovered-first", { moved: money(moved) })} ${since}` : since;
  }
  return moved > 0 ? t(`recovered-${direction}`, { moved: money(moved), missing: money(amount - moved) }) : t("recovered-none");
}

/**
 * Whether it is a repayment to the owner that has lost and left nothing owed. It bought nothing, and would look like a second payment.
 * @param {{direction: string, repays: ?string, shown: string, owed: number, repaid_withheld: number}} payment
 */
export const isNeedlessRepayment = ({ direction, repays, shown, owed, repaid_withheld: withheld }) =>
  direction === "in" && Boolean(repays) && shown === "lost" && owed + withheld === 0;

/** Both, and whether that can flip. */
export const rejectionInBrief = (payment) => [reason(payment), recovery(payment), t(payment.can_flip ? "can-flip" : "cannot-flip")].join(" ");

/**
 * A button that gives way to whatever `work` returns.
 * @param {string} label
 * @param {() => Promise<unknown>} work
 * @param {object} [values] For the label.
 */
export function step(label, work, values) {
  const [place, complaint, button] = [h("div.stack"), h("div.stack", { role: "alert" }), h("button", {}, t(label, values))];
  button.addEventListener("click", async () => {
    button.disabled = true;
    try {
      show(place, await work());
    } catch (error) {
      show(complaint, note("bad", "warning", explain(error)));
      button.disabled = false;
    }
  });
  place.append(complaint, button);
  return place;
}

/** A form that asks for an amount. `done(cents)` may return a complaint. */
export function amountForm({ label, action, cents, least = 1, done }) {
  const value = cents == null ? "" : (cents / 100).toFixed(2);
  const input = h("input.amount", { value, inputmode: "decimal", placeholder: "0.00", dir: "ltr", autocomplete: "off", autofocus: true });
  const complaint = h("div.stack", { role: "alert" });
  const onsubmit = async (event) => {
    event.preventDefault();
    const typed = toCents(input.value);
    const wrong = typed === null || typed < least ? t("problem-bad-amount") : await done(typed);
    show(complaint, wrong && note("bad", "warning", wrong));
  };
  input.addEventListener("focus", () => input.select());
  return h("form.stack", { onsubmit }, h("label.stack", {}, h("b", {}, label), input), complaint, h("button.main", {}, action));
}
