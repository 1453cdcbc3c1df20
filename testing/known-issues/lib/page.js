// A React page in Chromium, built from the client's folder, which needs its node_modules (npm ci).
const H = require("./harness");
const http = require("node:http");
const { pathToFileURL } = require("node:url");
const CLIENT = process.argv[4] && H.path.resolve(process.argv[4]);
const need = (name) => require.resolve(name, { paths: [CLIENT] });

// Builds `source` for production, serves it at `port`, and opens it.
async function openPage(source, port) {
  if (!CLIENT) throw Error("usage: node SCRIPT LAUNCHER PORT JS_CLIENT_FOLDER");
  const root = H.path.join(H.folder(), "page");
  H.fs.mkdirSync(root);
  H.fs.symlinkSync(H.path.join(CLIENT, "node_modules"), H.path.join(root, "node_modules"));
  H.fs.writeFileSync(
    H.path.join(root, "index.html"),
    '<!doctype html><meta charset="utf-8"><div id="root"></div><script type="module" src="/main.jsx"></script>',
  );
  H.fs.writeFileSync(H.path.join(root, "main.jsx"), source);
  const vite = await import(pathToFileURL(need("vite")));
  const alias = [
    { find: /^abreast$/, replacement: `${CLIENT}/src/index.js` },
    { find: "abreast/react", replacement: `${CLIENT}/src/react.js` },
  ];
  await vite.build({ root, configFile: false, logLevel: "silent", resolve: { alias } });
  const server = http
    .createServer((request, answer) => {
      const file = H.path.join(
        root,
        "dist",
        request.url === "/" ? "index.html" : H.path.normalize(request.url),
      );
      if (!H.fs.existsSync(file)) return answer.writeHead(404).end();
      answer
        .writeHead(200, { "content-type": file.endsWith(".js") ? "text/javascript" : "text/html" })
        .end(H.fs.readFileSync(file));
    })
    .listen(port, "127.0.0.1");
  const browser = await require(need("playwright-core")).chromium.launch({
    executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium",
    args: [
      "--no-sandbox",
      "--disable-background-networking",
      "--disable-component-update",
      "--disable-sync",
      "--disable-quic",
      "--no-first-run",
    ],
  });
  const page = await browser.newPage();
  page.on("pageerror", (error) => H.log("page error:", error.message));
  return {
    page,
    browser,
    go: () => page.goto(`http://127.0.0.1:${port}/`),
    close: async () => {
      await browser.close();
      server.close();
    },
  };
}
module.exports = { openPage, CLIENT };
