// The first screen: the balance, the two things that one can do, and the history.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { change, dateOf, dayOf, languageButtons, money, t } from "../common/text.js";
import { debtNotices } from "./debts.js";
import { noticeCard } from "./notice.js";
import { dueInBrief, dueNote } from "./paid-ahead.js";
import { faceOf, isNeedlessRepayment, movedBy, nameOf, person, rejectionInBrief, stage, stageOf, to } from "./parts.js";
import { unansweredNotices } from "./pay.js";
import { isEarlierIncome } from "./payment.js";
import { gauge } from "./request.js";
import { oneAtATime, state } from "./state.js";

const PAGE = 20;
const RELOAD_INCOMPLETE_MS = 5000;
const MOST_PAGES_AT_ONCE = 5;
const MORE = [["takings", "takings"], ["cashout", "cashout"], ["pin", "pin-title"]];
const latestFirst = (a, b) => b.turn - a.turn || b.number - a.number;

export function home(_, { watch, left }) {
  const [near, balance, kind] = [h("span.row.near"), h("section.stack.balance"), h("div.stack.kind")];
  const actions = h("nav.actions", {},
    h("a.button.main", { href: to("pay") }, icon("scan"), t("pay")),
    h("a.button.main", { href: to("request") }, icon("code"), t("request")),
  );
  watch(() => {
    // A closed wallet has no links, so it never sees its balance leave.
    actions.hidden = balance.hidden = state.wallet.standing === "closed";
    const peers = state.trouble ? 0 : state.wallet.peers;
    show(near, icon(peers ? "near" : "alone"), t("phones-near", { count: peers }));
    show(balance, balanceOf(state.wallet));
    const { light } = state.wallet;
    const isInReach = light?.certified_node_in_reach && !state.trouble;
    const whyUnchecked = light?.full_node_in_reach && !state.trouble ? "light-uncertified" : "light-cut-off";
    kind.hidden = !light;
    show(kind, light && note("plain", isInReach ? "near" : "alone", t(isInReach ? "light-in-reach" : whyUnchecked)));
  });
  const news = sessionStorage.getItem("news");
  sessionStorage.removeItem("news");
  return [
    h("header.row.owner", {}, h("div.grow", {}, person(state.wallet.address)), h("div.row.languages", {}, languageButtons())),
    news && note("good", "yes", t(news)),
    unansweredNotices({ watch, left }),
    balance,
    actions,
    noticeCard(watch),
    h("nav.more", {}, MORE.map(([screen, label]) => h("a.button.small", { href: to(screen) }, t(label)))),
    debtNotices({ watch, left }),
    h("div.row", {}, h("h2.grow", {}, t("history")), near),
    history(watch, left),
    kind,
  ];
}

function balanceOf({ money: has, notice, paid_ahead: ahead, last_known_balance: last, limit, limit_origin: origin }) {
  if (!has && last !== null) return [h("h1", {}, t("balance-last-known")), h("p.total.soft", {}, money(last))];
  if (!has) return [h("h1", {}, t("balance")), h("p.total", {}, "…")];
  const part = (name, cents) => h(`p.part.${name}`, {}, stage(name), h("b", {}, money(cents)));
  const spendable = has.shown - has.undelivered;
  return [
    h("div", {}, h("h1", {}, t(has.stale ? "balance-last-known" : "balance"), notice && [" ", h("bdi.currency", {}, `(${notice.currency})`)]), h("p.total", {}, money(spendable))),
    h("div.parts", {}, part("final", has.final), part("provisional", Math.max(0, spendable - has.final))),
    spendable > has.balance && note("plain", "provisional", t("balance-confirmed", { amount: money(spendable - has.balance) })),
    has.undelivered > 0 && note("care", "wait", t("balance-undelivered", { amount: money(has.undelivered) })),
    has.unclaimed > 0 && note("plain", "in", t("unclaimed", { amount: money(has.unclaimed) })),
    ahead.map(dueNote),
    has.at_risk > 0 && gauge(has, limit),
    limit === 0 && [note("plain", "warning", t(origin === "restored" ? "limit-restored" : "limit-zero")), h("a.button", { href: to("limit") }, t("limit-is", { limit: money(limit) }))],
  ];
}

