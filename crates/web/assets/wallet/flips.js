// Announcing flips.
//
// A flip may happen while the page is closed or the node is restarting. So it is not taken from the events, but found
// by comparing the rejected payments with those that the owner has been told of, and it stays until she taps it away.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon } from "../common/icons.js";
import { money, t } from "../common/text.js";
import { ignoreDoubleTap, isNeedlessRepayment, movedBy, nameOf, rejectionInBrief, to } from "./parts.js";
import { oneAtATime, recall, remember, watch } from "./state.js";

const PAGE = 500;

export function announceFlips(place) {
  let buzzedFor = null;
  const refresh = oneAtATime(async () => {
    const flips = await untold();
    const [first] = flips;
    const acknowledge = () => {
      const told = new Set(recall("rejected", []));
      told[first.stage === "rejected" ? "add" : "delete"](first.id);
      remember("rejected", [...told]);
      remember("recovered", { ...recall("recovered", {}), [first.id]: first.stage === "rejected" ? movedBy(first) : undefined });
      refresh();
    };
    if (first && first.id !== buzzedFor) ignoreDoubleTap(place);
    show(place, first && announcement(first, flips.length - 1, acknowledge));
    if (first && first.id !== buzzedFor && navigator.userActivation?.hasBeenActive) navigator.vibrate?.([300, 100, 300]);
    buzzedFor = first?.id;
  });
  watch((event, payment) => {
    const mayMatter = event === "payment" && (payment.stage === "rejected" || recall("rejected", []).includes(payment.id));
    if (event === "reset" || event === "flip" || mayMatter) refresh();
  });
}

async function untold() {
  const [rejected, unknown] = [[], []];
  for (let before = ""; before !== null; ) {
    const { payments, next, undecided } = await call(`history?stage=rejected&limit=${PAGE}${before}`);
    rejected.push(...payments);
    unknown.push(...undecided);
    before = next && `&before=${next}`;
  }
  // The most that she has had reason to think was recovered of each. A fall from that is a flip too.
  const [told, recovered] = [new Set(recall("rejected", [])), recall("recovered", {})];
  for (const payment of rejected.filter(({ id }) => told.has(id))) {
    recovered[payment.id] = Math.max(movedBy(payment), recovered[payment.id] ?? 0);
  }
  remember("recovered", recovered);
  const news = rejected.filter((payment) => (told.has(payment.id) ? movedBy(payment) < recovered[payment.id] : !isOver(payment) && !isNeedlessRepayment(payment)));
  for (const id of [...rejected.map(({ id }) => id), ...unknown]) told.delete(id);
  // Only a final payment leaves a light wallet's history, and that cannot have flipped.
  const isGone = (error) => error.status === 404 || ["left-history", "looking-up"].includes(error.code);
  const lookUp = (id) => call(`history/${id}`).catch((error) => (isGone(error) ? null : Promise.reject(error)));
  const gone = await Promise.all([...told].map(lookUp));
  return [...news, ...gone.filter((payment) => payment?.shown === "applied")];
}

/**
 * Whether a payment had been rejected and made good before this phone saw it, as after a restore.
 * @param {{has_flipped: boolean, owed: number, repaid: number, repaid_withheld: number}} payment
 */
function isOver(payment) {
  return !payment.has_flipped && payment.repaid > 0 && payment.owed + payment.repaid_withheld === 0;
}

function announcement(payment, more, acknowledge) {
  const isRejected = payment.stage === "rejected";
  const values = { amount: money(payment.amount), name: nameOf(payment.with) };
  return h(`section.stack.flip.${isRejected ? "bad" : "good"}`, { "data-id": payment.id },
    h("h2.row", {}, icon(isRejected ? "rejected" : "yes"), t(`flip-${isRejected ? "rejected" : "restored"}-${payment.direction}`, values)),
    isRejected && h("p", {}, rejectionInBrief(payment)),
    h("div.row", {},
      h("a.button.small.grow", { href: to("payment", { id: payment.id }), onclick: acknowledge }, t("see")),
      h("button.small.grow", { onclick: acknowledge }, more ? t("ok-more", { count: more }) : t("ok")),
    ),
  );
}
