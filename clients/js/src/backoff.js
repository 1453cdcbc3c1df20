/**
 * A wait that doubles with each failure, drawn at random so that clients don't act in step.
 * @param {number} firstMs
 * @param {number} mostMs
 * @param {number} earlierFailures
 */
export function backoffMs(firstMs, mostMs, earlierFailures) {
  return 1 + Math.random() * (Math.min(mostMs, firstMs * 2 ** earlierFailures) - 1);
}
