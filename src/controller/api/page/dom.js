// Names come from the nodes, so they enter the document only through textContent and attributes.
export const getElement = (id) => document.getElementById(id);
export const createElement = (tag, properties) => Object.assign(document.createElement(tag), properties);
export const formatInteger = (value) => Math.round(value).toLocaleString("en-US");

// Unchanged text is left alone, so that a selection survives and a screen reader does not repeat it.
export function setText(element, text) {
  const target = typeof element === "string" ? getElement(element) : element;
  if (target.textContent !== String(text)) {
    target.textContent = text;
  }
}

// Gives `parent` one child for each item. A child is reused for the item with the same `key`, and is moved only if
// its position has changed, so that a refresh does not take the keyboard focus away.
export function renderList(parent, items, tag, renderItem) {
  const keys = new Set(items.map((item) => item.key));
  [...parent.children].filter((child) => !keys.has(child.dataset.key)).forEach((child) => child.remove());
  const children = new Map([...parent.children].map((child) => [child.dataset.key, child]));
  const focusedElement = document.activeElement;
  let nextChild = parent.firstElementChild;
  for (const item of items) {
    const child = children.get(item.key) ?? createElement(tag);
    children.delete(item.key);
    child.dataset.key = item.key;
    if (child === nextChild) {
      nextChild = child.nextElementSibling;
    } else {
      parent.insertBefore(child, nextChild);
    }
    renderItem(child, item);
  }
  if (focusedElement !== document.activeElement && focusedElement.isConnected) {
    focusedElement.focus({ preventScroll: true });
  }
}
