// Elements from plain calls. Text only ever becomes a text node, so no name or value can turn into markup.

const SVG_TAGS = new Set(["svg", "g", "path", "line", "rect", "text"]);
const HANDLERS = ["onclick", "oninput", "onkeydown", "onsubmit", "onpointerenter", "onpointermove", "onpointerleave"];

const nodes = (children) => children.flat(Infinity).filter((child) => child || child === 0);

/** `h("td.number", { title }, "7")`. Attributes and children that are null or false are left out. */
export function h(selector, ...rest) {
  const [tag, ...classes] = selector.split(".");
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  for (const [name, value] of Object.entries(rest[0]?.constructor === Object ? rest.shift() : {})) {
    if (HANDLERS.includes(name)) element[name] = value;
    else if (value != null && value !== false) set(element, name, value);
  }
  element.append(...nodes(rest));
  return element;
}

export const card = (title, aside, ...body) => h("section.card", h("h2", title, aside), body);

export const bar = (share, text, tone = "") => h(`span.bar.${tone}`, { style: `--share: ${Math.min(share, 1)}` }, text);

/** Makes `parent` hold these children. What is there is changed in place, so clicks, focus and scrolling survive. */
export function patch(parent, ...children) {
  const wanted = nodes(children).map((child) => (child instanceof Node ? child : new Text(child)));
  const held = [...parent.childNodes];
  held.slice(wanted.length).forEach((node) => node.remove());
  wanted.forEach((node, index) => (held[index] ? become(held[index], node) : parent.append(node)));
}

function become(old, fresh) {
  if (old.nodeName !== fresh.nodeName) return old.replaceWith(fresh);
  if (old instanceof Text) return void (old.data === fresh.data || (old.data = fresh.data));
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) if (old.getAttribute(name) !== value) set(old, name, value);
  for (const name of HANDLERS) old[name] = fresh[name];
  patch(old, [...fresh.childNodes]);
}

function set(element, name, value) {
  // The content security policy refuses the attribute, but not the property.
  if (name === "style") element.style.cssText = value;
  else element.setAttribute(name, value);
}
