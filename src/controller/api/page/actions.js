// Overrides, with confirmation and undo.
import { sendChange } from "/changes.js";
import { getElement, setText } from "/dom.js";
import { createOverrideId, isOwnOverride } from "/outcome.js";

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
const FOREIGN_OVERRIDE_TEXT = " Another operator, page or command has set this override.";
const MAX_REMOVAL_ATTEMPT_COUNT = 10;

let readyRelayNames = [];
let relayCells = new Map();

export function setReadyRelays(names, relays) {
  relayCells = new Map(relays.map((relay) => [relay.node_name, relay.cell]));
  readyRelayNames = names;
}

const isLastRelayDrain = (kind, target) => kind === "drain-relay" &&
  readyRelayNames?.every((name) => name === target || relayCells.get(name) !== relayCells.get(target));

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

const makeOverridePath = (kind, target) => `/v1/${fillTemplate(OVERRIDES[kind].path, encodeURIComponent(target))}`;

// It fails if the overrides have changed since `version`, so it cannot remove one that was set later. It is then
// repeated for the newer version, if that has the same `fingerprint`.
const removeOverride = (kind, target, { version, fingerprint }, attemptCount = 1) => sendChange({
  description: `Undo ${kind} ${target}`, method: "DELETE", key: `${kind} ${target}`, version, fingerprint,
  path: `${makeOverridePath(kind, target)}?expected_version=${version}`,
}, {
  repeatRemoval: attemptCount < MAX_REMOVAL_ATTEMPT_COUNT &&
    ((newVersion) => removeOverride(kind, target, { version: newVersion, fingerprint }, attemptCount + 1)),
});

function setOverride(kind, target) {
  const overrideId = createOverrideId();
  // The list has a creator ID without leading zeros.
  const listedTarget = kind === "force-black" ? target.replace(/^0+(?=.)/, "") : target;
  return sendChange({
    description: `${kind} ${target}`, method: "PUT", key: `${kind} ${listedTarget}`,
    path: `${makeOverridePath(kind, target)}?override_id=${overrideId}`,
  }, {
    makeUndo: ({ undo_version: version, target: storedTarget }) =>
      version ? () => removeOverride(kind, storedTarget, { version, fingerprint: overrideId }) : null,
    describeSuccess: () => isLastRelayDrain(kind, target) ? `set, but ${LAST_RELAY_TEXT}` : undefined,
    outageAdvice: kind === "force-black" ?
      ` The command "privacy-relay admin force-black ${target}" also works without the controllers and the store.` : "",
  });
}

// Returns the button that sets the override. With `entry`, the `version` of a list that has the override and its
// `fingerprint` there, the button removes it.
export function makeOverrideAction(kind, target, entry = null) {
  const isSet = entry !== null;
  const { label, effect, undoEffect } = OVERRIDES[kind];
  const text = isSet ? `Undo ${label.toLowerCase()}` : label;
  return {
    key: kind,
    text,
    async run() {
      const setEffect = isLastRelayDrain(kind, target) ? `Relay * will be drained, but ${LAST_RELAY_TEXT}` : effect;
      const warning = isSet && !isOwnOverride(entry.fingerprint) ? FOREIGN_OVERRIDE_TEXT : "";
      if (await askForConfirmation(fillTemplate(isSet ? undoEffect : setEffect, target) + warning, text)) {
        await (isSet ? removeOverride(kind, target, entry) : setOverride(kind, target));
      }
    },
  };
}

export const makeForgetAction = ({ role, name }) => ({
  key: "forget",
  text: "Forget",
  async run() {
    if (await askForConfirmation(`The ${role} ${name} will no longer be reported as missing.`, "Forget")) {
      await sendChange({
        description: `Forget ${name}`, method: "DELETE", node: `${role} ${name}`,
        path: `/v1/missing-nodes/${role}/${encodeURIComponent(name)}`,
      });
    }
  },
});
