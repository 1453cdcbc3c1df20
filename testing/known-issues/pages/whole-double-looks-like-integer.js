// The node's page shows the double 2.0 as 2, just as it shows the integer, though the two divide differently. Its client gives a JavaScript number for both.
// Good: the two cells differ. CONTROL=1 has the double 2.5.
const S = require("../lib/stress");
S.run(async () => {
  const { withPage } = await import("../../../clients/js/browser/page.js");
  const [n] = await S.start("256m");
  let cells;
  await withPage(n.url, async (page) => {
    await page.fill("#script", `RETURN 2 AS a, ${S.E("CONTROL", 0) ? "2.5" : "2.0"} AS b`);
    await page.click("#editor .primary");
    await page.locator("#results td[data-title=b]").waitFor();
    cells = await page.locator("#results td").allTextContents();
  });
  S.log({ cells });
  if (cells[0] !== "2") throw Error("the integer was not shown");
  return cells[1] !== cells[0];
});
