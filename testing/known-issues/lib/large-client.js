// Loads the JavaScript client from the folder given as the third argument.
const { path } = require("./harness");
module.exports = async () => {
  if (!process.argv[4]) throw Error("usage: node SCRIPT LAUNCHER PORT JS_CLIENT_FOLDER");
  return import(require("node:url").pathToFileURL(path.resolve(process.argv[4], "src/node.js")));
};
