// Usage: node shows.js URL TEXT...   Succeeds once the page has shown every text.
import { withPage } from "./page.js";

const [url, ...texts] = process.argv.slice(2);
await withPage(url, async (page) => {
  for (const text of texts) await page.getByText(text).waitFor();
});
