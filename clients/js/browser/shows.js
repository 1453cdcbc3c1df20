// Usage: node shows.js URL TEXT...   Succeeds once the page has shown every text in turn.
// A text that starts with "press " names a button to press instead.
import { withPage } from "./page.js";

const [url, ...texts] = process.argv.slice(2);
await withPage(url, async (page) => {
  for (const text of texts) {
    if (text.startsWith("press ")) await page.getByText(text.slice("press ".length)).click();
    else await page.getByText(text).waitFor();
    console.log(`done: ${text}`);
  }
});
