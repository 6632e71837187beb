// Overrides, with confirmation and undo.
import { getElement, setText } from "/dom.js";
import { sendRequest } from "/session.js";

// A change can wait for a relay's lease to expire.
const CHANGE_TIMEOUT_MS = 30000;

const OVERRIDES = {
  "force-black": {
    label: "Force black", path: "creators/*/black", effect: "Viewers of creator * will get black frames.",
    undoEffect: "Viewers will see creator * again.",
  },
  "quarantine-worker": {
    label: "Quarantine", path: "workers/*/quarantine", effect: "Worker * will get no frames, whatever its canaries show.",
    undoEffect: "Worker * will receive unblurred frames again if it passes its canaries.",
  },
  "drain-worker": {
    label: "Drain", path: "workers/*/drain", effect: "Worker * will finish its frames and get no more.",
    undoEffect: "Worker * will receive frames again.",
  },
  "drain-relay": {
    label: "Drain", path: "relays/*/drain", effect: "Relay * will hand its streams to other relays.",
    undoEffect: "Relay * will receive streams again.",
  },
};

// Replaces "*". A function as the replacement keeps "$" in `value` literal.
const fillTemplate = (template, value) => template.replace("*", () => value);

function showOutcome(text, undoChange = null) {
  getElement("outcome").hidden = false;
  setText("outcome-text", text);
  Object.assign(getElement("undo"), { hidden: !undoChange, onclick: undoChange });
}

function askForConfirmation(question, label) {
  const dialog = getElement("confirmation");
  setText("question", question);
  setText("confirm", label);
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => { dialog.onclose = () => resolve(dialog.returnValue === "confirm"); });
}

async function sendChange(description, method, path, undoChange) {
  showOutcome(`${description}: in progress.`);
  try {
    await sendRequest(path, { method, timeoutMs: CHANGE_TIMEOUT_MS });
    showOutcome(`${description}: done.`, undoChange);
  } catch (error) {
    showOutcome(`${description}: NOT confirmed, because ${error.message}.`);
  }
}

function changeOverride(kind, target, isSet) {
  const path = `/v1/${fillTemplate(OVERRIDES[kind].path, encodeURIComponent(target))}`;
  return sendChange(`${isSet ? "" : "Undo "}${kind} ${target}`, isSet ? "PUT" : "DELETE", path,
    isSet ? () => changeOverride(kind, target, false) : null);
}

// Returns the button that sets the override, or that removes it if `isSet`.
export function makeOverrideAction(kind, target, isSet) {
  const { label, effect, undoEffect } = OVERRIDES[kind];
  const text = isSet ? `Undo ${label.toLowerCase()}` : label;
  return {
    key: kind,
    text,
    async run() {
      if (await askForConfirmation(fillTemplate(isSet ? undoEffect : effect, target), text)) {
        await changeOverride(kind, target, !isSet);
      }
    },
  };
}

export const makeForgetAction = ({ role, name }) => ({
  key: "forget",
  text: "Forget",
  async run() {
    if (await askForConfirmation(`The ${role} ${name} will no longer be reported as missing.`, "Forget")) {
      await sendChange(`Forget ${name}`, "DELETE", `/v1/missing-nodes/${role}/${encodeURIComponent(name)}`);
    }
  },
});

getElement("dismiss").addEventListener("click", () => { getElement("outcome").hidden = true; });
