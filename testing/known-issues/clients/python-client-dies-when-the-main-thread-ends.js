// A Python program's main thread ends while a worker goes on. Python then refuses work for thread pools, in which the client looks up
// names, so it never connects again. Right: it does. CONTROL=1 has the main thread wait.
const { CONTROL, cluster, log, mustBeReady, python, run } = require("../lib");

const PROGRAM = `
import sys, threading
from abreast import AbreastError, Client
client = Client(sys.argv[1], timeout=15, follow_hints=False)
client.query({"m": "RETURN 1"})
def work():
    print("ready")
    sys.stdin.readline()
    try:
        client.query({"m": "RETURN 1"})
        print("connected")
    except AbreastError as error:
        print(error)
worker = threading.Thread(target=work)
worker.start()
if sys.argv[2] == "true":
    worker.join()
`;

run(async () => {
  const [n] = await cluster();
  const program = python(PROGRAM, `http://localhost:${n.port}`, `${CONTROL}`);
  await program.next();
  await n.stop("SIGTERM");
  await mustBeReady(n.start());
  program.say("go");
  const outcome = await program.next();
  log(outcome);
  return outcome === "connected";
});
