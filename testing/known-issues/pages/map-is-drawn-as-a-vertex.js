// A query returns a map with the fields id, label and properties. The node's page draws it as a vertex.
// Good: it is drawn as a map. CONTROL=1 gives the last field another name.
// Its scene depends on timing.
const { cellsOnPage, CONTROL, log, loneVoter, run } = require("../lib");

run(async () => {
  const query = `RETURN {id: 1, label: 'Truck', ${CONTROL ? "names" : "properties"}: ['plate']} AS shape`;
  const [shown] = await cellsOnPage(await loneVoter("512m"), query);
  log({ shown });
  return shown.startsWith("{");
});
