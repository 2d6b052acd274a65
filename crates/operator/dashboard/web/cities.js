// A large network is shown one city at a time.

import { byId } from "./dom.js";

/** Shows the city that holds this node. @param {number} node */
export function openCity(node) {
  location.search = `city=${node}`;
}

/** @param {Overview} overview */
export function showCities({ nodes }) {
  const menu = /** @type {HTMLSelectElement} */ (byId("city"));
  const cities = [...new Set(nodes.map(({ city }) => city))];
  const shown = nodes.find(({ state }) => state !== "elsewhere")?.city;
  // Replacing the options would close the menu.
  const shape = String([shown, cities]);
  if (menu.dataset.shape === shape) return;
  menu.dataset.shape = shape;
  menu.hidden = cities.length < 2;
  menu.replaceChildren(
    ...cities.map((id) => new Option(`around ${nodes[id].name}`, String(id), false, id === shown)),
  );
  menu.onchange = () => openCity(Number(menu.value));
}
