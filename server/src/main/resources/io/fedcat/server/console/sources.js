// The picture of one source. A lane is a column: above the line is what the source holds, below it what has left.
import {html, svg} from './dom.js';
import {badge, code, count, duration, figure, note, number} from './parts.js';

const KINDS = {log: 'append log', rows: 'row store', files: 'file store'};

/** More lanes than this share columns, each of which shows the largest of its lanes. */
const MOST_COLUMNS = 512;

/** Without a move policy: twice the time between a mover's usual turns. A row store keeps its rows for long by design. */
const LATE_LOG_MS = 60_000;

const HELD = {y: 0, height: 64};
const LEFT = {y: 66, height: 22};
const CLAIMS = {y: 94, height: 20};

const UNIT_MS = {ms: 1, s: 1000, m: 60_000, h: 3_600_000, d: 86_400_000};

const spanMs = text => parseInt(text) * UNIT_MS[text.replace(/\d+/, '')];
const sum = values => values.reduce((total, value) => total + Number(value), 0);
const largest = values => values.reduce((most, value) => Math.max(most, value), 0);
const percent = share => `${100 * share}%`;

/** `rows` is absent unless a pool has counted them. `across` is where the pointer is, from 0 to 1, or null if it is elsewhere. */
export function sourcePanel(source, rows, claims, lagMs, across) {
  const [figures, picture] = source.kind === 'files' ? files(source.bounds) : lanes(source, claims, lagMs, across);
  return html(`section.panel.source.${source.kind}`, {'aria-label': `Source ${source.name}`},
    html('div', {},
      html('h2', {}, source.name, ' ', badge('kind', KINDS[source.kind])),
      html('div.figures', {}, rows != null && figure('rows', number(rows)), figures),
      source.move && note(`Rows move to ${source.move.to} after ${source.move.leave}, every ${source.move.every}.`),
      html('p.note.location', {title: source.location}, source.location)),
    html('div', {}, picture));
}

function lanes({name, kind, move, bounds: {start, end, revision}}, claims, lagMs, across) {
  const held = end.map((position, lane) => position - start[lane]);
  const lateMs = move ? spanMs(move.leave) + 2 * spanMs(move.every) : kind === 'log' ? LATE_LOG_MS : Infinity;
  const late = held.map((positions, lane) => (lagMs[lane] > lateMs ? positions : 0));
  const lane = across == null ? null : Math.max(0, Math.min(held.length - 1, Math.floor(across * held.length)));
  const moving = claims.filter(claim => claim.kind === 'move');
  const caption = lane == null
    ? [html('i.held', {}), `held here, up to ${number(largest(held))} a lane`, html('i.left', {}), 'handed off',
      largest(late) > 0 && [html('i.late', {}), 'not moved in time'], html('i.claim', {}), 'claimed by a mover',
      html('span', {}, 'square-root scale')]
    : [html('b', {}, `Lane ${lane}`), ` holds [${number(start[lane])}, ${number(end[lane])})`,
      kind === 'rows' && ` at revision ${number(revision[lane])}`, ` · lag ${duration(lagMs[lane] ?? 0)}`,
      claims.filter(claim => runs(claim).some(([first, last]) => first <= lane && lane <= last))
        .map(claim => ` · ${claim.kind}: ${claim.holder}, token ${claim.token}`)];
  return [
    [figure('lanes', number(held.length)), figure('held', number(sum(held))), figure('hand-off lag', duration(largest(lagMs)))],
    [svg('svg.lanes', {height: CLAIMS.y + CLAIMS.height, 'data-source': name, role: 'img', 'aria-label': `The lanes of ${name}`},
      bars('held', HELD, held, largest(held)),
      bars('late', HELD, late, largest(held)),
      bars('left', LEFT, start, largest(start), true),
      svg('rect.track', {...CLAIMS, width: '100%', rx: 4}),
      moving.length === 0 && svg('text.idle', {x: 7, y: CLAIMS.y + 14}, 'No mover is at work'),
      moving.flatMap(claim => runs(claim).map(run => [claim, run])).slice(0, MOST_COLUMNS)
        .map(([claim, run]) => claimStrip(claim, run, held.length)),
      lane != null && svg('rect.cursor', {x: percent(lane / held.length), width: percent(1 / held.length), height: '100%'})),
    html('p.note.caption', {}, caption)],
  ];
}

function files({snapshot, manifests}) {
  const rows = manifests.map(manifest => manifest.rows);
  return [
    [figure('new manifests', number(rows.length)), figure('rows in them', number(sum(rows)))],
    [svg('svg.lanes', {height: 40, role: 'img', 'aria-label': 'The rows of each manifest'},
      bars('held', {y: 0, height: 40}, [...rows, ...Array(Math.max(0, 64 - rows.length)).fill(0)], largest(rows))),
    note(snapshot ? ['Snapshot ', code(String(snapshot.id))] : 'No snapshot yet', `, and ${count(rows.length, 'manifest')} not yet folded.`)],
  ];
}

function bars(name, band, values, most, hanging = false) {
  const perColumn = Math.ceil(values.length / MOST_COLUMNS);
  let outline = '';
  for (let first = 0; first < values.length; first += perColumn) {
    const value = largest(values.slice(first, first + perColumn));
    // By the square root, or one hot lane would flatten all the others.
    const height = value === 0 ? 0 : Math.max(0.03, Math.sqrt(value / most));
    if (height > 0) outline += `M${first + 0.08 * perColumn} ${hanging ? 0 : 1 - height}h${0.84 * perColumn}v${height}h${-0.84 * perColumn}z`;
  }
  return svg('svg', {...band, viewBox: `0 0 ${values.length} 1`, preserveAspectRatio: 'none'}, svg(`path.${name}`, {d: outline}));
}

/** The first and last lane of each run in a set such as `0-63,70`. */
const runs = claim => claim.lanes.split(',').map(run => run.split('-').map(Number)).map(ends => [ends[0], ends.at(-1)]);

const claimStrip = (claim, [first, last], laneCount) =>
  svg('svg', {...CLAIMS, x: percent(first / laneCount), width: percent((last - first + 1) / laneCount)},
    svg('rect.claim', {width: '100%', height: '100%', rx: 4}),
    svg('text', {x: 7, y: 14}, `${claim.holder} #${claim.token}`));
