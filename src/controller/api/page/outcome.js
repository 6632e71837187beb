// The outcomes of changes. One that has not succeeded stays until it does or is dismissed, also after a reload.
import { getElement, setText } from "/dom.js";

export const UNKNOWN_OUTCOME_TEXT = "It may still apply.";
const MAX_OVERRIDE_ID_COUNT = 32;

// By description. Each has the `request`, a `text`, and a `state`: "pending", "refused" or "unknown".
const changes = new Map();
// Of this page's recent requests. An override that one request alone has set has that ID as its fingerprint.
let overrideIds = [];

export const exportOutcomes = () => JSON.stringify({ changes: [...changes], overrideIds });

function renderOutcomes(confirmedLines = [], undoChange = null) {
  const lines = [...changes].map(([description, { text }]) => `${description}: ${text}`).concat(confirmedLines);
  sessionStorage.outcomes = exportOutcomes();
  getElement("outcome").hidden = !lines.length;
  setText("outcome-text", lines.join("\n"));
  Object.assign(getElement("undo"), { hidden: !undoChange, onclick: undoChange });
}

// `text` is from exportOutcomes() of an earlier page, whose responses are lost.
export function importOutcomes(text) {
  const outcomes = JSON.parse(text);
  overrideIds = outcomes.overrideIds;
  for (const [description, change] of outcomes.changes) {
    changes.set(description, change.state !== "pending" ? change :
      { ...change, state: "unknown", text: `NOT confirmed before this page was loaded. ${UNKNOWN_OUTCOME_TEXT}` });
  }
  renderOutcomes();
}

export function createOverrideId() {
  overrideIds = [String(crypto.getRandomValues(new BigUint64Array(1))[0]), ...overrideIds].slice(0, MAX_OVERRIDE_ID_COUNT);
  return overrideIds[0];
}

export const isOwnOverride = (fingerprint) => overrideIds.includes(fingerprint);

export const listUnknownRequests = () =>
  [...changes.values()].filter(({ state }) => state === "unknown").map(({ request }) => request);

export function showOutcome(request, state, text) {
  const previous = changes.get(request.description);
  if (previous?.request !== request || previous.state !== state || previous.text !== text) {
    changes.set(request.description, { request, state, text });
    renderOutcomes();
  }
}

export function showSuccess({ description }, text = "done.", undoChange = null) {
  changes.delete(description);
  renderOutcomes([`${description}: ${text}`], undoChange);
}

getElement("dismiss").addEventListener("click", () => {
  for (const [description, { state }] of changes) {
    if (state !== "pending") {
      changes.delete(description);
    }
  }
  renderOutcomes();
  getElement("outcome").hidden = true;
});
