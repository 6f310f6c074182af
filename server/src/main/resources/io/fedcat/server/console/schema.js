// A table's columns, and how they came to be.
import {html} from './dom.js';
import {badge, code, count, duration, grid, number, panel, who} from './parts.js';

const MOST_DIFFERENCES = 50;

export function columnsPanel({schema, sources}) {
  const row = (column, i) => [
    [html('b', {}, column.name), column.key && [' ', badge('plain', 'key')]],
    code(column.type),
    ...sources.map(source => code(source.mapping[i].name))];
  return panel('Columns', 'With their fields in each source',
    grid(['Name', 'Type', ...sources.map(source => source.name)], schema.columns.map(row)));
}

export function schemaHistoryPanel(entries, nowMs) {
  const row = ({schema, commit}, i) => {
    const lines = entries[i + 1] ? differences(entries[i + 1].schema, schema) : [];
    // A remap or a new source makes a schema too, and changes no column.
    const summary = commit?.changes.map(change => change.summary).join('; ') ?? count(schema.columns.length, 'column');
    return [
      number(schema.id), commit && duration(nowMs - commit.clock_ms), commit ? who(commit.author, commit.principal) : html('span.note', {}, 'before the horizon'),
      lines.length === 0 ? summary : [
        lines.slice(0, MOST_DIFFERENCES), lines.length > MOST_DIFFERENCES && `and ${lines.length - MOST_DIFFERENCES} more`]];
  };
  return panel('Schema history', 'Back to the horizon', grid(['Schema#', 'Ago#', 'Author', 'Differences'], entries.map(row)));
}

/** Columns are matched by id, so a rename is not taken for a drop and an addition. */
function differences(before, after) {
  const text = column => `${column.name} ${column.type}`;
  const line = (kind, content) => html(`div.difference.${kind}`, {}, content);
  const left = new Map(before.columns.map(column => [column.id, text(column)]));
  const lines = [];
  for (const column of after.columns) {
    const old = left.get(column.id);
    if (!old) lines.push(line('added', `+ ${text(column)}`));
    else if (old !== text(column)) lines.push(line('changed', `${old} → ${text(column)}`));
    left.delete(column.id);
  }
  return [...lines, ...[...left.values()].map(old => line('dropped', `− ${old}`))];
}
