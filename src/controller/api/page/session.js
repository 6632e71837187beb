// The admin token, requests to this controller, and the move to another controller.
import { getElement, setText } from "/dom.js";
import { exportOutcomes, importOutcomes } from "/outcome.js";

const REQUEST_TIMEOUT_MS = 2500;
const MAX_TOKEN_LENGTH = 2048;

export const hasToken = () => Boolean(sessionStorage.token);

export function showError(text) {
  setText("error", text);
  getElement("error").hidden = !text;
}

function findTokenError(token) {
  const invalidCharacter = token.match(/[^\w.-]/u);
  if (token.length > MAX_TOKEN_LENGTH) {
    return `The token has ${token.length} characters, but a valid one has at most ${MAX_TOKEN_LENGTH}.`;
  }
  return invalidCharacter ? `The token contains the character ${JSON.stringify(invalidCharacter[0])}, but a valid ` +
    "one has only letters, digits, dots, hyphens and underscores. Copy it again, without quotes." : "";
}

function signOut(message) {
  sessionStorage.removeItem("token");
  getElement("dashboard").hidden = true;
  getElement("login").hidden = false;
  getElement("token").focus();
  showError(message);
}

function signIn(token) {
  const error = findTokenError(token);
  getElement("token").value = "";
  if (!token || error) {
    signOut(error);
    return;
  }
  sessionStorage.token = token;
  getElement("login").hidden = true;
  showError("");
}

export async function sendRequest(path, { method = "GET", timeoutMs = REQUEST_TIMEOUT_MS } = {}) {
  const token = sessionStorage.token;
  if (!token) {
    throw Object.assign(new Error("the page has no valid token"), { status: 401 });
  }
  const response = await fetch(path, {
    method, headers: { Authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(timeoutMs),
  }).catch(() => { throw new Error(`the controller at ${location.host} does not answer`); });
  if (response.ok) {
    return response;
  }
  const { error } = await response.json().catch(() => ({ error: `HTTP status ${response.status}` }));
  // The response to a request with an earlier token says nothing about the present one.
  if ([401, 403].includes(response.status) && token === sessionStorage.token) {
    signOut(`The controller refused the token: ${error}. Enter a new one.`);
  }
  throw Object.assign(new Error(error), { status: response.status });
}

export const fetchJson = async (path) => (await sendRequest(path)).json();

export const makePageUrl = (address) => `https://${address}/#${new URLSearchParams([
  ["token", sessionStorage.token], ["search", getElement("search").value], ["creator", getElement("creator").value],
  ["outcomes", exportOutcomes()],
])}`;

// Loads the page from the first of `addresses` that answers. Does nothing if none does.
export async function moveToController(addresses) {
  const probeController = (address) => fetch(`https://${address}/healthz`,
    { mode: "no-cors", cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).then(() => address);
  const address = await Promise.any(addresses.map(probeController)).catch(() => null);
  if (address) {
    location.replace(makePageUrl(address));
  }
}

// The token is in the fragment, which a browser never sends, and is removed from the address bar.
function readFragment() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  getElement("search").value = parameters.get("search") ?? "";
  if (parameters.get("creator")) {
    Object.assign(getElement("creator"), { value: parameters.get("creator") }).dispatchEvent(new Event("input"));
  }
  signIn(parameters.get("token") ?? sessionStorage.token ?? "");
  history.replaceState(null, "", location.pathname);
  return parameters;
}

const outcomes = readFragment().get("outcomes") ?? sessionStorage.outcomes;
if (outcomes) {
  importOutcomes(outcomes);
}
addEventListener("hashchange", readFragment);
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(getElement("token").value.trim());
});