function history(watch, left) {
  const [list, more] = [h("ul.history"), h("button", { hidden: true }, t("older"))];
  const incomplete = h("p.soft", { hidden: true }, t("history-incomplete"));
  // By their id. `older` is where the next page ends, or null if there is none.
  let [payments, older, isStale] = [new Map(), null, true];
  // Those that the node told of while a page was on its way, and so may be newer than that page's.
  let overtaken = new Map();
  // No event tells of a payment that the node can no longer list, but this count does.
  let undecided = state.wallet.undecided;
  // A reset loads again as many pages as the owner has asked for, so that the list does not shrink under her finger.
  let [pagesWanted, pagesLoaded] = [1, 0];

  const draw = () => {
    const [, turn, number] = older?.match(/^(\d+)-(\d+)/).map(Number) ?? [];
    const isLoaded = (payment) => older === null || latestFirst(payment, { turn, number }) <= 0;
    const shown = [...payments.values()].filter(isLoaded).sort(latestFirst);
    const isEmpty = state.wallet.money && state.wallet.payments === 0 && shown.length === 0;
    const note = state.wallet.undecided > 0 && h("li.soft.empty", {}, t("history-undecided", { count: state.wallet.undecided }));
    show(list, note, byDay(shown), isEmpty && h("li.soft.empty", {}, t("history-empty")));
    more.hidden = older === null;
  };
  const load = oneAtATime(async () => {
    const isFirst = isStale;
    if (!isFirst && (older === null || pagesLoaded >= pagesWanted)) return;
    [isStale, overtaken] = [false, new Map()];
    const pages = isFirst ? Math.min(pagesWanted, MOST_PAGES_AT_ONCE) : 1;
    const page = await call(`history?limit=${PAGE * pages}${isFirst ? "" : `&before=${older}`}`).catch((error) => {
      isStale ||= isFirst;
      throw error;
    });
    payments = new Map([...(isFirst ? [] : payments), ...page.payments.map((payment) => [payment.id, payment]), ...overtaken]);
    older = page.next;
    if (isFirst) incomplete.hidden = !page.incomplete;
    pagesLoaded = isFirst ? pages : pagesLoaded + 1;
    draw();
  }, left);

  more.addEventListener("click", () => {
    pagesWanted = pagesLoaded + 1;
    load();
  });
  watch((event, payment) => {
    if (event === "payment" || event === "flip") {
      for (const known of [payments, overtaken]) known.set(payment.id, payment);
    }
    draw();
    isStale ||= event === "reset" || undecided !== state.wallet.undecided;
    undecided = state.wallet.undecided;
    if (isStale) load();
  });
  // No event tells that the history has become complete.
  const timer = setInterval(() => {
    isStale ||= !incomplete.hidden;
    if (isStale) load();
  }, RELOAD_INCOMPLETE_MS);
  left.addEventListener("abort", () => clearInterval(timer));
  return [list, incomplete, more];
}

/** The rows, with a heading wherever the day changes. */
function byDay(payments) {
  let above = "";
  return payments.filter((payment) => !isNeedlessRepayment(payment)).map((payment) => {
    const day = dayOf(payment) || above;
    const heading = day !== above && h("h3.day", {}, day);
    above = day;
    return row(payment, heading);
  });
}

function row(payment, heading) {
  const [{ id, direction, amount, stage: name }, moved] = [payment, movedBy(payment)];
  const isOriginFlagged = !["clean", "untraced", null].includes(payment.origin);
  const flag = payment.payer_forked ? `check-payer-${payment.payer_standing}` : isOriginFlagged && `check-origin-${payment.origin}`;
  const doubt = direction === "in" && payment.can_flip && flag;
  const why = doubt || (["failed", "unanswered", "maybe-claimed"].includes(payment.check) && !isEarlierIncome(payment) && `check-${payment.check}`);
  const sum = (cents, kind = "") => h(`bdi.sum${kind}`, {}, change(direction === "out" ? -cents : cents));
  return h(`li.${direction}.${name}`, {},
    heading,
    h("a.row", { href: to("payment", { id }) },
      faceOf(payment.with),
      h("div.grow", {},
        h("div.row.line", {}, h("bdi.who", {}, nameOf(payment.with)), h("span.sums", {}, sum(amount), name === "rejected" && moved > 0 && sum(moved, ".recovered"))),
        h("div.row.line", {}, stageOf(payment), Boolean(dateOf(payment)) && h("time.soft", {}, dateOf(payment))),
        name === "rejected"
          ? h("p.why", {}, rejectionInBrief(payment))
          : why && h("p.why", {}, t(why)),
        payment.repays && h("p.why", {}, t(`repayment-${direction}`)),
        (payment.refunds || payment.refund) && h("p.soft", {}, t(payment.refund ? "refunded" : "refund")),
        payment.due_at !== null && h("p.why", {}, dueInBrief(payment)),
        payment.withheld && h("p.why", {}, t("withheld")),
        payment.unfinished_sale && h("p.why", {}, t("unfinished-sale")),
      ),
    ),
  );
}
