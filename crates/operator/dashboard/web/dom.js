// Builds elements. Strings only ever become text nodes, so no name can become markup.

/** @typedef {Node | string} Child */

/** Longer lists show their most urgent rows, and their full count in the heading. */
export const MAX_ROWS = 100;

/** @type {WeakMap<Element, () => void>} */
const clickHandlers = new WeakMap();

document.addEventListener("click", ({ target }) => {
  const pressed = target instanceof Element && target.closest("button");
  if (pressed) clickHandlers.get(pressed)?.();
});

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} tag @param {string} className @param {Child[]} children */
export function html(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {string} tag @param {Record<string, string | number>} attributes @param {Child[]} children */
export function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  setAttributes(element, attributes);
  element.append(...children);
  return element;
}

/** @param {Element} element @param {Record<string, string | number>} attributes */
export function setAttributes(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) {
    if (element.getAttribute(name) !== String(value)) element.setAttribute(name, String(value));
  }
}

/** @param {() => void} onClick @param {string} className @param {Child[]} children */
export function button(onClick, className, ...children) {
  const element = html("button", className, ...children);
  clickHandlers.set(element, onClick);
  return element;
}

/** Says what an element stands for, so that a refresh never gives it another meaning. */
export function keyed(/** @type {unknown} */ key, /** @type {HTMLElement} */ element) {
  element.dataset.key = JSON.stringify(key);
  return element;
}

/** Nodes by their keys. One without is known by its place among its kind. @param {Iterable<Node>} nodes */
function byKey(nodes) {
  const seen = new Map();
  return new Map(
    [...nodes].map((node) => {
      const kind = `${node.nodeName} ${node instanceof HTMLElement ? (node.dataset.key ?? "") : ""}`;
      seen.set(kind, (seen.get(kind) ?? 0) + 1);
      return [`${kind} ${seen.get(kind)}`, node];
    }),
  );
}

/**
 * Gives `parent` these children, reusing those it has, so that a refresh keeps the focus, the scroll
 * position and a click in progress. A list keeps its order while the user is in it.
 * @param {Element} parent @param {Node[]} children
 */
export function show(parent, children) {
  const [olds, news] = [byKey(parent.childNodes), byKey(children)];
  const isHeld = parent.matches("ul:has(button):is(:hover, :focus-within)");
  for (const [key, old] of olds) {
    const fresh = news.get(key);
    if (old instanceof Element && fresh instanceof Element) adopt(old, fresh);
    else if (fresh) {
      // Setting it would end a selection of the text.
      if (old.nodeValue !== fresh.nodeValue) old.nodeValue = fresh.nodeValue;
    } else if (isHeld && old instanceof Element && old.matches(":has(:focus-visible)"))
      old.className = "gone";
    else parent.removeChild(old);
  }
  let next = parent.firstChild;
  for (const [key, fresh] of news) {
    const node = olds.get(key) ?? fresh;
    if (node === next) next = next.nextSibling;
    else if (!isHeld) parent.insertBefore(node, next);
    else if (node === fresh) parent.append(node);
  }
}

/** @param {Element} old @param {Element} fresh */
function adopt(old, fresh) {
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) {
    // The page's security policy allows styles through this property only.
    if (name === "style") /** @type {HTMLElement} */ (old).style.cssText = value;
    else setAttributes(old, { [name]: value });
  }
  const onClick = clickHandlers.get(fresh);
  if (onClick) clickHandlers.set(old, onClick);
  show(old, [...fresh.childNodes]);
}

/** @param {[label: string, value: string, className?: string][]} items */
export function figures(items) {
  const figure = items.map(([label, value, tone]) =>
    html("div", "", html("dt", "", label), html("dd", tone ?? "", value)),
  );
  return html("dl", "", ...figure);
}

/** @param {string} title @param {Child} [aside] */
export const heading = (title, aside = "") =>
  html("h2", "", html("span", "", title), html("span", "", aside));

/** @param {string} text @param {string} [className] */
export const span = (text, className = "") => html("span", className, text);

/** @param {string} text */
export const hint = (text) => html("p", "hint", text);

/** @param {unknown} key @param {HTMLElement[]} rows Each is `keyed`. @param {string} otherwise */
export function list(key, rows, otherwise) {
  const items = rows.map((row) => keyed(row.dataset.key, html("li", "", row)));
  return items.length ? keyed(key, html("ul", "", ...items)) : hint(otherwise);
}

/** @param {number} share @param {string} tone */
export function bar(share, tone) {
  const fill = html("i", "");
  fill.style.width = `${Math.round(100 * Math.min(share, 1))}%`;
  return html("span", `bar ${tone}`, fill);
}
