// The node's page shows the text "2027-01-05" just as it shows that date, though the manual says that such texts are quoted.
// Good: the two cells differ. CONTROL=1 puts each value into a list.
// Its scene depends on timing.
const { cellsOnPage, CONTROL, log, loneVoter, run } = require("../lib");

run(async () => {
  const query = CONTROL
    ? "RETURN ['2027-01-05'], [date('2027-01-05')]"
    : "RETURN '2027-01-05', date('2027-01-05')";
  const [text, date] = await cellsOnPage(await loneVoter("512m"), query);
  log({ text, date });
  return text !== date;
});
