/**
 * Calls back after a delay, until the returned function is called.
 *
 * In a hidden page, a browser may wake only once a minute for a timer that was set from another
 * timer's callback. So there the timer is set again from a message, which starts no such chain.
 * @param {() => void} callback
 * @param {number} delayMs
 * @returns {() => void}
 */
export function startTimer(callback, delayMs) {
  const dueAt = performance.now() + delayMs;
  let timeout = setTimeout(fire, delayMs);
  const isHidden = globalThis.document?.visibilityState === "hidden";
  const channel = isHidden && globalThis.MessageChannel ? new MessageChannel() : undefined;
  if (channel) {
    channel.port1.onmessage = () => {
      cancel();
      timeout = setTimeout(fire, Math.ceil(dueAt - performance.now()));
    };
    channel.port2.postMessage(null);
  }
  return cancel;

  function fire() {
    cancel();
    callback();
  }

  function cancel() {
    clearTimeout(timeout);
    if (!channel) return;
    channel.port1.onmessage = null;
    channel.port1.close();
  }
}
