// A heading's options are not checked. `due:datetime{time-zone:Europe/Berlin}`, spelt like `id-type`, is read as UTC: every time is an hour or two off, with no note.
// Good: refused, or read in that zone. CONTROL=1 spells it `timezone`.
const { run, setUp, log, CONTROL } = require("../lib/import");
run(async () => {
  const t = await setUp();
  let wrong = 0;
  const forms = CONTROL
    ? ["{timezone:Europe/Berlin}"]
    : ["{time-zone:Europe/Berlin}", "{timezone=Europe/Berlin}", "(Europe/Berlin)"];
  for (const form of forms) {
    await t.wipe();
    t.file("loads.csv", `id,due:datetime${form}\n1,2027-07-05 14:30\n`);
    const r = await t.abreast("import", "--nodes", "Load=loads.csv");
    const due = await t.one("MATCH (l:Load) RETURN toString(l.due)");
    log(`  ${form}: ${due}`);
    if (r.code === 0 && !due.includes("+02:00")) wrong++;
  }
  log(`headings read in the wrong zone: ${wrong} of ${forms.length}`);
  return wrong === 0;
});
