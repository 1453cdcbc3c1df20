import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { chromium } from "playwright-core";

export const PHONE = { viewport: { width: 390, height: 780 }, hasTouch: true, isMobile: true };
export const LAPTOP = { viewport: { width: 1280, height: 720 } };

/** Text that would make an element if a page took it for markup. */
export const MARKUP = '<img src="x" id="injected">';

/**
 * Runs `use` on a page in headless Chromium, and fails if a page throws. It also gets a function
 * that opens another page, with storage of its own.
 */
export async function withPage(url, use) {
  const executablePath = execSync("command -v chromium", { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath, args: ["--disable-quic"] });
  const errors = [];
  async function open(device = LAPTOP, prepare = () => {}) {
    const page = await browser.newPage(device);
    page.on("pageerror", (error) => errors.push(error));
    page.setDefaultTimeout(60_000);
    await prepare(page);
    await page.goto(url);
    return page;
  }
  try {
    await use(await open(), open);
    if (errors.length > 0) throw errors[0];
  } finally {
    await browser.close();
  }
}

/** Runs one scene of a long script, and says so: the script's caller gives each its own deadline. */
export async function scene(play, ...args) {
  await play(...args);
  console.log(`done: ${play.name}`);
}

/** Waits until something that the selector matches is visible with this text. */
export const shows = (page, selector, hasText) =>
  page.locator(selector, { hasText }).first().waitFor();

/** Fails if the page, or anything that the selector matches, is wider than its room. */
export async function assertFits(page, selector = "body") {
  const tooWide = await page.evaluate((parts) => {
    const all = [document.documentElement, ...document.querySelectorAll(parts)];
    return all.filter((part) => part.scrollWidth > part.clientWidth).map((part) => part.outerHTML);
  }, selector);
  assert.deepEqual(tooWide, []);
}
