// With the types that `abreast define --types` writes, usePages<Row> doesn't compile. Right: it does. CONTROL=1 leaves those types out.
const { CONTROL, log, run, typescriptProject } = require("../lib");

run(async () => {
  const errorsOf = typescriptProject({ hasNames: !CONTROL });
  const errors = errorsOf(
    'usePages<Person>({ name: "people" }, { typed: "an" }, { by: ["name", "id"] })',
  );
  log(errors);
  return !errors;
});
