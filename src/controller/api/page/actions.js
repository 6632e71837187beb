// Overrides, with confirmation and undo.
import { getElement, setText } from "/dom.js";
import { showConfirmedChange, showUnconfirmedChange, UNKNOWN_OUTCOME_TEXT } from "/outcome.js";
import { sendRequest } from "/session.js";

// A change can wait for a relay's lease to expire.
const CHANGE_TIMEOUT_MS = 30000;
const PRECONDITION_FAILED_STATUS = 412;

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

const LAST_RELAY_TEXT = "no other relay is ready, so this one keeps its streams, and new streams are refused.";

let refreshTables = null;
let readyRelayNames = [];

export function setReadyRelays(names) {
  readyRelayNames = names;
}

const isLastRelayDrain = (kind, target) => kind === "drain-relay" && readyRelayNames?.every((name) => name === target);

// `callback` runs after each change, so that the buttons have the new version of the overrides.
export function setRefreshCallback(callback) {
  refreshTables = callback;
}

// Replaces "*". A function as the replacement keeps "$" in `value` literal.
const fillTemplate = (template, value) => template.replace("*", () => value);

function askForConfirmation(question, label) {
  const dialog = getElement("confirmation");
  setText("question", question);
  setText("confirm", label);
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => { dialog.onclose = () => resolve(dialog.returnValue === "confirm"); });
}

// `makeUndo` gets the response's body, and returns the function that undoes the change, if there is one.
// `describeSuccess` may return a replacement for "done.". `outageAdvice` follows an unknown outcome.
async function sendChange(description, method, path, { makeUndo, describeSuccess, outageAdvice = "" } = {}) {
  showUnconfirmedChange(description);
  try {
    const body = await (await sendRequest(path, { method, timeoutMs: CHANGE_TIMEOUT_MS })).json();
    await refreshTables();
    showConfirmedChange(description, makeUndo?.(body), describeSuccess?.());
  } catch (error) {
    const advice = error.status === PRECONDITION_FAILED_STATUS ? "Check the list of overrides, and undo it there." :
      error.status < 500 ? "" : UNKNOWN_OUTCOME_TEXT + outageAdvice;
    showUnconfirmedChange(description, `NOT confirmed, because ${error.message}. ${advice}`);
  }
}

const makeOverridePath = (kind, target) => `/v1/${fillTemplate(OVERRIDES[kind].path, encodeURIComponent(target))}`;

// It fails if the overrides have changed since `version`, so it cannot remove one that was set later.
const removeOverride = (kind, target, version) =>
  sendChange(`Undo ${kind} ${target}`, "DELETE", `${makeOverridePath(kind, target)}?expected_version=${version}`);

const setOverride = (kind, target) => sendChange(`${kind} ${target}`, "PUT", makeOverridePath(kind, target), {
  makeUndo: ({ undo_version: version }) => version ? () => removeOverride(kind, target, version) : null,
  describeSuccess: () => isLastRelayDrain(kind, target) ? `set, but ${LAST_RELAY_TEXT}` : undefined,
  outageAdvice: kind === "force-black" ?
    ` The command "privacy-relay admin force-black ${target}" also works without the controllers and the store.` : "",
});

// Returns the button that sets the override. With `version`, the version of a list that has the override, the button
// removes it.
export function makeOverrideAction(kind, target, version = null) {
  const isSet = version !== null;
  const { label, effect, undoEffect } = OVERRIDES[kind];
  const text = isSet ? `Undo ${label.toLowerCase()}` : label;
  return {
    key: kind,
    text,
    async run() {
      const setEffect = isLastRelayDrain(kind, target) ? `Relay * will be drained, but ${LAST_RELAY_TEXT}` : effect;
      if (await askForConfirmation(fillTemplate(isSet ? undoEffect : setEffect, target), text)) {
        await (isSet ? removeOverride(kind, target, version) : setOverride(kind, target));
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
