// The manual says that a name such as `dc:creator` is a property. But `rdfs:label` turns each of its values into a label, with no note, and `dc:type` in an edge file
// replaces the type on the command line. Good: they load as properties, or are refused or noted. CONTROL=1 calls them `rdfs:comment` and `dc:creator`.
const { run, setUp, log, same, CONTROL } = require("../lib/import");
run(async () => {
  const t = await setUp();
  const [ofCity, ofRoad] = CONTROL ? ["rdfs:comment", "dc:creator"] : ["rdfs:label", "dc:type"];
  t.file("cities.csv", `id,${ofCity}\n1,Berlin\n2,Paris\n`);
  t.file("roads.csv", `from,to,${ofRoad}\n1,2,motorway\n`);
  const r = await t.abreast("import", "--nodes", "City=cities.csv", "--edges", "ROAD=roads.csv");
  const got = await t.read(
    `MATCH (a)-[e]->() RETURN labels(a), a.\`${ofCity}\`, type(e), e.\`${ofRoad}\``,
  );
  log("labels, property, type, property:", got);
  return (
    r.code !== 0 ||
    same(got, [[["City"], "Berlin", "ROAD", "motorway"]]) ||
    (r.out.includes(ofCity) && r.out.includes(ofRoad))
  );
});
