// Builds elements. Strings only ever become text nodes, so no name can become markup.

/** @typedef {Node | string} Child */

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

/**
 * Gives `parent` these children, reusing those it has, so that a refresh keeps the focus, the scroll
 * position and a click in progress.
 * @param {Element} parent @param {Node[]} children
 */
export function show(parent, children) {
  children.forEach((fresh, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(fresh);
    else if (old instanceof Element && fresh instanceof Element && old.tagName === fresh.tagName)
      adopt(old, fresh);
    else if (!old.isEqualNode(fresh)) old.replaceWith(fresh);
  });
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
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

/** @param {string} title @param {string} [aside] */
export const heading = (title, aside = "") =>
  html("h2", "", html("span", "", title), html("span", "", aside));
