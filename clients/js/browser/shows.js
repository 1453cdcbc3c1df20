// Usage: node shows.js URL TEXT...   Succeeds once the page has shown every text in turn, in one place.
// A text that starts with "press " names a button to press instead.
import { withPage } from "./page.js";

/** While the voters elect a leader, a node truly hears from none, and says so of each for a moment. */
async function showsOnce(places) {
  await places.first().waitFor();
  await places.nth(1).waitFor({ state: "detached" });
  await places.waitFor();
}

const [url, ...texts] = process.argv.slice(2);
await withPage(url, async (page) => {
  for (const text of texts) {
    if (text.startsWith("press ")) await page.getByText(text.slice("press ".length)).click();
    else await showsOnce(page.getByText(text));
    console.log(`done: ${text}`);
  }
});
