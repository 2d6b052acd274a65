// The network map. A link's colour is its pool level, and its width the key that flows over it.

import { byId, setAttributes, show, svg } from "./dom.js";
import * as format from "./format.js";

/** From a pool of 1 s to one of 100 s, on a log scale. */
const RAMP = ["#ff7a59", "#f5b942", "#b5d96b", "#38d6c0", "#3f9fe8"];
const MARGIN = { side: 44, top: 34, bottom: 66 };
const LABEL_CELL = { width: 8, height: 12 };
/** In pixels, in the bold type of a selected node. */
const WIDE_LETTER = 8;
/** A press that moves further than this is a drag, not a click. */
const DRAG_PIXELS = 4;
/** More troubled nodes than this are not enlarged, since they would hide one another. */
const MAX_STANDING = 30;
const IDLE_KBPS = 0.001;

/** @param {LinkView} link */
function poolColour(link) {
  const seconds = format.secondsOf(link.pool_bytes, link.nominal_kbps);
  const place = Math.min(Math.max(Math.log10(seconds) / 2, 0), 0.999) * (RAMP.length - 1);
  const low = Math.floor(place);
  return `color-mix(in oklab, ${RAMP[low]}, ${RAMP[low + 1]} ${Math.round((place - low) * 10) * 10}%)`;
}

/** Nodes that were all left at one place go on a circle. @param {NodeView[]} nodes @returns {Point[]} */
function places(nodes) {
  const hasPlaces = new Set(nodes.map((node) => String(node.at_km))).size > 1;
  return nodes.map(({ at_km: [x, y] }, index) => {
    const angle = (2 * Math.PI * index) / nodes.length;
    return hasPlaces ? [x, -y] : [-Math.cos(angle), Math.sin(angle)];
  });
}

export class NetworkMap {
  #box = byId("map");
  #onSelect;
  /** Changes when nodes or links do. */
  #shape = "";
  /** @type {Map<string, number>} */
  #ids = new Map();
  /** @type {{view: NodeView, at: Point, element: SVGElement}[]} */
  #nodes = [];
  /** @type {{view: LinkView, ends: number[], element: SVGElement}[]} */
  #links = [];
  /** @type {Subject} */
  #selected = [];
  /** @type {Route | undefined} */
  #route;
  /** The nodes of masters that are going without. @type {Set<number>} */
  #unserved = new Set();
  /** Pixels are `place * scale + offset`. */
  #camera = { scale: 1, x: 0, y: 0 };
  /** The user has not moved away from the view of the whole network. */
  #isWhole = true;
  #typicalLinkKm = 1;
  #frame = 0;
  #dragged = 0;

