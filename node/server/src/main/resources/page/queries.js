/** @import { Group, Member, MemberResult, Members } from "./abreast/index.js" */
/** @import { Api } from "./api.js" */
import { byId, element, showStatus } from "./dom.js";
import { resultPanel } from "./results.js";
import { onOneLine, pointAt, toMembers, toParams, withParams } from "./script.js";
import { count, sentence, whyStopped } from "./text.js";

/** @typedef {{ member: string, message: string }} Notice */

/** No eye follows more than ten changes a second. */
const EVERY_MS = 100;

/**
 * Runs the editor, whose queries are watched as one group.
 * @param {Api} api
 */
export function startQueries(api) {
  const script = /** @type {HTMLTextAreaElement} */ (byId("script"));
  const params = /** @type {HTMLInputElement} */ (byId("params"));
  const pause = /** @type {HTMLButtonElement} */ (byId("pause"));
  /** @type {Group | undefined} */
  let group;
  let isPaused = false;
  let renewNotices = async () => {};
  let needsNotices = false;

  /** @param {string} problem */
  function stop(problem) {
    group?.close();
    group = undefined;
    renewNotices = async () => {};
    setPaused(false);
    pause.disabled = byId("pulse").hidden = true;
    byId("results").replaceChildren();
    byId("problem").textContent = problem;
  }

  /** @param {boolean} paused */
  function setPaused(paused) {
    isPaused = paused;
    pause.textContent = paused ? "Resume" : "Pause";
    if (paused) group?.pause();
    else group?.resume();
    showLiveness();
  }

  function showLiveness() {
    const state = group?.state;
    const liveness = !state ? "starting" : state.live ? "live" : "stale";
    showStatus(isPaused ? "paused" : liveness, state?.staleReason ?? "");
  }

  function watch() {
    stop("");
    try {
      const members = toMembers(script.value, toParams(params.value));
      if (Object.keys(members).length > 0) start(members);
    } catch (fault) {
      stop(/** @type {Error} */ (fault).message);
    }
  }

  function doubtNotices() {
    needsNotices = true;
  }

  /** @param {Members} members */
  function start(members) {
    const panels = new Map(
      Object.entries(members).map(([name, member]) => [
        name,
        queryPanel(api, name, member, doubtNotices),
      ]),
    );
    pause.disabled = byId("pulse").hidden = false;
    byId("revision").textContent = "–";
    showStatus("starting");
    renewNotices = async () => {
      const notices = await noticesOf(api, members);
      if (!notices) {
        needsNotices = true;
        return;
      }
      for (const [name, panel] of panels) panel.advise(notices.filter((n) => n.member === name));
    };
    void renewNotices();
    group = api.client.watch(
      members,
      ({ revision, members: results }) => {
        for (const [name, result] of Object.entries(results)) panels.get(name)?.show(result);
        byId("revision").textContent = count(revision);
        showLiveness();
      },
      (failure) => stop(pointAt(whyStopped(failure), members)),
      { everyMs: EVERY_MS },
    );
  }

  function save() {
    for (const { id, value } of [script, params]) sessionStorage.setItem(`abreast.${id}`, value);
  }

  for (const field of [script, params]) {
    field.value = sessionStorage.getItem(`abreast.${field.id}`) ?? "";
  }
  pause.onclick = () => setPaused(!isPaused);
  byId("editor").oninput = save;
  byId("editor").onsubmit = (event) => {
    event.preventDefault();
    watch();
  };
  script.onkeydown = ({ key, ctrlKey, metaKey }) => {
    if (key === "Enter" && (ctrlKey || metaKey)) watch();
  };
  return {
    /** Looks again for names that the graph doesn't have. */
    renewNotices: () => renewNotices(),

    /** The same, if the node could not answer the last time, or rows with a notice have changed. */
    retryNotices() {
      if (!needsNotices) return;
      needsNotices = false;
      void renewNotices();
    },

    /**
     * Adds a query to those in the editor, and watches them all.
     * @param {string} query
     * @param {Record<string, unknown>} [own] its parameters
     */
    add(query, own = {}) {
      location.hash = "queries";
      try {
        if (Object.keys(own).length > 0)
          [params.value, query] = withParams(params.value, query, own);
      } catch (fault) {
        stop(/** @type {Error} */ (fault).message);
        return;
      }
      const before = script.value.trimEnd();
      const present = Object.values(toMembers(before)).map((one) => onOneLine(one.query ?? ""));
      if (!present.includes(onOneLine(query))) {
        // On a line of its own, a semicolon can't fall into a comment.
        const end = !before || before.endsWith(";") ? "" : /\/\/.*$/.test(before) ? "\n;" : ";";
        script.value = `${before}${end}${before && "\n\n"}${query.replace(/;?\s*$/, ";")}`;
        script.scrollTop = script.scrollHeight;
      }
      save();
      watch();
    },
  };
}

/**
 * A token that may not know the graph's names gets no notices. Null if the node can't tell now.
 * @param {Api} api
 * @param {Members} members
 * @returns {Promise<Notice[] | null>}
 */
async function noticesOf(api, members) {
  const texts = Object.entries(members).map(([id, { query, name }]) => [id, { query, name }]);
  /** @type {Promise<{ notices: Notice[] }>} */
  const answer = api.ask("v1/notices", { members: Object.fromEntries(texts) });
  return answer.then(
    ({ notices }) => notices,
    ({ code }) => (["unavailable", "overloaded", "behind"].includes(code) ? null : []),
  );
}

/**
 * A member's rows, with its notices and, on request, its plan.
 * @param {Api} api
 * @param {string} name
 * @param {Member} member
 * @param {() => void} onDoubt hears when rows change under a notice, whose name may have come
 */
function queryPanel(api, name, member, onDoubt) {
  const { heading, body, show } = resultPanel(byId("results"), name);
  const toggle = heading.appendChild(element("button", "Plan"));
  const advice = element("ul", "", "notices");
  const plan = Object.assign(element("pre", "", "plan"), { hidden: true });
  heading.after(element("code", member.query ?? `@${member.name}`, "source"), advice);
  body.before(plan);
  toggle.ariaPressed = "false";
  toggle.onclick = async () => {
    plan.hidden = !plan.hidden;
    toggle.ariaPressed = String(!plan.hidden);
    if (plan.hidden) return;
    plan.textContent = "Planning…";
    const answer = api.client.explain({ [name]: member });
    plan.textContent = await answer.then((plans) => plans[name] ?? "", sentence);
  };
  /** @param {Notice[]} notices */
  function advise(notices) {
    advice.replaceChildren(...notices.map(({ message }) => element("li", sentence(message))));
  }
  /** @type {MemberResult | undefined} */
  let shown;
  /** @param {MemberResult} result */
  function showRows(result) {
    if (result !== shown && advice.hasChildNodes()) onDoubt();
    shown = result;
    show(result);
  }
  return { show: showRows, advise };
}
