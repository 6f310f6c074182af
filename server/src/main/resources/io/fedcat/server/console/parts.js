// The pieces that the pages are made of.
import {html} from './dom.js';

export const number = value => (typeof value === 'string' ? value : value.toLocaleString('en-US'));
export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? '' : 's'}`;

export function duration(ms) {
  const seconds = Math.max(0, Math.round(ms / 1000));
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

export const code = text => html('code', {}, text);
export const note = (...text) => html('p.note', {}, text);
export const badge = (tone, text) => html(`span.badge.${tone}`, {}, text);

/** A holder or author names itself. The principal is who its credential says it is. */
export const who = (name, principal) => [name, principal && html('span.note', {}, ` as ${principal}`)];

export const figure = (label, value) => html('div.figure', {}, html('b', {}, value), html('span', {}, label));

export const panel = (title, aside, ...content) =>
  html('section.panel', {'aria-label': title},
    html('header', {}, html('h2', {}, title), html('div.aside', {}, aside)), content);

const MOST_ROWS = 200;

/** A heading that ends in `#` is that of a column of numbers. */
export function grid(headings, rows, whenEmpty) {
  if (rows.length === 0) return note(whenEmpty);
  const cell = (tag, i, content) => html(headings[i].endsWith('#') ? `${tag}.numeric` : tag, {}, content);
  return html('div.scroll', {},
    html('table', {},
      html('thead', {}, html('tr', {}, headings.map((heading, i) => cell('th', i, heading.replace(/#$/, ''))))),
      html('tbody', {}, rows.slice(0, MOST_ROWS).map(row => html('tr', {}, row.map((each, i) => cell('td', i, each)))))),
    rows.length > MOST_ROWS && note(`And ${number(rows.length - MOST_ROWS)} more.`));
}
