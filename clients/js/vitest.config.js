export default {
  test: {
    setupFiles: ["test/seeds.js"],
    // The tests run on simulated time, so this only has to catch one that hangs, even on a busy machine.
    testTimeout: 120_000,
  },
};
