// Nothing is covered or cut off on the narrowest phones.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { LIGHT, NARROW, ask, market, paste } from "./market.js";
import { AT_ONCE, sees, shot } from "./rig.js";

describe("at 320 px", { concurrency: AT_ONCE }, () => {
  test("no button covers the owner's name", async (t) => {
    const { rig, stall } = await market(t, LIGHT);
    for (const locale of ["en-GB", "fr", "ar"]) {
      const page = await rig.open(stall.link, { ...NARROW, locale });
      const name = await page.locator("header .person bdi").boundingBox();
      for (const button of await page.locator("header button").all()) {
        const { x, width } = await button.boundingBox();
        assert.ok(x + width <= name.x || name.x + name.width <= x, locale);
      }
    }
  });

  test("the owner's name takes two lines at most, with large text too, and her other screens come before her payments", async (t) => {
    const { rig, stall } = await market(t, LIGHT);
    for (const [locale, size] of [["en-GB", "100%"], ["en-GB", "200%"], ["fr", "150%"], ["ar", "200%"]]) {
      const page = await rig.open(stall.link, { ...NARROW, locale });
      await sees(page, ".history li.in");
      await page.evaluate((size) => void (document.documentElement.style.fontSize = size), size);
      const lines = await page.locator("header .person bdi").evaluate((name) => name.offsetHeight / parseFloat(getComputedStyle(name).fontSize));
      assert.ok(lines < 3.5, `${locale} at ${size}`);
      const [links, history] = await Promise.all(["nav.more", ".history"].map((it) => page.locator(it).boundingBox()));
      assert.ok(links.y < history.y);
      if (size === "100%") await shot(page, "home-narrow");
    }
  });

  test("the note's whole hint shows", async (t) => {
    const { rig, resident, till } = await market(t, LIGHT);
    const purse = await rig.open(resident.link, NARROW);
    await paste(purse, await ask(till, "2"));
    await sees(purse, "button.sign");
    for (const language of ["en", "fr", "ar"]) {
      await purse.evaluate((code) => localStorage.setItem("language", code), language);
      await purse.reload();
      const words = purse.locator('input[maxlength="100"]');
      await words.fill(await words.getAttribute("placeholder"));
      assert.ok(await words.evaluate((input) => input.scrollWidth <= input.clientWidth), language);
    }
  });
});
