/** A WebSocket whose other end is the test. */
export class FakeSocket extends EventTarget {
  state = "dialling";
  sent = [];

  constructor(url) {
    super();
    this.node = url.replace(/^ws/, "http").replace(/\/v1\/ws\b.*$/, "");
  }

  send(message) {
    this.sent.push(JSON.parse(message));
  }

  close() {
    this.state = "closed";
  }

  open() {
    this.state = "open";
    this.dispatchEvent(new Event("open"));
  }

  receive(message) {
    this.receiveText(JSON.stringify(message));
  }

  receiveText(data) {
    this.dispatchEvent(new MessageEvent("message", { data }));
  }

  drop(code) {
    this.close();
    this.dispatchEvent(Object.assign(new Event("close"), { code }));
  }
}
