// Beside the map: the double spend, the big switches, and the node that was chosen.
//
// `show` keeps an element that looks the same, and its handler with it. So whatever a handler closes over is in its
// button's words or attributes too.

import { h } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { money, t } from "../common/text.js";
import { LETTERS, nameOf, sideOf } from "./words.js";

/** Whether all full nodes that answer hold the same. */
export function agreement({ nodes }) {
  const digests = nodes.flatMap(({ holds, light }) => (holds && !light ? [holds.digest] : []));
  const views = new Set(digests).size;
  if (views === 1) return note("good", "yes", t("all-agree", { count: digests.length }));
  return views > 1 && note("care", "wait", t("views-differ", { views }));
}

export function doubleSpend({ nodes, spend, cheat: place }, { stage }) {
  const cheat = nodes[place];
  if (!cheat) return [];
  const [isStaged, isStaging] = [spend.stage === "staged", spend.stage === "staging"];
  return [
    h("h2", {}, t("spend-title")),
    isStaged ? tally(nodes, spend.payments, cheat) : h("p.soft", {}, t("spend-about", { cheat: cheat.person ?? nameOf(cheat) })),
    spend.was_known && note("plain", "warning", t("lesson-known", { cheat: cheat.person ?? nameOf(cheat) })),
    isStaging && note("plain", "wait", t("spend-staging", { cheat: cheat.person ?? nameOf(cheat) })),
    spend.stage === "failed" && note("bad", "warning", t("spend-failed", { why: spend.why })),
    h(`button.small${isStaged ? "" : ".main"}`, { onclick: stage, disabled: isStaging }, t(isStaged ? "spend-again" : "spend-stage")),
  ];
}

function tally(nodes, payments, cheat) {
  const those = (test) => nodes.filter(({ holds }) => holds && test(holds)).length;
  const row = (kind, sign, words, number) =>
    h(`li.row.${kind}`, {}, h("span.sign", {}, sign), h("span.grow", {}, words), h("b", {}, t("some-of", { number, all: nodes.length })));
  const sides = payments.map((_, side) => those(({ winner }) => winner === side));
  const [proofs, finals] = [those((holds) => holds.has_proof), those((holds) => holds.is_final)];
  const order = ["side-a", "neither", "silent", "down", "side-b"];
  const cells = nodes.map(sideOf).sort((a, b) => order.indexOf(a) - order.indexOf(b));
  // A light wallet judges only its owner's payments, so the last tally never reaches all the nodes.
  const winner = payments[nodes.find(({ holds }) => holds?.is_final)?.holds.winner];
  const parties = winner ? [nodes[winner.phone].address, nodes[winner.payee].address] : [];
  const bystanders = nodes.filter(({ light, address }) => light && !parties.includes(address)).length;
  const behind = nodes.length - finals - bystanders;
  const lesson = finals > 0 ? "lesson-final" : proofs > 0 ? "lesson-agreed" : "lesson-split";
  return [
    h("div.cells", { "aria-hidden": "true" }, cells.map((side) => h(`i.${side}`))),
    h(
      "ul.tally",
      {},
      payments.map(({ payee, amount }, side) => {
        const words = t("was-paid", { payee: nameOf(nodes[payee]), amount: money(amount) });
        return row(["side-a", "side-b"][side], LETTERS[side], words, sides[side]);
      }),
      row("proof", icon("warning"), t("holds-proof"), proofs),
      row("final", icon("final"), t("stage-final"), finals),
    ),
    winner && bystanders > 0 && h("p.soft", {}, t("tally-light", { count: bystanders })),
    winner && behind > 0 && h("p.soft", {}, t("tally-behind", { count: behind })),
    h("p.soft", {}, t(lesson, { cheat: cheat.person ?? nameOf(cheat) })),
  ];
}

export function switches({ nodes, links, slow }, { switchLinks, switchPace }) {
  const kindOf = ({ ends }) => {
    const [a, b] = ends.map((node) => nodes[node].valley);
    return a === null || b === null ? "uplinks" : a === b ? "near" : "ridge";
  };
  const toggle = (kind) => {
    const own = [...links.keys()].filter((link) => kindOf(links[link]) === kind);
    const isCut = own.some((link) => links[link].cut);
    const words = t(`${isCut ? "heal" : "cut"}-${kind}`);
    return own.length > 0 && h(`button.small.grow${isCut ? ".main" : ""}`, { onclick: () => switchLinks(own, !isCut) }, words);
  };
  const pace = h("input", { type: "checkbox", checked: slow, onchange: (event) => switchPace(event.target.checked) });
  return [
    h("div.row", {}, h("h2.grow", {}, t("links-title")), h("label.row.soft", {}, pace, t("links-slow"))),
    h("div.row", {}, toggle("ridge"), toggle("uplinks")),
    h("p.soft", {}, t("links-hint")),
  ];
}

export function chosenNode({ nodes }, place, { switchNode }) {
  if (place === undefined) return [h("h2", {}, t("nodes-title")), h("p.soft", {}, t("nodes-hint"))];
  const { role, light, running, page, holds } = nodes[place];
  const facts = holds ? t(light ? "node-holds-light" : "node-holds", holds) : t(running ? "node-starting" : "node-down");
  const open = t(role === "ledger" ? "open-console" : "open-wallet");
  const switcher = { "data-node": place, onclick: () => switchNode(place, !running) };
  return [
    h("div.row", {}, h("h2.grow", {}, nameOf(nodes[place])), holds?.balance != null && h("b.balance", {}, money(holds.balance))),
    h("p.soft", {}, facts),
    h(
      "div.row",
      {},
      holds && page && h("a.button.small.grow", { href: page, target: "_blank", rel: "noopener" }, open),
      h(`button.small.grow.${running ? "danger" : "main"}`, switcher, t(running ? "node-kill" : "node-restart")),
    ),
  ];
}
