/** @import { Failure, Hello, Message, Timer } from "./messages.js" */
/** @import { ClientOptions } from "./types.js" */
import { backoffMs } from "./backoff.js";
import { Connection } from "./connection.js";
import { isTransient, ProtocolViolation } from "./error.js";
import { decode, encode } from "./json.js";
import { Nodes } from "./nodes.js";
import { Tokens } from "./tokens.js";

const PROTOCOL = 1;

/** A node breaks a silence within a second. */
const SILENCE_MS = 2000;

/** How long a new client waits for a hinted node before it stays where it is. */
const SPREAD_MS = 500;

/**
 * @typedef {object} LinkListener
 * @property {(hello: Hello) => void} onConnected
 * @property {(message: Message) => void} onMessage
 * @property {(reason: string) => void} onDisconnected
 * @property {(failure: Failure) => void} onRejected waiting will not help
 */

/** Keeps one working connection to some node of one cluster. */
export class Link {
  lastProblem = "no node has answered yet";
  #nodes;
  #listener;
  #openSocket;
  #tokens;
  #cluster;
  /** @type {Connection | undefined} */
  #current;
  /**
   * A greeted connection, held unused while a hinted node is tried.
   * @type {Connection | undefined}
   */
  #spare;
  /** @type {Timer} */
  #redial;
  #hasSpread = false;
  #failures = 0;
  #silences = 0;
  #rejections = 0;

  /**
   * @param {readonly string[]} urls
   * @param {ClientOptions} options
   * @param {LinkListener} listener
   */
  constructor(urls, { token, cluster, followHints = true, openSocket }, listener) {
    this.#nodes = new Nodes(urls, followHints);
    this.#listener = listener;
    this.#cluster = cluster;
    this.#openSocket = openSocket ?? ((url) => new WebSocket(url));
    if (token !== undefined) {
      const source = typeof token === "string" ? () => token : token;
      this.#tokens = new Tokens(source, () => this.#present());
      this.#tokens.renew();
    }
    this.#dial(this.#nodes.next(), SILENCE_MS);
  }

  /** The node in use, if any. */
  get node() {
    return this.#current?.hello && this.#current.node;
  }

  /** @param {string} request */
  send(request) {
    if (this.#current?.hello) this.#current.send(request);
  }

  /** The node has done useful work, which a greeting alone does not show. */
  confirmWorking() {
    if (this.#failures === 0) return;
    this.#failures = this.#silences = 0;
    this.#current?.watchSilence(SILENCE_MS);
  }

  /**
   * Leaves a node that has refused something.
   * @param {Failure} refusal
   */
  leave({ code, message, retry_after_ms }) {
    this.#move(`answered ${code}: ${message}`, retry_after_ms);
  }

  close() {
    clearTimeout(this.#redial);
    this.#tokens?.close();
    this.#spare?.close();
    this.#current?.close();
    this.#current = this.#spare = undefined;
  }

  /**
   * A message gives no sign of life until it is whole, so a large one on a slow line looks like
   * silence. Patience therefore grows with each silence, until a node does useful work.
   */
  get #patienceMs() {
    return SILENCE_MS * Math.min(1 + Math.floor(this.#silences / this.#nodes.size), 15);
  }

  /**
   * @param {string} node
   * @param {number} helloMs
   */
  #dial(node, helloMs) {
    const connection = new Connection(node, this.#openSocket, {
      onOpen: () => this.#present(),
      onText: (text) => {
        try {
          if (connection === this.#current) this.#receive(connection, decode(text));
        } catch (error) {
          if (!(error instanceof ProtocolViolation || error instanceof SyntaxError)) throw error;
          connection.end(`broke the protocol: ${error.message}`);
        }
      },
      onEnd: (reason, wasSilent) => {
        if (wasSilent) this.#silences++;
        if (connection === this.#current) this.#move(reason);
        else if (connection === this.#spare) this.#spare = undefined;
      },
    });
    this.#current = connection;
    connection.watchSilence(helloMs);
  }

  #present() {
    const token = this.#tokens?.current;
    if (token !== undefined) this.#current?.send(encode({ op: "auth", token }));
  }

  /** @param {string} reason */
  #move(reason, leastWaitMs = 0) {
    const left = this.#current;
    if (!left) return;
    this.#current = undefined;
    left.close();
    this.#nodes.failed(left.node);
    this.lastProblem = `${left.node} ${reason}`;
    if (this.#spare?.hello) {
      this.#settle(this.#spare, this.#spare.hello);
      return;
    }
    const waitMs = leastWaitMs + backoffMs(50, 2000, this.#failures++);
    this.#redial = setTimeout(() => this.#dial(this.#nodes.next(), this.#patienceMs), waitMs);
    if (left.hello) this.#listener.onDisconnected(this.lastProblem);
  }

  /**
   * @param {Connection} connection
   * @param {Message} message
   */
  #receive(connection, message) {
    if (message.op === "error") this.#nodes.learn(message.nodes);
    if (message.op === "error" && (message.id === undefined || message.code === "unauthorized")) {
      this.#refuse(message);
    } else if (connection.hello) {
      this.#listener.onMessage(message);
    } else if (message.op === "hello") {
      this.#greet(connection, message);
    }
  }

  /**
   * Takes a refusal of the whole connection. Work is given up once there is nothing else to try.
   * @param {Failure} failure
   */
  #refuse(failure) {
    const hasFallback = this.#spare !== undefined;
    this.leave(failure);
    if (isTransient(failure)) return;
    let attempts = this.#nodes.size;
    if (failure.code === "unauthorized") {
      attempts = this.#tokens ? 2 : 1;
      this.#tokens?.renew();
    }
    if (!hasFallback && ++this.#rejections >= attempts) this.#listener.onRejected(failure);
  }

  /**
   * @param {Connection} connection
   * @param {Hello} hello
   */
  #greet(connection, hello) {
    if (hello.protocol !== PROTOCOL) {
      const message = `the node speaks protocol ${hello.protocol}, and this client ${PROTOCOL}`;
      this.#refuse({ code: "unsupported", message });
      return;
    }
    this.#cluster ??= hello.cluster;
    if (this.#cluster !== hello.cluster) {
      const message = `the node is in cluster ${hello.cluster}, not ${this.#cluster}`;
      this.#refuse({ code: "wrong_cluster", message });
      return;
    }
    this.#rejections = 0;
    connection.hello = hello;
    connection.watchSilence(this.#patienceMs);
    this.#nodes.reached(connection.node);
    this.#nodes.learn(hello.nodes);
    const home = this.#hasSpread ? connection.node : this.#nodes.spreadFrom(connection.node);
    this.#hasSpread = true;
    if (home === connection.node) {
      this.#spare?.close();
      this.#settle(connection, hello);
    } else {
      this.#spare = connection;
      this.#dial(home, SPREAD_MS);
    }
  }

  /**
   * @param {Connection} connection
   * @param {Hello} hello
   */
  #settle(connection, hello) {
    this.#spare = undefined;
    this.#current = connection;
    this.#listener.onConnected(hello);
  }
}
