export default { test: { setupFiles: ["test/seeds.js"] } };
