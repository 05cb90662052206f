// What a person should know of an account's grants that are not due, before she closes it.

import { call } from "../common/api.js";
import { calendarDay, money, t } from "../common/text.js";

/**
 * A sentence for each. A closing must not wait for this, so a failure gives none.
 * @param {string} account
 * @returns {Promise<string[]>}
 */
export async function grantsNotDue(account) {
  /** @type {{grants: {cents: number, due_on: string}[]}} */
  const { grants } = await call(`paid-ahead/${encodeURIComponent(account.trim())}`).catch(() => ({ grants: [] }));
  return grants.map(({ cents, due_on: day }) => t("close-paid-ahead", { amount: money(cents), day: calendarDay(day) }));
}