  /** @param {(subject: Subject) => void} onSelect */
  constructor(onSelect) {
    this.#onSelect = onSelect;
    byId("ramp").style.background = `linear-gradient(to right, ${RAMP})`;
    const zoomCentre = (/** @type {number} */ factor) =>
      this.#zoom(factor, this.#box.clientWidth / 2, this.#box.clientHeight / 2);
    byId("zoom-in").onclick = () => zoomCentre(1.6);
    byId("zoom-out").onclick = () => zoomCentre(1 / 1.6);
    byId("zoom-fit").onclick = () => this.#fit();
    this.#box.onwheel = (event) => {
      event.preventDefault();
      const { left, top } = this.#box.getBoundingClientRect();
      this.#zoom(Math.exp(-event.deltaY / 400), event.clientX - left, event.clientY - top);
    };
    this.#box.onpointerdown = () => {
      this.#dragged = 0;
    };
    this.#box.onpointermove = ({ buttons, movementX, movementY }) => {
      if (buttons !== 1) return;
      this.#dragged += Math.hypot(movementX, movementY);
      this.#isWhole = false;
      this.#move({ ...this.#camera, x: this.#camera.x + movementX, y: this.#camera.y + movementY });
    };
    this.#box.onclick = ({ target }) => target === this.#box && this.#clicked([]);
    byId("alarm-layer").onclick = ({ target }) => {
      const index = target instanceof Element && target.closest(".badge")?.getAttribute("data-link");
      if (index) this.#clicked(this.#links[Number(index)].view.ends);
    };
    new ResizeObserver(() => (this.#isWhole ? this.#fit() : this.#move(this.#camera))).observe(this.#box);
  }

  /** @param {Overview} overview @param {Subject} selected @param {Route | undefined} route */
  update({ nodes, links, refused }, selected, route) {
    this.#unserved = new Set(refused.groups.map((group) => group.nodes[0]));
    const shape = JSON.stringify([
      nodes.map((node) => [node.name, node.at_km, node.city]),
      links.map((link) => link.ends),
    ]);
    if (shape !== this.#shape) this.#build(nodes, links);
    [this.#shape, this.#selected, this.#route] = [shape, selected, route];
    for (const [index, node] of this.#nodes.entries()) node.view = nodes[index];
    for (const [index, link] of this.#links.entries()) link.view = links[index];
    this.#move(this.#camera);
  }

  /** Zooms in on these nodes, unless they can be made out already. @param {number[]} ids */
  reveal(ids) {
    const points = ids.map((id) => this.#nodes[id].at);
    const isClear = this.#camera.scale * this.#typicalLinkKm > 30;
    if (points.length && !(isClear && ids.every((id) => this.#isVisible(this.#pixel(id))))) {
      this.#fit(points, 110 / this.#typicalLinkKm);
    }
  }

  /** @param {NodeView[]} nodes @param {LinkView[]} links */
  #build(nodes, links) {
    const isFirst = this.#nodes.length === 0;
    this.#ids = new Map(nodes.map((node, id) => [node.name, id]));
    this.#nodes = places(nodes).map((at, id) => {
      const view = nodes[id];
      const element = svg(
        "g",
        {},
        svg("circle", {}),
        svg("text", {}, view.name),
        svg("title", {}, view.name),
        svg("circle", { class: "cover" }),
      );
      element.onclick = () => this.#clicked([view.name]);
      return { view, at, element };
    });
    this.#links = links.map((view) => {
      const lines = ["target", "wire"].map((name) => svg("line", { class: name }));
      const element = svg("g", {}, ...lines, svg("title", {}, format.subject(view.ends)));
      element.onclick = () => this.#clicked(view.ends);
      return { view, ends: view.ends.map((name) => this.#ids.get(name) ?? 0), element };
    });
    byId("node-layer").replaceChildren(...this.#watched().map((node) => node.element));
    byId("link-layer").replaceChildren(...this.#links.map((link) => link.element));
    const lengths = this.#links.map(({ ends }) => {
      const [a, b] = ends.map((id) => this.#nodes[id].at);
      return Math.hypot(a[0] - b[0], a[1] - b[1]);
    });
    this.#typicalLinkKm = lengths.sort((a, b) => a - b)[lengths.length >> 1] || 1;
    if (isFirst) this.#fit();
  }

  /** @param {Subject} subject */
  #clicked(subject) {
    if (this.#dragged < DRAG_PIXELS) this.#onSelect(subject);
  }

  #watched() {
    return this.#nodes.filter(({ view }) => view.state !== "elsewhere");
  }

  #fit(points = this.#watched().map((node) => node.at), maxScale = 1e6) {
    if (!points.length) return;
    this.#isWhole = points.length === this.#watched().length;
    const [[left, right], [top, bottom]] = [0, 1].map((axis) => {
      const values = points.map((point) => point[axis]);
      return [Math.min(...values), Math.max(...values)];
    });
    const width = this.#box.clientWidth - 2 * MARGIN.side;
    const height = this.#box.clientHeight - MARGIN.top - MARGIN.bottom;
    const scale = Math.min(width / (right - left), height / (bottom - top), maxScale);
    const x = MARGIN.side + (width - scale * (left + right)) / 2;
    this.#move({ scale, x, y: MARGIN.top + (height - scale * (top + bottom)) / 2 });
  }

  /** @param {number} factor @param {number} atX @param {number} atY */
  #zoom(factor, atX, atY) {
    this.#isWhole = false;
    const { scale, x, y } = this.#camera;
    this.#move({ scale: scale * factor, x: atX + (x - atX) * factor, y: atY + (y - atY) * factor });
  }

  /** @param {{scale: number, x: number, y: number}} camera */
  #move(camera) {
    this.#camera = camera;
    cancelAnimationFrame(this.#frame);
    this.#frame = requestAnimationFrame(() => {
      // Marks shrink with the links, so that a large network does not become a blot.
      const size = Math.min(Math.max((camera.scale * this.#typicalLinkKm) / 60, 0.12), 1.2);
      const pixels = this.#nodes.map((_, id) => this.#pixel(id));
      this.#drawNodes(pixels, size);
      this.#drawLinks(pixels, size);
      this.#drawRoute(pixels, size);
      this.#drawAlarms(pixels);
    });
  }

  /** @param {number} id @returns {Point} */
  #pixel(id) {
    const [{ scale, x, y }, { at }] = [this.#camera, this.#nodes[id]];
    return [Math.round((at[0] * scale + x) * 10) / 10, Math.round((at[1] * scale + y) * 10) / 10];
  }

  /** @param {Point} pixel */
  #isVisible([x, y]) {
    return x > 0 && y > 0 && x < this.#box.clientWidth && y < this.#box.clientHeight;
  }

  /** @param {Point[]} pixels @param {number} size */
  #drawNodes(pixels, size) {
    const width = this.#box.clientWidth;
    const busiest = Math.max(1, ...this.#nodes.map(({ view }) => view.issued_per_s));
    const ends = [this.#route?.from, this.#route?.to];
    const ailing = this.#nodes.map(
      ({ view }, id) => view.state === "catching-up" || view.refused_per_s > 0 || this.#unserved.has(id),
    );
    const troubled = this.#nodes.map(
      ({ view }, id) => ailing[id] || view.state === "unreachable" || view.covered === false,
    );
    const isCrowded = size < 0.5 && troubled.filter(Boolean).length > MAX_STANDING;
    byId("node-layer").classList.toggle("crowded", isCrowded);
    const marks = this.#nodes.map(({ view, element }, id) => {
      const isSelected = ends.includes(id) || this.#selected.includes(view.name);
      const stands = isSelected || (troubled[id] && !isCrowded);
      const least = stands ? 4 : troubled[id] ? 2 : 0;
      const radius = Math.max(least, size * (4 + 4 * Math.sqrt(view.issued_per_s / busiest)));
      // Later elements are drawn on top.
      if (stands && !element.matches(".stands")) element.parentNode?.append(element);
      const classes = [
        view.state,
        stands && "stands",
        isSelected && "selected",
        ailing[id] && "ailing",
        !view.issued_per_s && "quiet",
        view.covered !== null && (view.covered ? "covered" : "uncovered"),
      ];
      setAttributes(element, {
        class: ["node", ...classes.filter(Boolean)].join(" "),
        transform: `translate(${pixels[id]})`,
      });
      setAttributes(element.children[0], { r: radius.toFixed(1), "stroke-width": (1.5 * size).toFixed(1) });
      if (view.covered !== null) setAttributes(element.children[3], { r: (radius * 1.15 + 2.5).toFixed(1) });
      return { view, id, radius, rank: Number(isSelected) + Number(stands), label: element.children[1] };
    });
    // The most notable nodes are labelled first, and a label is left out if its space is taken.
    const taken = new Set();
    for (const { view, id, radius, rank, label } of marks.sort((a, b) => b.rank - a.rank)) {
      // A label moves inwards from the map's edge, while its node is in view.
      const [[x, y], half] = [pixels[id], (view.name.length * WIDE_LETTER) / 2 + 4];
      const centre = x > 0 && x < width ? Math.min(Math.max(x, half), width - half) : x;
      const cells = rank || size > 0.5 ? labelCells([centre, y], view.name) : undefined;
      const fits = cells?.every((cell) => !taken.has(cell));
      if (fits) for (const cell of cells ?? []) taken.add(cell);
      setAttributes(label, {
        x: Math.round(centre - x),
        y: -Math.round(radius + 4 + rank),
        display: fits ? "inline" : "none",
      });
    }
  }

  /** @param {Point[]} pixels @param {number} size */
  #drawLinks(pixels, size) {
    const fastest = Math.max(...this.#links.map(({ view }) => Math.max(view.spent_kbps, view.nominal_kbps)));
    for (const { view, ends, element } of this.#links) {
      const classes = [
        "link",
        format.isBroken(view) && "broken",
        format.isSame(view.ends, this.#selected) && "selected",
      ];
      setAttributes(element, { class: classes.filter(Boolean).join(" "), color: poolColour(view) });
      const [[x1, y1], [x2, y2]] = ends.map((id) => pixels[id]);
      const width = (0.6 + Math.max(size, 0.4) * (0.3 + (4.5 * view.spent_kbps) / fastest)).toFixed(1);
      setAttributes(element.children[0], { x1, y1, x2, y2 });
      setAttributes(element.children[1], { x1, y1, x2, y2, "stroke-width": width });
    }
  }

  /** @param {Point[]} pixels @param {number} size */
  #drawRoute(pixels, size) {
    const paths = this.#route?.paths ?? [];
    const total = paths.reduce((sum, [, bytes]) => sum + bytes, 0);
    const lines = paths.flatMap(([path, bytes]) => {
      const points = path.flatMap((id) => pixels[id] ?? []).join(" ");
      // It lies under the links, and is wider than any.
      const width = 5 + size * (6 + (5 * bytes) / total);
      const isDown = (/** @type {number} */ id) => id in this.#nodes && format.isDown(this.#nodes[id].view);
      if (this.#route?.hurt || path.some(isDown)) return [svg("polyline", { class: "hurt", points })];
      const isIdle = (this.#route?.demand_kbps ?? 0) < IDLE_KBPS;
      const bed = svg("polyline", { class: "bed", points, "stroke-width": width });
      return isIdle ? [bed] : [bed, svg("polyline", { class: "keys", points })];
    });
    show(byId("path-layer"), lines);
  }

  /** Above the paths and the same size at any zoom, so that nothing hides them. @param {Point[]} pixels */
  #drawAlarms(pixels) {
    const marks = this.#links.flatMap(({ view, ends }, index) => {
      if (!format.isBroken(view)) return [];
      const [[x1, y1], [x2, y2]] = ends.map((id) => pixels[id]);
      const badge = [svg("circle", { r: 7 }), svg("path", { d: "M-2.5-2.5l5 5m0-5l-5 5" })];
      const middle = `translate(${(x1 + x2) / 2},${(y1 + y2) / 2})`;
      badge.push(svg("title", {}, format.subject(view.ends)));
      return [
        svg("line", { x1, y1, x2, y2 }),
        ...(view.alarms.length
          ? [svg("g", { class: "badge", "data-link": index, transform: middle }, ...badge)]
          : []),
      ];
    });
    show(byId("alarm-layer"), marks);
  }
}

/** The cells of a coarse grid that a label covers. @param {Point} at @param {string} name */
function labelCells([x, y], name) {
  const columns = Math.ceil((name.length * 6.5) / LABEL_CELL.width) + 1;
  const [left, row] = [Math.round(x / LABEL_CELL.width - columns / 2), Math.floor(y / LABEL_CELL.height)];
  return Array.from({ length: columns * 2 }, (_, index) => `${left + (index >> 1)},${row + (index & 1)}`);
}
