// The accounts whose provisional money stalls are warned of.

import { h, show } from "../common/dom.js";
import { note } from "../common/icons.js";
import { count, t } from "../common/text.js";
import { card, listed, personLink, table } from "./parts.js";

/** @typedef {{ address: string, standing: string }} Standing */

/**
 * @param {(refresh: () => Promise<void>) => void} watch Calls `refresh` whenever the console asks its node again.
 * @returns {HTMLElement}
 */
export function standingsCard(watch) {
  const list = h("div.stack");
  watch(async () => {
    const page = await listed("standings");
    show(list, page && flaggedAccounts(/** @type {Parameters<typeof flaggedAccounts>[0]} */ (page)));
  });
  return card("standings", t("standings"), list);
}

/**
 * @param {{ flagged: number, cleared: number, accounts: Standing[] }} answer
 * @returns {HTMLElement[]}
 */
function flaggedAccounts({ flagged, cleared, accounts }) {
  const rows = accounts.map(({ address, standing }) => [personLink(address), h("span.code.soft", {}, address), t(`standing-${standing}`)]);
  return [
    flagged ? table(["account", "address", "standing"], rows) : note("good", "yes", t("no-flagged-accounts")),
    h("p.soft", {}, t("standings-mean", { flagged: count(flagged), cleared: count(cleared) })),
  ];
}
