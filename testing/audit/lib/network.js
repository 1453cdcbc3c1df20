// Proxies between the nodes, which can be cut. They have a thread of their own, so that busy clients
// don't slow the cluster. In a cut, bytes and closings wait and arrive late, as after lost packets.
import { EventEmitter, once } from "node:events";
import { writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { hostname } from "node:os";
import { isMainThread, parentPort, Worker, workerData } from "node:worker_threads";

/** Every node goes by this name. Each resolves it to another address, which tells who has dialled. */
export const PEER = "peer";
const dialledBy = (index) => `127.0.1.${index + 1}`;

export class Network {
  #ports;
  #worker;

  /** `ports` has the first of each node's three. */
  static async start(ports) {
    const network = new Network();
    network.#ports = ports;
    network.#worker = new Worker(new URL(import.meta.url), { workerData: ports });
    await once(network.#worker, "message");
    return network;
  }

  /** Writes a node's file of hosts, and gives the option that makes Java use it. */
  javaOption(port, file) {
    const peer = dialledBy(this.#ports.indexOf(port));
    writeFileSync(file, `${peer} ${PEER}\n127.0.0.1 localhost ${hostname()}\n`);
    return `-Djdk.net.hosts.file=${file}`;
  }

  /** Parts these nodes from the rest, in place of any earlier cut. Clients still reach all. */
  async cutOff(nodes) {
    this.#worker.postMessage(nodes.map((node) => node.port));
    await once(this.#worker, "message");
  }

  heal() {
    return this.cutOff([]);
  }
}

async function serve(ports) {
  const changes = new EventEmitter().setMaxListeners(0);
  let side = [];
  parentPort.on("message", (cutOff) => {
    side = cutOff;
    changes.emit("change");
    parentPort.postMessage("done");
  });

  async function carry(from, to, [a, b]) {
    const untilJoined = async () => {
      while (side.includes(a) !== side.includes(b)) await once(changes, "change");
    };
    from.on("error", () => {}); // One may come after the loop has ended.
    try {
      for await (const bytes of from) {
        await untilJoined();
        await new Promise((resolve) => to.write(bytes, resolve));
      }
    } catch {
      // A reset is passed on like any other end.
    }
    await untilJoined();
    to.destroy();
  }

  for (const [index, caller] of ports.entries()) {
    for (const called of ports) {
      for (const port of [called, called + 1, called + 2]) {
        const server = createServer({ noDelay: true }, (near) => {
          const far = connect({ host: "127.0.0.1", port, noDelay: true });
          carry(near, far, [caller, called]);
          carry(far, near, [caller, called]);
        });
        await once(server.listen(port, dialledBy(index)), "listening");
      }
    }
  }
  parentPort.postMessage("listening");
}

if (!isMainThread) await serve(workerData);
