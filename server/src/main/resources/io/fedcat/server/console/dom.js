// The only way into the page. Strings become text nodes, so no name from the catalog can become markup.

const builder = create => (tag, attributes, ...children) => {
  const [name, ...classes] = tag.split('.');
  const element = create(name);
  element.classList.add(...classes);
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, value);
  element.append(...children.flat(Infinity).filter(child => child != null && child !== false));
  return element;
};

/** `html('p.note', {}, 'text')`. Children may be nested lists, and null and false are left out. */
export const html = builder(name => document.createElement(name));
export const svg = builder(name => document.createElementNS('http://www.w3.org/2000/svg', name));

/** Makes `shown` look like `wanted`. What is unchanged stays, and keeps its selection, focus and typed text. */
export function patch(shown, wanted) {
  if (shown.isEqualNode(wanted)) return;
  if (shown.nodeName !== wanted.nodeName || shown.nodeType !== Node.ELEMENT_NODE) {
    shown.replaceWith(wanted);
    return;
  }
  shown.getAttributeNames().filter(name => !wanted.hasAttribute(name)).forEach(name => shown.removeAttribute(name));
  for (const {name, value} of wanted.attributes) shown.setAttribute(name, value);
  const old = [...shown.childNodes];
  const children = [...wanted.childNodes];
  children.forEach((child, i) => (old[i] ? patch(old[i], child) : shown.append(child)));
  old.slice(children.length).forEach(child => child.remove());
}
