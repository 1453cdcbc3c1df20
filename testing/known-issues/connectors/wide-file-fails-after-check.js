// A survey of 150 questions, with each question's text as its heading, passes the check, and then fails with `too_large` at "line 2", after the files before it are loaded.
// The line has no fault: 1,000 rows go in a commit, whose size leaves out the names. The file takes 0.5 MB, and no option helps.
// Good: it loads. CONTROL=1 has short headings.
const { run, setUp, log, lines, CONTROL } = require("../lib/import");
run(async () => {
  const t = await setUp();
  const names = Array.from({ length: 150 }, (_, i) =>
    CONTROL
      ? `q${i}`
      : `Q${i}. On a scale of 1 to 5 how satisfied were you with this part of our delivery service in the last month (item ${i})?`,
  );
  t.file("trucks.csv", "id\n1\n2\n");
  t.file(
    "survey.csv",
    `${["id", ...names].join()}\n${lines(1500, (r) => [r + 1, ...names.map((_, i) => 1 + ((r + i) % 5))].join())}`,
  );
  const r = await t.abreast(
    "import",
    "--nodes",
    "Truck=trucks.csv",
    "--nodes",
    "Answer=survey.csv",
  );
  const answers = await t.one("MATCH (a:Answer) RETURN count(a)");
  log(
    `loaded: ${await t.one("MATCH (t:Truck) RETURN count(t)")} of 2 trucks, ${answers} of 1500 answers`,
  );
  return r.code === 0 && answers === 1500;
});
