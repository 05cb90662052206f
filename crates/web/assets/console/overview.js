// The first screen: the money, the gateways, the double spends, the forfeits, and the files to take away.

import { call } from "../common/api.js";
import { h, show, svg } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { count, money, t, when } from "../common/text.js";
import { attempt, card, finality, issuedAsOf, person, personLink, save, state, table } from "./parts.js";
import { standingsCard } from "./standings.js";
import { undecidedNotice } from "./write-off.js";
import { waitingPayersCard } from "./waiting-payers.js";

const PARTS = { settled: "final", provisional: "provisional", unclaimed: "sending", forfeited: "warning", redeemed: "out", reserve: "agency" };

export function overview([skip], watch) {
  const [totals, gateways, spends, forfeits] = [h("div.stack"), h("div.stack"), h("div.stack"), h("div.stack")];
  const first = Number(skip) || 0;
  watch(async () => {
    show(gateways, gatewayList(state.node));
    if (!state.node.money) return;
    show(totals, moneyParts(state.node));
    const undecided = state.node.role === "agency" && (await undecidedNotice());
    show(spends, undecided, spendList(await call(`double-spends?skip=${first}`), first));
    show(forfeits, forfeitList(await call("forfeits")));
  });
  return [
    card("money", t("issued"), totals),
    h("div.pair", {}, card("spends", t("double-spends"), spends), card("gateways", t("gateways"), gateways)),
    waitingPayersCard(watch),
    standingsCard(watch),
    card("forfeits", t("forfeits"), forfeits),
    exports(),
  ];
}

function moneyParts({ money: cents }) {
  let x = 0;
  const slice = (part) => {
    const width = (100 * cents[part]) / (cents.issued || 1);
    return svg(`rect.${part}`, { x: `${(x += width) - width}%`, width: `${width}%`, height: "100%" });
  };
  const tile = ([part, picture]) =>
    h(`div.tile.${part}`, {}, h("b.row", {}, icon(picture), t(part)), h("output", {}, money(cents[part])), h("span.soft", {}, t(`${part}-means`)));
  return [
    issuedAsOf(state.node),
    svg("svg.shares", { "aria-hidden": "true" }, Object.keys(PARTS).map(slice)),
    h("div.tiles", {}, Object.entries(PARTS).map(tile)),
  ];
}

function gatewayList({ gateways, now, role }) {
  const contact = ({ linked, last_contact }) => {
    if (linked) return h("span.stage.final", {}, icon("near"), t("linked"));
    const minutes = Math.max(0, Math.floor((now - last_contact) / 60));
    const ago = minutes < 120 ? t("minutes-ago", { minutes }) : t("hours-ago", { hours: Math.floor(minutes / 60) });
    return [h("span.stage.rejected", {}, icon("alone"), ago), h("div.soft", {}, when(last_contact))];
  };
  const row = (gateway) => [person(gateway.address), contact(gateway), gateway.backlog === null ? "–" : count(gateway.backlog)];
  return [
    gateways.length ? table(["gateway", "contact", "backlog#"], gateways.map(row)) : note("care", "alone", t("no-gateways")),
    h("p.soft", {}, t(role === "ledger" ? "backlog-means" : "own-uplink")),
  ];
}

function spendList({ count: all, lost, repaid, spends }, first) {
  if (!all) return note("good", "yes", t("no-double-spends"));
  const row = (spend) => [h("a", { href: `#/spend/${spend.account}/${spend.seq}` }, person(spend.account)), finality(spend), count(spend.rejected), h("b", {}, money(spend.lost))];
  const next = first + spends.length;
  return [
    table(["signer", "verdict", "rejected#", "owed#"], spends.map(row)),
    next < all && h("a.button.small", { href: `#/overview/${next}` }, t("next")),
    h("p.soft", {}, t("losses-total", { lost: money(lost), repaid: money(repaid) })),
  ];
}

function forfeitList({ count: all, forfeits }) {
  if (!all) return h("p.soft", {}, t("no-forfeits"));
  const row = (forfeit) => [personLink(forfeit.payer), personLink(forfeit.payee), money(forfeit.cents), h("b", {}, money(forfeit.payable))];
  return [table(["forfeit-payer", "forfeit-payee", "forfeited#", "payable#"], forfeits.map(row)), h("p.soft", {}, t("forfeits-means", { all: count(all) }))];
}

function exports() {
  const outcome = h("div.stack", { role: "alert" });
  const button = (name) => {
    const onclick = attempt(outcome, () => save(`${name}.csv`, `export/${name}.csv`, {}, outcome));
    return h("button.small", { onclick }, icon("in"), t(`export-${name}`));
  };
  return card("exports", t("export"), h("div.row", {}, button("postings"), button("losses"), button("forfeits"), h("p.soft.grow", {}, t("export-means"))), outcome);
}
