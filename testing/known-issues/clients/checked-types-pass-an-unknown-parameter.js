// With the generated types, tsc passes a misspelt parameter in a hook that names its row type. Right: it doesn't. CONTROL=1 names no type.
const { CONTROL, run, typescriptProject } = require("../lib");

run(async () => {
  const errorsOf = typescriptProject();
  if (errorsOf('useQuery({ name: "board" }, { ward: "W1" })'))
    throw Error("a right call doesn't compile");
  return !!errorsOf(
    `useQuery${CONTROL ? "" : "<{ bed: string }>"}({ name: "board" }, { wrad: "W1" })`,
  );
});
