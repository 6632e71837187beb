// The latest output frame of one creator.
import { makeOverrideAction } from "/actions.js";
import { getElement, setText } from "/dom.js";
import { sendRequest } from "/session.js";

// Counts the selections, so that a response for an earlier one is dropped.
let selectionCount = 0;

const getCreator = () => getElement("creator").value.trim();

// `bytes` is a binary PGM image.
function drawPicture(bytes) {
  const [width, height] = new TextDecoder().decode(bytes.subarray(0, 20)).split(/\s/).slice(1, 3).map(Number);
  const image = new ImageData(width, height);
  bytes.subarray(-width * height).forEach((sample, index) => {
    image.data.fill(sample, 4 * index, 4 * index + 3);
    image.data[4 * index + 3] = 255;
  });
  Object.assign(getElement("picture"), { width, height }).getContext("2d").putImageData(image, 0, 0);
}

function clearPicture(caption) {
  Object.assign(getElement("picture"), { width: 16, height: 16 });
  setText("picture-caption", caption);
}

function startSelection() {
  ++selectionCount;
  clearPicture(getCreator() ? "Waiting for a frame." : "Enter the ID of a live creator.");
  getElement("force-black").disabled = !getCreator();
}

export const hasSelection = () => selectionCount > 1 || Boolean(getCreator());

export function selectCreator(creator) {
  getElement("creator").value = creator;
  startSelection();
}

export async function refreshPicture() {
  const selection = selectionCount;
  if (!getCreator()) {
    return;
  }
  try {
    const response = await sendRequest(`/v1/creators/${encodeURIComponent(getCreator())}/picture`);
    const bytes = new Uint8Array(await response.arrayBuffer());
    if (selection === selectionCount) {
      const reason = response.headers.get("x-black-reason");
      drawPicture(bytes);
      setText("picture-caption",
        `Frame ${response.headers.get("x-sequence-number")}: ${reason ? `black (${reason})` : "verified"}`);
    }
  } catch (error) {
    if (selection === selectionCount) {
      clearPicture(error.message);
    }
  }
}

startSelection();
getElement("creator").addEventListener("input", startSelection);
getElement("force-black").addEventListener("click", () => makeOverrideAction("force-black", getCreator()).run());
