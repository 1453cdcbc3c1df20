// The JavaScript client.
const { pathToFileURL } = require("node:url");
const { ROOT } = require("./harness");

const jsClient = () => import(pathToFileURL(`${ROOT}/clients/js/src/node.js`));

module.exports = { jsClient };
