// Zero listens on every interface, and has no setting for it. Preloaded, this keeps it to loopback.
const { Server } = require("node:net");

const listen = Server.prototype.listen;
Server.prototype.listen = function (options, ...rest) {
  const onLoopback = options?.port === undefined ? options : { ...options, host: "127.0.0.1" };
  return listen.call(this, onLoopback, ...rest);
};
