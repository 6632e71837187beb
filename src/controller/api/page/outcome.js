// The outcomes of changes. One that is not confirmed stays until it succeeds or is dismissed.
import { getElement, setText } from "/dom.js";

export const UNKNOWN_OUTCOME_TEXT = "It may still apply; check the list of overrides, and repeat it if necessary.";
const IN_PROGRESS_TEXT = "in progress.";

// From the description of a change to its state.
const unconfirmedChanges = new Map();

function renderOutcomes(confirmedLines = [], undoChange = null) {
  const lines = [...unconfirmedChanges].map(([description, state]) => `${description}: ${state}`).concat(confirmedLines);
  getElement("outcome").hidden = !lines.length;
  setText("outcome-text", lines.join("\n"));
  Object.assign(getElement("undo"), { hidden: !undoChange, onclick: undoChange });
}

export const listUnconfirmedChanges = () => [...unconfirmedChanges.keys()];

export function showUnconfirmedChange(description, state = IN_PROGRESS_TEXT) {
  unconfirmedChanges.set(description, state);
  renderOutcomes();
}

export function showConfirmedChange(description, undoChange, state = "done.") {
  unconfirmedChanges.delete(description);
  renderOutcomes([`${description}: ${state}`], undoChange);
}

getElement("dismiss").addEventListener("click", () => {
  for (const [description, state] of unconfirmedChanges) {
    if (state !== IN_PROGRESS_TEXT) {
      unconfirmedChanges.delete(description);
    }
  }
  getElement("outcome").hidden = true;
});
