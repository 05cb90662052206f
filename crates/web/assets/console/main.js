// The console: which screen is shown, and the notices above them all.
//
// A screen is a function of its address's parts, and returns its elements. It may pass `watch` a function that
// fetches and redraws whatever is live, which is run after each fresh overview until the screen is left.

import { call } from "../common/api.js";
import { h, show } from "../common/dom.js";
import { icon, note } from "../common/icons.js";
import { languageButtons, loadTexts, t } from "../common/text.js";
import { boat } from "./boat.js";
import { books } from "./books.js";
import { cash } from "./cash.js";
import { closings } from "./closings.js";
import { compensation } from "./compensation.js";
import { enrol } from "./enrol.js";
import { grants } from "./grants.js";
import { household } from "./household.js";
import { households } from "./households.js";
import { kiosks } from "./kiosks.js";
import { forgetNames } from "./names.js";
import { notice } from "./notice.js";
import { overruleOffer } from "./overrule.js";
import { overview } from "./overview.js";
import { explain, state } from "./parts.js";
import { spend } from "./spend.js";
import { signIn, signOutButton, staff } from "./staff.js";

const REFRESH_MS = 2000;
const SCREENS = { overview, spend, grants, closings, compensation, enrol, households, household, kiosks, boat, notice, books, cash, staff };
const TABS = { ledger: [], gateway: ["overview", "boat"], registrar: ["overview", "enrol", "boat", "notice"], agency: ["overview", "households", "grants", "cash", "kiosks", "boat", "notice", "closings", "compensation", "books", "staff", "enrol"] };
const PARENTS = { spend: "overview", household: "households" };

const [header, notices, main] = ["header", "#notices", "main"].map((selector) => document.querySelector(selector));
let [watchers, leaving] = [[], new AbortController()];

const isSignedOut = () => Boolean(state.session?.needed && !state.session.member);

function open() {
  const [asked, ...parts] = location.hash.slice(2).split("/");
  const name = Object.hasOwn(SCREENS, asked) ? asked : "overview";
  const current = PARENTS[name] ?? name;
  const tab = (to) => h("a", { href: `#/${to}`, "aria-current": to === current && "page" }, t(`tab-${to}`));
  show(
    header,
    h("a.brand.row", { href: "#/" }, icon("agency"), t(`role-${state.node.role}`)),
    h("nav.grow", {}, !isSignedOut() && TABS[state.node.role].map(tab)),
    state.session?.member && signOutButton(state.session.member),
    languageButtons(),
  );
  leaving.abort();
  forgetNames();
  [watchers, leaving] = [[], new AbortController()];
  state.left = leaving.signal;
  main.replaceChildren(h("div.screen", {}, (isSignedOut() ? signIn : SCREENS[name])(parts, (draw) => watchers.push(draw))));
  main.focus({ preventScroll: true });
  scrollTo(0, 0);
  refresh();
}

async function refresh() {
  try {
    const [node, wasSignedOut] = [await call("console"), isSignedOut()];
    state.node = node;
    if (node.role === "agency") state.session = await call("session");
    if (main.firstChild && wasSignedOut !== isSignedOut()) return open();
    await Promise.all(watchers.map((draw) => draw()));
    const { absent_notaries, checkpoint, confirmed, halt, money, unsaved_changes, waiting_payers } = state.node;
    const offer = node.role === "agency" && !isSignedOut() && overruleOffer(await call("status"));
    show(
      notices,
      offer,
      state.session?.member && state.session.waiting > 0 && h("a.plain", { href: "#/staff" }, note("care", "wait", t("notice-proposals", { count: state.session.waiting }))),
      state.session?.member && state.session.running > 0 && h("a.plain", { href: "#/staff" }, note("care", "wait", t("notice-jobs", { count: state.session.running }))),
      halt && note(halt === "no-uplink" ? "care" : "bad", "warning", t(`notice-${halt}`)),
      !money && note("care", "wait", t("notice-catching-up")),
      money && !confirmed && note("care", "wait", t("notice-unconfirmed", { number: checkpoint })),
      unsaved_changes && note("care", "wait", t("notice-unsaved-changes")),
      absent_notaries.length > 0 && note("care", "alone", t("notice-absent-notaries", { hosts: absent_notaries.join(", ") })),
      waiting_payers.length > 0 && h("a.plain", { href: "#/overview" }, note("care", "wait", t("notice-waiting-payers"))),
    );
  } catch (error) {
    show(notices, note("bad", "alone", explain(error)));
  }
}

await loadTexts("console");
for (let opened = false; ; await new Promise((resume) => setTimeout(resume, REFRESH_MS))) {
  if (!opened || !document.hidden) await refresh();
  if (state.node && !opened) {
    opened = true;
    addEventListener("hashchange", open);
    open();
  }
}
