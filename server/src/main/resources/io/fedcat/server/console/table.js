// One table: where its rows are, who works on it, and what has happened to it.
import {get, getIfAllowed} from './api.js';
import {pinsPanel} from './cluster.js';
import {html} from './dom.js';
import {tableHealthPanel} from './health.js';
import {badge, code, count, duration, figure, grid, number, panel, who} from './parts.js';
import {columnsPanel, schemaHistoryPanel} from './schema.js';
import {sourcePanel} from './sources.js';

const COMMITS_SHOWN = 8;

export function tablePage(name) {
  const path = `tables/${encodeURIComponent(name)}`;
  return {
    title: name,
    async load(before) {
      const [cut, {claims}, activity, history, pins] = await Promise.all([
        get(`${path}/cut`), get(`${path}/claims`), get(`${path}/activity`),
        get(`${path}/history?limit=${COMMITS_SHOWN}`), getIfAllowed('pins')]);
      // The node finds the schemas by undoing every commit since the horizon, so ask only when there is a new one.
      const schemas = before?.cut.schema.id === cut.schema.id ? before.schemas : (await get(`${path}/schemas`)).entries;
      return {cut, claims, activity, history, pins, schemas};
    },
    view: (data, nodes, pointer) => [
      html('div.title', {}, html('h1', {}, name), data && figures(data)),
      data && panels(data, pointer),
    ],
  };
}

const figures = ({cut}) =>
  html('div.figures', {},
    figure('version', number(cut.version)),
    figure('changed at', number(cut.changed_at)),
    figure('schema', number(cut.schema.id)));

function panels({cut, claims, activity, history, pins, schemas}, pointer) {
  const nowMs = activity.clock_ms;
  return [
    tableHealthPanel(activity.health),
    cut.sources.map(source => sourcePanel(
      source,
      activity.health.sources.find(each => each.name === source.name)?.rows,
      claims.filter(claim => claim.source === source.name),
      activity.lags.find(lag => lag.source === source.name)?.lag_ms ?? [],
      pointer?.source === source.name ? pointer.across : null)),
    html('div.pairs', {},
      refusalsPanel(activity.refusals, nowMs),
      schemaHistoryPanel(schemas, nowMs),
      claimsPanel(claims, nowMs),
      commitsPanel(history.entries, nowMs),
      columnsPanel(cut),
      pins && pinsPanel(pins, cut.version)),
  ];
}

function claimsPanel(claims, nowMs) {
  const row = claim => [
    number(claim.token), who(claim.holder, claim.principal), badge('plain', claim.kind), claim.source, code(claim.lanes || 'all'),
    duration(claim.expires_at_ms - nowMs)];
  return panel('Claims', count(claims.length, 'live claim'),
    grid(['Token#', 'Holder', 'Kind', 'Source', 'Lanes', 'Ends in#'], claims.map(row), 'Nobody holds a claim.'));
}

function refusalsPanel(refusals, nowMs) {
  const row = refusal => [
    duration(nowMs - refusal.clock_ms), refusal.author, [badge('bad', refusal.code), html('p.note', {}, refusal.message)]];
  return panel('Refused commits', 'None of them took effect',
    grid(['Ago#', 'Author', 'Why'], refusals.map(row), 'This node remembers none.'));
}

function commitsPanel(entries, nowMs) {
  const change = ({type, token, summary}) =>
    html('div', {}, html('b', {}, type.replace('_', ' ')), ` ${summary}`, token && html('span.note', {}, ` · token\u00a0${token}`));
  const row = entry => [
    number(entry.version), duration(nowMs - entry.clock_ms), who(entry.author, entry.principal),
    [change(entry.changes[0]), entry.changes.length > 1 && `and ${count(entry.changes.length - 1, 'more change')}`]];
  return panel('Last commits', null,
    grid(['Version#', 'Ago#', 'Author', 'Changes'], entries.toReversed().map(row), 'None since the horizon.'));
}
