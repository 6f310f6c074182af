// The first page: the nodes, the tables, and the pins.
import {get, getIfAllowed} from './api.js';
import {html} from './dom.js';
import {healthGrid, troublePanel} from './health.js';
import {badge, code, count, duration, figure, grid, note, number, panel, who} from './parts.js';

const TABLES_PER_PAGE = 50;
const TROUBLED_SHOWN = 10;
// A reply that names no format level means this one.
const OLDEST_LEVEL = 11;
const SERVING_ROLES = ['leader', 'follower', 'replica'];

const isServing = node => SERVING_ROLES.includes(node.status?.role);

export function clusterPage(address) {
  const query = new URLSearchParams([...address].filter(([key, value]) => value && ['namespace', 'after'].includes(key)));
  return {
    title: 'Cluster',
    async load(before) {
      const [clock, tables, troubled, pins] = await Promise.all([
        get('clock'), getIfAllowed(`health?limit=${TABLES_PER_PAGE}&${query}`),
        getIfAllowed(`health/troubled?limit=${TROUBLED_SHOWN}`), getIfAllowed('pins')]);
      return {clock, tables, troubled, pins, rate: before && commitsPerSecond(before.clock, clock)};
    },
    view: (data, nodes) => [
      html('div.title', {}, html('h1', {}, 'Cluster'), data && figures(data)),
      html('div', {}, data?.troubled?.tables.length > 0 && troublePanel(data.troubled)),
      html('div', {}, nodes && nodesPanel(nodes)),
      data && [tablesPanel(data.tables, query), data.pins && pinsPanel(data.pins, data.clock.version)],
    ],
  };
}

export function health(nodes, error) {
  if (error && !error.status) return badge('bad', 'No answer');
  if (error?.status === 503) return badge('bad', 'Not serving');
  if (!nodes) return null;
  const serving = nodes.filter(isServing).length;
  return badge(serving === nodes.length ? 'good' : 'warning', `${serving} of ${count(nodes.length, 'node')} serving`);
}

const commitsPerSecond = (before, now) =>
  Math.round((1000 * (now.version - before.version)) / Math.max(1000, now.clock_ms - before.clock_ms));

const figures = ({clock, rate}) =>
  html('div.figures', {},
    figure('version', number(clock.version)),
    figure('commits a second', rate == null ? '…' : number(rate)),
    figure('horizon', number(clock.horizon)),
    figure('retention', duration(clock.retention_ms)),
    figure('format level', number(clock.level ?? OLDEST_LEVEL)));

function nodesPanel(nodes) {
  const newest = Math.max(...nodes.map(node => node.status?.version ?? 0));
  const row = node => {
    const [name, host, port] = node.member.split(/[@:]/);
    const {role, term, version, waiting_for: waitingFor, supported_level: supported = OLDEST_LEVEL} = node.status ?? {};
    const identity = [html('b', {}, name), code(`${host}:${port}`)];
    if (!node.status) return [...identity, badge('bad', 'silent'), '', '', '', '', ''];
    const tone = role === 'leader' ? 'good' : isServing(node) ? 'plain' : 'warning';
    return [...identity, badge(tone, role), number(term), number(version), count(newest - version, 'version'),
      number(supported), waitingFor];
  };
  return panel('Nodes', 'Each by its own account',
    grid(['Node', 'Address', 'Role', 'Term#', 'Version#', 'Behind by#', 'Supports level#', 'Waits for'], nodes.map(row)));
}

function tablesPanel(list, query) {
  const namespace = query.get('namespace') ?? '';
  const find = html('form', {name: 'find'},
    html('input', {name: 'namespace', value: namespace, placeholder: 'Namespace', 'aria-label': 'Namespace', pattern: '[A-Za-z_]\\w*'}),
    html('button', {}, 'Show'));
  if (!list) return panel('Tables', find, note('Your credential may not list these. Name a namespace that it may.'));
  return panel('Tables', find,
    healthGrid(list.tables, 'No tables. "fedcat table create" makes one.'),
    list.more && note(html('a', {href: `#${new URLSearchParams({namespace, after: list.tables.at(-1).name})}`}, 'Next page')));
}

export function pinsPanel({pins, horizon, clock_ms: nowMs}, newest) {
  const row = pin => [
    [pin.name, pin.version === horizon && horizon < newest && [' ', badge('warning', 'holds the horizon')]],
    who(pin.holder, pin.principal), number(pin.version), duration(pin.expires_at_ms - nowMs)];
  return panel('Pins', `The horizon is at version ${number(horizon)}, ${number(newest - horizon)} behind the newest`,
    grid(['Name', 'Holder', 'Version#', 'Ends in#'], pins.toSorted((a, b) => a.version - b.version).map(row),
      'No named pins. Each cut is pinned by being served.'));
}
