/** @import { Client } from "../page/abreast/index.js" */
import { records } from "../page/abreast/index.js";
import { byId, element, keyedList } from "../page/dom.js";
import { choose } from "./choose.js";
import { act } from "./notice.js";

/** @typedef {{ id: string, desk: number, start: number, end: number }} Shift */
/** @typedef {{ id: string, name: string, shifts: Shift[] }} Driver */

const DAY = { start: 6, end: 22 };
const SHIFT_HOURS = 4;
const STARTS = [6, 8, 10, 12, 14, 16, 18];

const CLASH = `MATCH (:Driver {id: $driver})<-[:FOR]-(s:Shift) WHERE s.start < $end AND $start < s.end
  RETURN s.desk AS desk, s.start AS start, s.end AS end`;
const BOOK = `MATCH (d:Driver {id: $driver})
  CREATE (:Shift {desk: $desk, start: $start, end: $end})-[:FOR]->(d)`;

/** @param {number} desk */
const deskName = (desk) => `Desk ${desk + 1}`;

/** @param {{ start: number, end: number }} shift */
const hours = ({ start, end }) => `${start}:00 to ${end}:00`;

/**
 * The relief drivers, whom every desk may book, and no two at once.
 * @param {Client} client
 * @param {() => number} myDesk
 * @returns {(drivers: Driver[]) => void}
 */
export function driversPanel(client, myDesk) {
  /**
   * @param {Driver} driver
   * @param {number} start
   */
  function book({ id, name }, start) {
    const end = start + SHIFT_HOURS;
    const params = { driver: id, desk: BigInt(myDesk()), start: BigInt(start), end: BigInt(end) };
    void act(
      client,
      { if: [{ none: CLASH, params }], do: [{ cypher: BOOK, params }] },
      `${name} booked from ${hours({ start, end })}`,
      async ({ revision = 0 }) => {
        // The shift that was in the way is there at the refusal's revision, whatever came later.
        const [clash] = await client
          .query({ clash: { query: CLASH, params } }, { at: revision })
          .then(({ members }) => /** @type {Shift[]} */ (records(members.clash)))
          .catch(() => []);
        return clash
          ? `${deskName(clash.desk)} already has ${name} from ${hours(clash)}`
          : `${name} is already booked in those hours`;
      },
    );
  }

  /** @param {Driver} driver */
  function offer(driver) {
    // Taken hours are offered too: no screen can know what another desk is booking just now.
    choose(`Book ${driver.name} for ${deskName(myDesk())}`, () =>
      STARTS.map((start) => ({
        text: hours({ start, end: start + SHIFT_HOURS }),
        onPick: () => book(driver, start),
      })),
    );
  }

  /** @param {Shift} shift */
  function cancel(shift) {
    const commit = { do: [{ delete: /** @type {const} */ (["Shift", shift.id]) }] };
    void act(client, commit, `The shift from ${hours(shift)} cancelled`);
  }

  /** @param {HTMLElement} day */
  const timeline = (day) =>
    keyedList(
      day,
      (/** @type {Shift} */ { id }) => id,
      () => {
        const block = element("button");
        return [
          block,
          (shift) => {
            const isMine = shift.desk === myDesk();
            const percent = (/** @type {number} */ span) =>
              `${(100 * span) / (DAY.end - DAY.start)}%`;
            block.style.left = percent(shift.start - DAY.start);
            block.style.width = percent(shift.end - shift.start);
            block.disabled = !isMine;
            block.title = hours(shift) + (isMine ? ". Click to cancel." : "");
            block.onclick = () => cancel(shift);
            const text = isMine ? "Yours ×" : deskName(shift.desk);
            if (block.textContent !== text) block.textContent = text;
          },
        ];
      },
    );

  return keyedList(
    byId("roster"),
    (/** @type {Driver} */ { id }) => id,
    () => {
      const row = element("li");
      const name = row.appendChild(element("b"));
      const showShifts = timeline(row.appendChild(element("div", "", "day")));
      const button = row.appendChild(element("button", "Book", "book"));
      return [
        row,
        (driver) => {
          name.textContent = driver.name;
          button.onclick = () => offer(driver);
          showShifts(driver.shifts);
        },
      ];
    },
  );
}
