// Announcing flips.
//
// A flip may happen while the page is closed or the node is restarting. So it is not taken from the stream, but found
// by comparing the rejected payments with those that the owner has been told of, and it stays until she taps it away.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon } from "../common/icons.js";
import { money, t } from "../common/text.js";
import { nameOf, rejectionInBrief, to } from "./parts.js";
import { oneAtATime, recall, remember, watch } from "./state.js";

const MOST_REJECTED = 500;

export function announceFlips(place) {
  let buzzedFor = null;
  const refresh = oneAtATime(async () => {
    const flips = await untold().catch(() => null);
    if (!flips) return;
    const [first] = flips;
    const acknowledge = () => {
      const told = new Set(recall("rejected", []));
      told[first.stage === "rejected" ? "add" : "delete"](first.id);
      remember("rejected", [...told]);
      refresh();
    };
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
  const { payments: rejected } = await call(`history?stage=rejected&limit=${MOST_REJECTED}`);
  const told = recall("rejected", []);
  const gone = told.filter((id) => !rejected.some((payment) => payment.id === id));
  const looked = await Promise.all(gone.map((id) => call(`history/${id}`).catch(() => null)));
  return [...rejected.filter(({ id }) => !told.includes(id)), ...looked.filter((payment) => payment?.verdict === "applied")];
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
