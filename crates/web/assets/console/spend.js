// One double spend: where the money went, who lost how much, and the proof.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { money, t, when } from "../common/text.js";
import { card, finality, personLink, stage, table } from "./parts.js";

// The picture stays small enough to take in. The table below it names the losers that it leaves out.
const DEEPEST = 3;
const WIDEST = 5;

export function spend([account, seq], watch) {
  const screen = h("div.screen");
  watch(async () => {
    const it = await call(`double-spends/${encodeURIComponent(account)}/${Number(seq)}`);
    const back = h("a.button.small", { href: "#/", "aria-label": t("back") }, icon("back"));
    show(
      screen,
      h("div.row", {}, back, h("h1.grow", {}, t("spend-title", { lost: money(it.spend.lost + it.spend.repaid) })), finality(it.spend)),
      !it.spend.final && note("care", "provisional", t("spend-can-flip")),
      card("picture", t("where-it-went"), picture(it)),
      card("losses", t("who-lost"), losses(it)),
      card("proof", t("proof"), proof(it)),
    );
  });
  return screen;
}

function picture({ spend, branches: [winner], flows }) {
  const onward = (parent, depth) => {
    const children = flows.flatMap((flow, at) => (flow.parent === parent ? [at] : []));
    const shown = depth < DEEPEST ? children.slice(0, WIDEST) : [];
    const hidden = children.length - shown.length;
    return [shown.map((at) => limb(flows[at], onward(at, depth + 1))), hidden > 0 && h("li.more", {}, h("span.wire"), h("span.soft", {}, t("goes-on")))].flat().filter(Boolean);
  };
  const limb = (flow, children) => {
    const fate = flow.owed ? t("fate-owed", { owed: money(flow.owed) }) : t(flow.repaid ? "fate-repaid" : "fate-written-off");
    const wire = h("span.wire", {}, stage("rejected", money(flow.cents)));
    return h("li", {}, wire, holder(flow.to, flow.owed ? "loser" : "passer", fate), children.length > 0 && h("ul", {}, children));
  };
  const kept = winner.to && winner.verdict === "applied" && h("li.won", {}, h("span.wire", {}, h("span.stage.final", {}, icon("yes"), money(winner.cents))), holder(winner.to, "winner", t("fate-won")));
  return h("div.tree", {}, holder(spend.account, "cheat", t("signed-twice")), h("ul", {}, kept, onward(null, 0)));
}

const holder = (address, kind, caption) => h(`div.holder.${kind}`, {}, personLink(address), h("b", {}, caption));

function losses({ spend, flows }) {
  if (!flows.length) return note("good", "yes", t("nobody-lost"));
  const row = (flow) => [personLink(flow.to), h("span.code.soft", {}, flow.id), finality(flow), money(flow.cents), money(flow.recovered), money(flow.repaid), h("b", {}, money(flow.owed))];
  return [
    table(["account", "payment", "verdict", "taken#", "recovered#", "repaid#", "owed#"], flows.map(row)),
    h("p", {}, t("losses-total", { lost: money(spend.lost), repaid: money(spend.repaid) })),
    h("p.soft", {}, t("loss-means")),
  ];
}

function proof({ spend, key, registrar, branches }) {
  const fact = (name, value) => value && [h("dt", {}, t(`fact-${name}`)), h("dd.code", {}, value)];
  const branch = (it) =>
    h(
      "div.branch.stack",
      {},
      h("div.row", {}, it.verdict === "lost" ? stage("rejected", t("branch-lost")) : h("span.stage.final", {}, icon(it.verdict === "waiting" ? "wait" : "yes"), t(it.verdict === "waiting" ? "branch-waiting" : "branch-won")), h("span.grow"), it.time !== null && h("span.soft", {}, when(it.time))),
      it.to ? h("div.row", {}, h("b", {}, t("pays", { amount: money(it.cents) })), personLink(it.to)) : h("b", {}, t("pays-nobody")),
      h("dl", {}, fact("block", it.id), it.signed !== it.id && fact("signed", it.signed), it.signature && fact(it.proof, it.signature)),
      !it.signature && h("p.soft", {}, t(it.proof ? "proof-checkpoint" : "proof-far")),
    );
  return [
    h("p", {}, t("proof-means", { seq: spend.seq })),
    h("div.pair", {}, branches.map(branch)),
    h("dl", {}, fact("account", spend.account), fact("registrar", registrar), fact("key", key)),
  ];
}
