// Sends changes, and derives the outcome of an unanswered one from the lists.
// A request has a `description`, a `method` and a `path`. One for an override also has its `key` in the list, and a
// removal the `version` of the list that it was made from and the `fingerprint` in that list.
import { listUnknownRequests, showOutcome, showSuccess, UNKNOWN_OUTCOME_TEXT } from "/outcome.js";
import { fetchJson, sendRequest } from "/session.js";

// A change can wait for a relay's lease to expire.
const CHANGE_TIMEOUT_MS = 30000;
const PRECONDITION_FAILED_STATUS = 412;

const repeatedRequests = new Set();
let refreshTables = null;

// `callback` runs after each change, so that the buttons have the new version of the overrides.
export function setRefreshCallback(callback) {
  refreshTables = callback;
}

export const findOverrideVersion = ({ overrides, version }, key) =>
  overrides.find(({ kind, target }) => `${kind} ${target}` === key).version ?? version;

const fetchChange = async ({ method, path }) => (await sendRequest(path, { method, timeoutMs: CHANGE_TIMEOUT_MS })).json();

// With several cells, a version is a list such as "0:17,1:5". That of a request has the entry of one cell.
const parseVersions = (text) => text.split(",").map((entry) => entry.includes(":") ? entry.split(":") : ["0", entry]);

// A removal can apply only to the version that it names, so any later list decides its outcome.
function resolveRemoval(request, { version, fingerprints, is_complete: isComplete }) {
  const [[cell, requestVersion]] = parseVersions(request.version);
  if (BigInt(new Map(parseVersions(version)).get(cell) ?? 0) <= BigInt(requestVersion)) {
    return;
  }
  if (request.key in fingerprints) {
    showOutcome(request, "refused", fingerprints[request.key] === request.fingerprint ?
      "NOT done, because other overrides changed meanwhile. Repeat it in the list of overrides." :
      "NOT done, because another operator has set this override since. It stays in force.");
  } else if (isComplete) {
    showSuccess(request, "done; the list of overrides no longer has it.");
  }
}

// A listed override may not have reached every relay. The repetition has the same override_id, so it waits for that
// and applies at most once.
async function resolveAddition(request, { fingerprints }) {
  if (!(request.key in fingerprints) || repeatedRequests.has(request)) {
    return;
  }
  showOutcome(request, "unknown", "in the list of overrides, but NOT confirmed by every relay yet.");
  repeatedRequests.add(request);
  const body = await fetchChange(request).catch(() => null);
  await refreshTables();
  repeatedRequests.delete(request);
  if (body && listUnknownRequests().includes(request)) {
    showSuccess(request, body.is_set ? "done." : "done, but another operator has removed it since.");
  }
}

export function resolveUnknownChanges(overview, overrideList) {
  for (const request of listUnknownRequests()) {
    if (request.node) {
      const isListed = overview.missing_nodes.some(({ role, name }) => `${role} ${name}` === request.node);
      if (overview.admission && !overview.missing_cells?.length && !isListed) {
        showSuccess(request, "done; it is no longer reported as missing.");
      }
    } else if (overrideList.fingerprints) {
      (request.method === "PUT" ? resolveAddition : resolveRemoval)(request, overrideList);
    }
  }
}

// `makeUndo` gets the response's body, and returns the function that undoes the change, if there is one.
// `describeSuccess` may return a replacement for "done.". `outageAdvice` follows an unknown outcome.
// `repeatRemoval` gets the list's version if only other overrides have changed since that of `request`.
export async function sendChange(request, { makeUndo, describeSuccess, repeatRemoval, outageAdvice = "" } = {}) {
  showOutcome(request, "pending", "in progress.");
  try {
    const body = await fetchChange(request);
    await refreshTables();
    showSuccess(request, describeSuccess?.(), makeUndo?.(body));
  } catch (error) {
    const list = error.status === PRECONDITION_FAILED_STATUS ?
      await fetchJson("/v1/overrides?partial=true").catch(() => null) : null;
    if (repeatRemoval && list && list.fingerprints[request.key] === request.fingerprint) {
      await repeatRemoval(findOverrideVersion(list, request.key));
      return;
    }
    if (error.status < 500) {
      showOutcome(request, "refused", `NOT done, because ${error.message}.`);
    } else {
      showOutcome(request, "unknown", `NOT confirmed, because ${error.message}. ${UNKNOWN_OUTCOME_TEXT}${outageAdvice}`);
    }
    if (list) {
      resolveRemoval(request, list);
    }
  }
}
