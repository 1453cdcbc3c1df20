// React with the client's hooks, rendered with no browser.
const { createRequire } = require("node:module");
const { pathToFileURL } = require("node:url");
const { ROOT } = require("./harness");

/** Renders a function of the hooks and of `createElement` as a component, under a provider for this client. */
async function render(client, component) {
  const fromClient = createRequire(`${ROOT}/clients/js/package.json`);
  const { createElement } = fromClient("react");
  const hooks = await import(pathToFileURL(`${ROOT}/clients/js/src/react.js`));
  const root = createElement(() => component(hooks, createElement) ?? null);
  fromClient("react-test-renderer").create(createElement(hooks.GroupProvider, { client }, root));
}

module.exports = { render };
