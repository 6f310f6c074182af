// How tables are doing, as their worker pools report it.
import {html} from './dom.js';
import {badge, duration, grid, note, number, panel} from './parts.js';

const TONES = {failing: 'bad', unattended: 'bad', stale: 'warning', late: 'warning', paused: 'warning', incomplete: 'warning', unmonitored: 'plain', healthy: 'good'};

const worst = (table, lag) => Math.max(0, ...table.sources.map(source => source[lag] ?? 0));
const link = table => html('a', {href: `#${new URLSearchParams({table: table.name})}`}, table.name);
const status = table => badge(TONES[table.status], table.status);
const problems = table => (table.problems ?? []).map(problem => html('p.note.reason', {}, problem));

const rows = table => table.sources.map(source =>
  html(`span.rows-in.${source.kind}`, {}, html('span.kind', {}, source.name), ' ', source.rows == null ? '?' : number(source.rows)));

/** Without a pool's report, nobody has looked at the end of the log. */
const publishLag = table =>
  (table.sources.some(source => source.kind === 'log' && source.rows != null) ? duration(worst(table, 'publish_lag_ms')) : '–');

export const healthGrid = (tables, whenEmpty) =>
  grid(['Table', 'Health', 'Rows in each source', 'Publish lag#', 'Hand-off overdue#', 'Pool'],
    tables.map(table => [
      link(table), status(table), rows(table), publishLag(table), duration(worst(table, 'overdue_ms')), html('span.note', {}, table.pool ?? 'none')]),
    whenEmpty);

/** It is on the first page whichever page of tables is shown, so that one broken table among thousands is seen. */
export function troublePanel({tables, more}) {
  const behind = table => [
    worst(table, 'publish_lag_ms') > 0 && note(`Publishing is ${duration(worst(table, 'publish_lag_ms'))} behind.`),
    worst(table, 'overdue_ms') > 0 && note(`Hand-offs are ${duration(worst(table, 'overdue_ms'))} overdue.`)];
  return panel('Needs attention', 'The worst first',
    grid(['Table', 'Health', 'Why'], tables.map(table => [link(table), status(table), [problems(table), behind(table)]])),
    more && note('And more. "fedcat table health --all" lists them all.'));
}

export const tableHealthPanel = table =>
  panel('Health', table.pool ? `Run by ${table.pool}` : 'No worker pool runs this table',
    html('p.note', {}, status(table), ` Publish lag ${publishLag(table)} · hand-off overdue ${duration(worst(table, 'overdue_ms'))}`),
    table.bad_records > 0 && note(`Bad records set aside: ${table.bad_records}. "fedcat bad-records ${table.name}" lists them.`),
    problems(table));
