// The wallet: which screen is shown, and the notices above them all.
//
// A screen is a function of its address's parameters, and returns its elements. It may pass `watch` a function that
// redraws whatever is live, and it stops what it has started when `left` is aborted.

import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { explain, loadTexts, t } from "../common/text.js";
import { cashout } from "./cashout.js";
import { announceFlips } from "./flips.js";
import { home } from "./home.js";
import { overrule } from "./overrule.js";
import { followTouches, to } from "./parts.js";
import { amount, choosePayee, confirm } from "./pay.js";
import { payment } from "./payment.js";
import { pin } from "./pin.js";
import { limit, request } from "./request.js";
import { code, reply, scan } from "./scan.js";
import { connect, state, watch } from "./state.js";
import { takings } from "./takings.js";
import { arrival, sale, till } from "./till.js";

const SCREENS = { pay: choosePayee, scan, code, reply, amount, confirm, payment, request, till, sale, arrival, limit, overrule, pin, cashout, takings };

const main = document.querySelector("main");
let leaving = new AbortController();

function open() {
  leaving.abort();
  leaving = new AbortController();
  const left = leaving.signal;
  const [name, query] = location.hash.slice(2).split("?");
  const screen = Object.hasOwn(SCREENS, name) ? SCREENS[name] : home;
  const parameters = Object.fromEntries(new URLSearchParams(query));
  main.replaceChildren(h("div.stack.screen", {}, screen(parameters, { left, watch: (draw) => watch(draw, left) })));
  scrollTo(0, 0);
  (main.querySelector("[autofocus]") ?? main).focus({ preventScroll: true });
}

function notices() {
  const { wallet, trouble } = state;
  if (trouble) return note("bad", "alone", explain(trouble));
  if (!wallet) return null;
  if (wallet.standing === "closed") return note("bad", "warning", t("notice-closed"));
  return [
    wallet.equivocation && note("bad", "warning", t("notice-equivocation")),
    wallet.storage_full && note("bad", "warning", t("problem-storage-full")),
    wallet.standing !== "good" && note("care", "warning", t(`notice-${wallet.standing}`)),
    wallet.newer_peers > 0 && note("care", "warning", t("notice-too-old")),
    wallet.older_peers > 0 && note("plain", "alone", t("notice-peer-too-old")),
    wallet.waiting && note("care", "wait", t("notice-waiting")),
    !wallet.may_sign && wallet.standing !== "closed" && note("care", "wait", t(whyNotReady(wallet))),
    wallet.waits_for === "neighbours" && !wallet.can_overrule && !wallet.peers && h("a.button", { href: to("code") }, t("code-question-offer")),
    wallet.may_sign && wallet.can_overrule && note("care", "wait", t(wallet.money ? "notice-lost-warnings" : "notice-missing-income")),
    wallet.can_overrule && h("a.button", { href: to("overrule") }, t("overrule-offer")),
  ];
}

function whyNotReady({ light, money, last_known_balance, peers, waits_for, can_overrule }) {
  if (waits_for === "ledger") return "notice-find-the-ledger";
  if (can_overrule) return waits_for === "neighbours" ? "notice-find-a-certified-node" : "notice-later-payment";
  if (light && waits_for === "own_blocks") return "notice-earlier-payments";
  // A light wallet with an empty disk can learn of its account only from a certified node.
  if (light && !money && last_known_balance === null && !light.certified_node_in_reach) return "notice-find-a-certified-node";
  return peers ? "notice-catching-up" : "notice-find-a-phone";
}

await loadTexts("wallet");
watch(() => show(document.querySelector("#notices"), notices()));
await connect();
announceFlips(document.querySelector("#flips"));
followTouches();
addEventListener("hashchange", open);
open();
